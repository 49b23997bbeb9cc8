package router

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A write whose caller has got CodeOutcomeUnknown can still commit, at or below its expiration. So the next write of
// its key commits above that expiration, unless a reply has settled the outcome. Timestamps follow the log, so the
// earlier write comes first or never. Clocks only decide how long the next write waits.

const fenceSweepInterval = time.Second

var errMinTimestampNotReached = meta.NewError(meta.CodeUnavailable, "the call ended before the cluster time reached min_timestamp")

// writeFence stands for a write with an unknown outcome whose caller no longer waits.
type writeFence struct {
	// key is the written key, or the start of deletedSpan.
	key string
	id  uint64
	writeLifetime
	// settled is closed once the outcome is known.
	settled chan struct{}
	// commitFences is nil for a single write. For a commit it has the fences of all its keys, and first that of the key that records its result.
	commitFences []*writeFence
	// isRevoking is true while a call of startRevocations is in progress. It is the only mutable field.
	isRevoking atomic.Bool
}

// findFences returns the fences of key, and starts their revocations. Client.lastCommit, if loaded afterwards, covers those that have been swept.
func (c *Client) findFences(key []byte, now hlc.Instant) []*writeFence {
	if !c.fences.isInUse.Load() {
		return nil
	}
	c.fences.mutex.Lock()
	c.sweepFencesLocked(now)
	fences := c.fences.listFencesOfLocked(key)
	c.fences.mutex.Unlock()
	c.startRevocations(fences, now)
	return fences
}

// findFencesIn is findFences for the writes of single keys in span.
func (c *Client) findFencesIn(span meta.Span, now hlc.Instant) []*writeFence {
	c.fences.mutex.Lock()
	c.sweepFencesLocked(now)
	fences := c.fences.listKeyFencesLocked(span)
	c.fences.mutex.Unlock()
	c.startRevocations(fences, now)
	return fences
}

// sweepFencesLocked moves the expirations that have passed into lastCommit, where they delay no write. It runs once per fenceSweepInterval.
func (c *Client) sweepFencesLocked(now hlc.Instant) {
	if now < c.fences.nextSweepAt || !c.fences.isInUse.Load() {
		return
	}
	c.fences.nextSweepAt = now.Add(fenceSweepInterval)
	reading := c.getReading(now)
	if !reading.CanMeasure(0) {
		return
	}
	for _, fence := range c.fences.listAllLocked() {
		if fence.expiration < reading.Time.Add(-hlc.MaxSampleError) {
			c.lastCommit.Raise(fence.expiration)
			c.fences.removeFenceLocked(fence)
		}
	}
}

// dispatchFirstAttempt sends the write once the cluster time has reached the fences of its key, and its MinTimestamp.
func (w *writeCall) dispatchFirstAttempt(now hlc.Instant) {
	var fences []*writeFence
	if w.request.IsRangeDelete {
		// It need not wait for another deletion of an interval, since their order has no effect.
		fences = w.client.findFencesIn(w.request.GetDeletedSpan(), now)
	} else {
		fences = w.client.findFences(w.key, now)
	}
	startAt := w.getEarliestStart(&w.request.Write, now)
	w.request.PreviousCommit = w.client.lastCommit.Load()
	if len(fences) == 0 && startAt == now {
		w.dispatchAttempt(now)
		return
	}
	if delayed := (delayedWrite{w, fences, startAt}); w.group != nil {
		w.group.delayed = append(w.group.delayed, delayed)
	} else {
		w.client.startDelayedWrites([]delayedWrite{delayed})
	}
}

// getEarliestStart returns when the cluster time reaches the MinTimestamp of write, or now if the call is not to wait.
func (c *call) getEarliestStart(write *meta.Write, now hlc.Instant) hlc.Instant {
	if write.MinTimestamp == 0 {
		return now
	}
	// The cluster time need not count a downtime, whereas the expiration of a write during it does.
	reading := c.client.getReading(now)
	latestPresent := max(reading.Time, reading.MinStalenessTimestamp.Add(maxUnconfirmedDuration+hlc.MaxSampleError))
	// The leaseholder refuses a MinTimestamp that is beyond both the deadline and its clock bound.
	if write.MinTimestamp > reading.Time && write.MinTimestamp.Sub(latestPresent) < c.deadline.Sub(now) {
		return now.Add(write.MinTimestamp.Sub(reading.Time))
	}
	return now
}

// waitForFences raises write.PreviousCommit to the expirations of unsettled fences, and to lastCommit, which covers the settled ones.
func (c *call) waitForFences(write *meta.Write, fences []*writeFence) *Error {
	now := c.client.time.ReadMonotonic()
	present := c.client.getReading(now).Time
	for _, fence := range fences {
		if !fence.delaysWrite(write) {
			continue
		}
		if expiresAt := fence.getExpiry(now, present); expiresAt > now {
			if !c.waitUntil(expiresAt, fence.settled) {
				return meta.NewError(meta.CodeUnavailable,
					"an earlier write of key %.64q has an unknown outcome, and can commit until %d", fence.key, fence.expiration)
			}
			now = c.client.time.ReadMonotonic()
			present = c.client.getReading(now).Time
		}
		if !fence.isSettled() {
			write.PreviousCommit = max(write.PreviousCommit, fence.expiration)
		}
	}
	write.PreviousCommit = max(write.PreviousCommit, c.client.lastCommit.Load())
	return nil
}

// getHomeFence returns the fence of the key that records the result of f's write or commit.
func (f *writeFence) getHomeFence() *writeFence {
	if f.commitFences != nil {
		return f.commitFences[0]
	}
	return f
}

func (f *writeFence) isSettled() bool {
	select {
	case <-f.settled:
		return true
	default:
		return false
	}
}

// settleRepeatedWrites runs once the replicas have recorded a result under the write's request ID.
func (c *Client) settleRepeatedWrites(write *meta.Write) {
	if write.HasRequestID() {
		c.fences.settleFences(write.Key, func(fence *writeFence) bool { return fence.requestID == write.RequestID })
	}
}

// waitUntil returns true at instant, or once signal is closed. It returns false if the call must end before that.
func (c *call) waitUntil(instant hlc.Instant, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-time.After(min(instant, c.deadline).Sub(c.client.time.ReadMonotonic())):
		return instant < c.deadline
	case <-c.canceled:
		return false
	case <-c.client.lifetime.Done():
		return false
	}
}
