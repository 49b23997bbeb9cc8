package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// CodeNotSent is the failure of a request that the generator could not send: too many were in flight,
// or its scheduled start was more than the timeout ago.
const CodeNotSent meta.Code = "not_sent"

// maxTurnRequestCount bounds a batch, and the time for which a lane keeps its pacer.
const maxTurnRequestCount = 4096

const (
	// These rates take about half of a core, and are the capacity of one pacer.
	maxPacerReadRate        = 130_000
	maxPacerBatchedReadRate = 400_000
	maxPacerWriteRate       = 50_000
	// A lane may have the requests of two timeouts in flight: at least minLaneInFlight, and at most maxLaneInFlight
	// or a second of its pacer's capacity, whichever is more.
	minLaneInFlight = 1 << 10
	maxLaneInFlight = 1 << 17
)

// lane is a share of the reads or of the writes of one region.
type lane struct {
	run                *run
	region             Region
	index, regionIndex int
	isWrite            bool
	// rate is this lane's share, of laneCount. load is the fraction of a pacer that it takes at its peak.
	rate        Rate
	laneCount   int
	load        float64
	maxInFlight int
	// slots holds one element for each request in flight. It is nil in an open loop.
	slots chan struct{}

	// The remaining fields belong to the goroutine that sends.
	_      cpu.CacheLinePad
	source rand.PCG
	random *rand.Rand
	// nextNanoseconds is the next scheduled start of an open loop.
	nextNanoseconds float64
	// finishedCount is a lower bound, which is refreshed only when the lane seems to be at maxInFlight.
	sentCount, finishedCount int
	keys                     []sample.KeyIndex
	request                  ReadRequest
	// batches holds the unsent batch of each component of the read mix, if any. It is nil unless the driver is a batchDriver.
	batches []*readBatch
	_       cpu.CacheLinePad
}

// requestTimes holds times since the start of the run.
type requestTimes struct {
	// scheduled is the origin of the latency, and invoked is at or before the moment of sending.
	scheduled, invoked time.Duration
}

// startRequest sends a request, whose completion calls finishRequest.
func (l *lane) startRequest(times requestTimes) {
	l.sentCount++
	if l.isWrite {
		l.startWrite(times)
	} else {
		l.startRead(times)
	}
}

// finishRequest records the outcome in local, which it unlocks.
func (l *lane) finishRequest(local *sink, outcome requestOutcome) {
	l.getMeasurements(local).recordRequest(l.run, outcome)
	local.finishedCounts[l.index]++
	l.run.sinks.unlockSink(local)
	if l.slots != nil {
		<-l.slots
	}
}

func (l *lane) getMeasurements(local *sink) *requestMeasurements {
	if l.isWrite {
		return &local.regions[l.regionIndex].Writes
	}
	return &local.regions[l.regionIndex].Reads
}

func (l *lane) waitUntilIdle() {
	for l.run.sinks.countFinished(l.index) < l.sentCount {
		time.Sleep(time.Millisecond)
	}
}

func (l *lane) runClosedLoop(ctx context.Context) {
	defer l.sendBatches()
	for ctx.Err() == nil {
		select {
		case l.slots <- struct{}{}:
		default:
			l.sendBatches()
			l.slots <- struct{}{}
		}
		now := l.run.getElapsed()
		if now >= l.run.end {
			return
		}
		l.startRequest(requestTimes{scheduled: now, invoked: now})
	}
}

// sendDueRequests sends the requests that are scheduled up to the last tick, at even intervals.
// It returns the time of the next one, or the end of the run. A lane that is behind returns early, so that the others get a turn.
func (l *lane) sendDueRequests() time.Duration {
	defer l.sendBatches()
	now := l.run.getElapsed()
	lastTick := now.Truncate(l.run.config.PacingInterval)
	turnEndCount := l.sentCount + maxTurnRequestCount
	for isCountFresh := false; ; {
		scheduled := time.Duration(min(l.nextNanoseconds, float64(l.run.end)))
		if scheduled > lastTick || scheduled == l.run.end || l.sentCount == turnEndCount {
			return scheduled
		}
		if l.sentCount-l.finishedCount >= l.maxInFlight && !isCountFresh {
			l.finishedCount, isCountFresh = l.run.sinks.countFinished(l.index), true
		}
		times := requestTimes{scheduled: scheduled, invoked: now}
		if l.sentCount-l.finishedCount < l.maxInFlight && now-scheduled <= l.run.config.Timeout {
			l.startRequest(times)
			isCountFresh = false
		} else {
			l.sentCount++
			l.finishedCount++
			l.finishRequest(l.run.sinks.lockSink(), requestOutcome{name: string(CodeNotSent), times: times, returned: now, code: CodeNotSent})
		}
		l.nextNanoseconds += float64(time.Second) / float64(l.rate) / l.run.spec.Burst.getFactor(scheduled)
	}
}

// getPacerCapacity returns the requests per second that one pacer may send.
func (r *run) getPacerCapacity(isWrite, hasBatches bool) float64 {
	isUnbatched := func(spec ReadSpec) bool { return !spec.isPointRead() }
	switch {
	case isWrite:
		return maxPacerWriteRate
	case hasBatches && !slices.ContainsFunc(r.spec.Reads, isUnbatched):
		return maxPacerBatchedReadRate
	}
	return maxPacerReadRate
}

// appendLanes divides rate among the regions.
func (r *run) appendLanes(lanes []*lane, rate Rate, isWrite bool) []*lane {
	if rate == 0 {
		return lanes
	}
	regions := r.config.Target.Regions
	laneCount := len(regions) * max(runtime.GOMAXPROCS(0)/(3*len(regions)), 1)
	peakRate := float64(rate) * max(r.spec.Burst.Factor, 1)
	_, hasBatches := regions[0].Driver.(batchDriver)
	capacity := r.getPacerCapacity(isWrite, hasBatches)
	load := peakRate / capacity
	if rate != MaxRate {
		laneCount = len(regions) * int(min(math.Ceil(load/float64(len(regions))), float64(runtime.GOMAXPROCS(0))))
	}
	for i := range laneCount {
		l := &lane{run: r, region: regions[i%len(regions)], index: len(lanes), regionIndex: i % len(regions), isWrite: isWrite, rate: rate, laneCount: laneCount}
		l.source.Seed(r.config.getRequestSeed(), uint64(r.config.Generator.Index)<<32|uint64(1+l.index))
		l.random = rand.New(&l.source)
		if hasBatches && !isWrite {
			l.batches = make([]*readBatch, len(r.spec.Reads))
		}
		if rate == MaxRate {
			l.slots = make(chan struct{}, max(r.config.Concurrency/laneCount, 1))
		} else {
			l.rate, l.load = rate/Rate(laneCount), load/float64(laneCount)
			l.maxInFlight = int(min(max(2*r.config.Timeout.Seconds()*peakRate/float64(laneCount), minLaneInFlight), max(capacity, maxLaneInFlight)))
			// The lanes take turns, so that together they send at even intervals.
			l.nextNanoseconds = float64(i) * float64(time.Second) / float64(rate)
		}
		lanes = append(lanes, l)
	}
	return lanes
}
