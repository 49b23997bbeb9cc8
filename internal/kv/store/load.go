package store

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// loadWindow is the period over which request rates are measured.
	loadWindow = 5 * time.Second
	// Load is counted in reads. A write costs its leaseholder about as much as eight.
	writeLoadUnits = 8
	// unitsPerSample is the load between two sampled keys of a replica.
	unitsPerSample = 2048
	maxSampledKeys = 32
	maxHotRanges   = 8
)

// loadMeter measures the load on the node's leases, in O(ranges that had requests).
type loadMeter struct {
	*environment
	splitter     *splitter
	mergeReports *mergeReporter
	usage        usageMeter

	windowStart hlc.Instant
	// busy lists the leaders that have had requests in this window.
	busy []busyLease
	// The results of the last window.
	requestsPerSecond uint32
	hotRanges         []meta.RangeLoad
}

type busyLease struct {
	rangeID meta.RangeID
	leader  *leadership
}

// loadSampler holds a uniform sample of the keys that one replica has served in a window.
type loadSampler struct {
	windowStart hlc.Instant
	sampleCount int
	keys        [][]byte
	// recentKeys holds the last maxSampledKeys/2 samples.
	recentKeys [][]byte
}

// countLeaseholderRequest counts a request that only the leaseholder can serve.
func (lm *loadMeter) countLeaseholderRequest(r *localReplica) {
	if r.leader == nil {
		return
	}
	if r.leader.requestCount++; r.leader.requestCount == 1 {
		lm.busy = append(lm.busy, busyLease{rangeID: r.getRangeID(), leader: r.leader})
	}
}

// rollLoadWindow runs once per closing interval.
func (lm *loadMeter) rollLoadWindow() {
	lm.usage.advanceSizeSweep()
	elapsed := lm.now.Sub(lm.windowStart)
	if elapsed < loadWindow {
		return
	}
	lm.usage.finishWindow(elapsed)
	getRate := func(count uint32) uint32 { return uint32(float64(count) / elapsed.Seconds()) }
	slices.SortStableFunc(lm.busy, func(a, b busyLease) int { return cmp.Compare(b.leader.requestCount, a.leader.requestCount) })
	var totalCount uint32
	lm.hotRanges = nil
	for i, busy := range lm.busy {
		if rate := getRate(busy.leader.requestCount); i < maxHotRanges && rate > 0 {
			lm.hotRanges = append(lm.hotRanges, meta.RangeLoad{RangeID: busy.rangeID, RequestsPerSecond: rate})
		}
		totalCount += busy.leader.requestCount
		busy.leader.requestCount = 0
	}
	lm.requestsPerSecond, lm.busy, lm.windowStart = getRate(totalCount), nil, lm.now
}

// GetLoad returns the node's input to placement decisions.
func (s *Store) GetLoad() meta.NodeLoad {
	return meta.NodeLoad{
		ReplicaCount:            s.replicas.GetCount(),
		LeaseCount:              s.counts.LeaseCount,
		RequestsPerSecond:       s.load.requestsPerSecond,
		AwaitedNodes:            s.checks.absentVerifiers,
		HotRanges:               s.load.hotRanges,
		Reads:                   s.load.usage.reads,
		Bytes:                   s.load.usage.bytes,
		IsDiskLow:               s.health.detector.IsDiskLow,
		KeptReplicaCount:        s.health.relief.keptReplicaCount,
		IsBelowPlacementReserve: s.health.isBelowPlacementReserve(),
		Health:                  s.diagnostics.buildHealthReport(),
	}
}

// sampleWrite counts a write, and samples the key of every few hundredth.
func (lm *loadMeter) sampleWrite(r *localReplica, key []byte) {
	if r.loadUnits.Add(writeLoadUnits)%unitsPerSample < writeLoadUnits {
		sample := bytes.Clone(key)
		lm.postTask(func() { lm.addSample(r, sample) })
	}
}

// sampleRead counts each key of a get, or a scan as one, and samples every few thousandth. It is safe for concurrent use.
func (lm *loadMeter) sampleRead(r *localReplica, read *meta.Read) {
	keyCount := max(len(read.Keys), 1)
	previousUnits := r.loadUnits.Add(uint32(keyCount)) - uint32(keyCount)
	for count := int(unitsPerSample - previousUnits%unitsPerSample); count <= keyCount; count += unitsPerSample {
		if keyCount == 1 {
			lm.postReadSample(r, read.GetFirstKey())
		} else {
			// The key at count would always be the same one, if keyCount divides unitsPerSample.
			const goldenRatio32 = 0x9e3779b9
			fraction := (previousUnits + uint32(count)) / unitsPerSample * goldenRatio32
			lm.postReadSample(r, read.Keys[uint64(fraction)*uint64(keyCount)>>32])
		}
	}
}

// postReadSample counts unitsPerSample reads of key. It is safe for concurrent use.
func (lm *loadMeter) postReadSample(r *localReplica, key []byte) {
	sample := bytes.Clone(key)
	lm.postTask(func() {
		lm.usage.countReads(r, unitsPerSample)
		lm.addSample(r, sample)
	})
}

func (lm *loadMeter) addSample(r *localReplica, key []byte) {
	if r.sampler == nil {
		r.sampler = &loadSampler{windowStart: lm.now}
	}
	sampler := r.sampler
	sampler.sampleCount++
	sampler.recentKeys = append(sampler.recentKeys[max(len(sampler.recentKeys)+1-maxSampledKeys/2, 0):], key)
	if len(sampler.keys) < maxSampledKeys {
		sampler.keys = append(sampler.keys, key)
	} else if i := lm.random.IntN(sampler.sampleCount); i < maxSampledKeys {
		sampler.keys[i] = key
	}
	elapsed := lm.now.Sub(sampler.windowStart)
	if elapsed < loadWindow {
		return
	}
	r.sampler = nil
	unitsPerSecond := float64(sampler.sampleCount*unitsPerSample) / elapsed.Seconds()
	if lm.mergeReports.recordLoad(r, unitsPerSecond); unitsPerSecond > float64(lm.config.SplitRequestsPerSecond) && !r.isRemoved() {
		if splitKey := findBalancedKey(sampler.keys); splitKey != nil && sampler.isRecentLoadDividedBy(splitKey) {
			lm.splitter.splitForLoad(r, splitKey)
		}
	}
}

// isRecentLoadDividedBy is false for a load that has moved past key. It would leave another idle range in every window.
func (s *loadSampler) isRecentLoadDividedBy(key []byte) bool {
	return bytes.Compare(slices.MinFunc(s.recentKeys, bytes.Compare), key) < 0 && bytes.Compare(key, slices.MaxFunc(s.recentKeys, bytes.Compare)) <= 0
}

// findBalancedKey returns the key that divides samples most evenly, or nil if every key leaves
// less than a quarter on one side. Splitting cannot spread the load of a single key.
func findBalancedKey(samples [][]byte) []byte {
	slices.SortFunc(samples, bytes.Compare)
	var best []byte
	bestSmallerSide := (len(samples) - 1) / 4
	for i := 1; i < len(samples); i++ {
		if smallerSide := min(i, len(samples)-i); smallerSide > bestSmallerSide && !bytes.Equal(samples[i-1], samples[i]) && len(samples[i]) <= meta.MaxKeyBytes {
			best, bestSmallerSide = samples[i], smallerSide
		}
	}
	return best
}
