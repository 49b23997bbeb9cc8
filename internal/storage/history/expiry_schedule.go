package history

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// An expiry of scattered keys adds a layer to the engine, and every few layers rewrite a fixed share of the base, however small
// they are. So an expiry waits until it is large, or frees space. journal/write-amplification.md has the measurements.

const (
	// earlyExpiryDivisor shortens the pause between expiries while waiting gains nothing, or space is short.
	earlyExpiryDivisor = 4
	// An expiry is large from about a mergeShareDivisor-th of the base. A minMergeShareDivisor-th is enough if it saves a join.
	mergeShareDivisor, minMergeShareDivisor = 48, 192
	// freedShareDivisor leaves a margin for the error of the estimate, below the 1% of the data that is documented.
	freedShareDivisor = 128
	// maxExpiryInterval bounds the wait, so that any deleted row is merged within a day.
	maxExpiryInterval = 12 * time.Hour
	// An idle store waits one second after an expiry for each idleBaseBytesPerSecond of its base.
	idleBaseBytesPerSecond = 128 << 20
)

type expiryDecision int

const (
	expiryNotDue expiryDecision = iota
	// expiryPostponed means that an expiry is due by time, but is not worth its cost yet.
	expiryPostponed
	expiryDue
)

// expirySchedule decides when expired versions move to the base.
type expirySchedule struct {
	store        *Store
	randomSeed   uint64
	lastExpiryAt hlc.Instant
	// isPartial asks for the next expiry after backoff. That doubles with each expiry that finds no space,
	// because each attempt needs a flush, which adds a sorted run. It is zero after a complete one.
	isPartial bool
	backoff   time.Duration
	// estimate is zero until the first expiry, which is therefore postponed only by a bulk load.
	estimate spaceEstimate
	// The estimate is outdated from nextEstimateAt on, or once the store's lastID exceeds estimatedID.
	nextEstimateAt hlc.Instant
	estimatedID    sortedRunID
}

func (s *expirySchedule) recordExpiry(now hlc.Instant) {
	s.lastExpiryAt, s.isPartial, s.estimate, s.nextEstimateAt = now, false, spaceEstimate{baseBytes: s.estimate.baseBytes}, 0
}

func (s *expirySchedule) needsEstimate(c Conditions) bool {
	return c.Now >= s.nextEstimateAt || s.store.lastID != s.estimatedID
}

func (s *expirySchedule) setEstimate(estimate spaceEstimate, lastID sortedRunID, c Conditions) {
	const estimatesPerRetention = 16
	s.estimate, s.estimatedID, s.nextEstimateAt = estimate, lastID, c.Now.Add(c.Retention/estimatesPerRetention)
}

// decideExpiry spaces the expiries by at least about the retention. The more versions of a key one covers, the fewer reach the base.
func (s *expirySchedule) decideExpiry(c Conditions) expiryDecision {
	pause, elapsed := c.Retention/earlyExpiryDivisor, c.Now.Sub(s.lastExpiryAt)
	if s.isPartial {
		pause = min(pause, s.backoff)
	}
	oldest, newest := s.store.getTimestampBounds()
	isIdle := newest <= c.Threshold
	switch {
	case elapsed < pause || min(oldest, s.store.getNextExpiry()) > c.Threshold:
		return expiryNotDue
	case s.isPartial || c.IsDiskLow:
		return expiryDue
	case !isIdle && !s.hasPeriodEnded(c):
		return expiryNotDue
	case isIdle && elapsed >= time.Duration(s.estimate.baseBytes/idleBaseBytesPerSecond)*time.Second:
		return expiryDue
	case elapsed >= maxExpiryInterval || s.isExpiryWorthwhile(c.Threshold):
		return expiryDue
	}
	return expiryPostponed
}

// hasPeriodEnded divides time into retention periods at a random offset. Nodes that started together would
// otherwise merge together forever, and slow all replicas of a range at once.
func (s *expirySchedule) hasPeriodEnded(c Conditions) bool {
	period := uint64(c.Retention)
	offset := s.randomSeed % period
	return s.lastExpiryAt == 0 || (uint64(c.Now)+offset)/period != (uint64(s.lastExpiryAt)+offset)/period
}

func (s *expirySchedule) isExpiryWorthwhile(threshold hlc.Timestamp) bool {
	config, layers, baseBytes := &s.store.config, s.store.layers.Load(), s.estimate.baseBytes
	loadBytes := measureBulkLoad(layers.sortedRuns, threshold)
	// The rewrite of a small base costs less than a flush.
	if dataBytes := baseBytes + loadBytes; dataBytes <= config.BufferBytes || s.estimate.freedBytes >= dataBytes/freedShareDivisor {
		return true
	}
	var expiredBytes int64
	for _, pair := range layers.buffers {
		if pair.versions.oldest <= threshold {
			expiredBytes += pair.versions.sizeBytes
		}
	}
	for _, g := range layers.sortedRuns {
		// Fences and range tombstones stay in memory, and may hide any amount. So may a sorted run from before Open.
		// A load makes replicas lag, and does not end for the fences of their snapshots.
		if g.fences.tree != nil && loadBytes == 0 || g.oldest <= threshold && (g.tombstones != nil || g.samples == nil) {
			return true
		}
		if g.oldest <= threshold {
			expiredBytes += g.sizeBytes
		}
	}
	// The share varies by an eighth between nodes, because replicas fill at the same rate.
	divisor := mergeShareDivisor - mergeShareDivisor/8 + int64(s.randomSeed%(mergeShareDivisor/4+1))
	isJoinNear := layers.weightedRunCount >= config.MaxSortedRunCount*9/8
	return loadBytes == 0 && expiredBytes >= baseBytes/divisor || isJoinNear && expiredBytes >= baseBytes/minMergeShareDivisor
}
