package router

import (
	"slices"
	"sync"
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

// spanFenceKey is no valid key. It holds the fences of all deletions of intervals.
const spanFenceKey = ""

// writeFence stands for a write with an unknown outcome whose caller no longer waits. It is immutable.
type writeFence struct {
	key string
	writeLifetime
	// settled is closed once the outcome is known.
	settled chan struct{}
}

// fenceTable holds a client's fences. The zero value is empty. It is safe for concurrent use.
type fenceTable struct {
	// isInUse is false while byKey is empty, so that a write takes no lock in a healthy cluster.
	isInUse     atomic.Bool
	mutex       sync.Mutex
	byKey       map[string][]*writeFence
	nextSweepAt hlc.Instant
}

// addFence ends the fence at the write's MaxTimestamp, if that precedes its expiration.
func (t *fenceTable) addFence(key []byte, lifetime writeLifetime) *writeFence {
	if bound := lifetime.maxTimestamp; bound != 0 && bound < lifetime.expiration {
		lifetime.expiration, lifetime.expiresAt = bound, lifetime.expiresAt.Add(bound.Sub(lifetime.expiration))
	}
	fence := &writeFence{key: string(key), writeLifetime: lifetime, settled: make(chan struct{})}
	if lifetime.deletedSpan != nil {
		fence.key = spanFenceKey
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isInUse.Swap(true) {
		t.byKey = map[string][]*writeFence{}
	}
	t.byKey[fence.key] = append(t.byKey[fence.key], fence)
	return fence
}

// settleFences removes the fences of key whose writes can no longer commit, and resumes the writes that wait for them.
func (t *fenceTable) settleFences(key []byte, isSettled func(*writeFence) bool) {
	if !t.isInUse.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteFencesLocked(string(key), func(fence *writeFence) bool {
		if !isSettled(fence) {
			return false
		}
		close(fence.settled)
		return true
	})
}

func (t *fenceTable) settleFence(fence *writeFence) {
	t.settleFences([]byte(fence.key), func(other *writeFence) bool { return other == fence })
}

// deleteFencesLocked copies the key's slice, because waiting writes share it.
func (t *fenceTable) deleteFencesLocked(key string, isObsolete func(*writeFence) bool) {
	if remaining := slices.DeleteFunc(slices.Clone(t.byKey[key]), isObsolete); len(remaining) > 0 {
		t.byKey[key] = remaining
	} else {
		delete(t.byKey, key)
		t.isInUse.Store(len(t.byKey) > 0)
	}
}

// findFences returns the fences of key. Client.lastCommit, if loaded afterwards, covers those that have been swept.
func (c *Client) findFences(key []byte, now hlc.Instant) []*writeFence {
	if !c.fences.isInUse.Load() {
		return nil
	}
	c.fences.mutex.Lock()
	defer c.fences.mutex.Unlock()
	if now >= c.fences.nextSweepAt {
		c.fences.nextSweepAt = now.Add(fenceSweepInterval)
		c.sweepFencesLocked(c.getReading(now))
	}
	fences := slices.Clip(c.fences.byKey[string(key)])
	for _, fence := range c.fences.byKey[spanFenceKey] {
		if fence.deletedSpan.ContainsKey(key) {
			fences = append(fences, fence)
		}
	}
	return fences
}

// listFencesIn returns the fences of the writes of single keys in span.
func (t *fenceTable) listFencesIn(span meta.Span) (fences []*writeFence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, keyFences := range t.byKey {
		if span.ContainsKey([]byte(key)) {
			fences = append(fences, keyFences...)
		}
	}
	return fences
}

// sweepFencesLocked moves the expirations that have passed into lastCommit, where they delay no write.
func (c *Client) sweepFencesLocked(reading hlc.Reading) {
	if !reading.CanMeasure(0) {
		return
	}
	for key := range c.fences.byKey {
		c.fences.deleteFencesLocked(key, func(fence *writeFence) bool {
			if fence.expiration >= reading.Time.Add(-hlc.MaxSampleError) {
				return false
			}
			c.lastCommit.Raise(fence.expiration)
			return true
		})
	}
}

// dispatchFirstAttempt sends the write once the cluster time has reached the fences of its key, and its MinTimestamp.
func (w *writeCall) dispatchFirstAttempt(now hlc.Instant) {
	fences, startAt := w.client.findFences(w.key, now), w.getEarliestStart(&w.request.Write, now)
	if w.request.IsRangeDelete {
		// It need not wait for another deletion of an interval, since their order has no effect.
		fences = w.client.fences.listFencesIn(w.request.GetDeletedSpan())
	}
	w.request.PreviousCommit = w.client.lastCommit.Load()
	if len(fences) == 0 && startAt == now {
		w.dispatchAttempt(now)
		return
	}
	go func() {
		if err := w.waitForFences(&w.request.Write, fences); err != nil {
			w.failCall(err)
		} else if !w.waitUntil(startAt, nil) {
			w.failCall(errMinTimestampNotReached)
		} else {
			w.retryAttempt()
		}
	}()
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
		if write.HasRequestID() && write.RequestID == fence.requestID {
			continue // A repeat is the same write.
		}
		// A step of the cluster time can have passed the expiration early.
		if expiresAt := min(fence.expiresAt, now.Add(fence.expiration.Sub(present))); expiresAt > now && !fence.isSettled() {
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

func (f *writeFence) isSettled() bool {
	select {
	case <-f.settled:
		return true
	default:
		return false
	}
}

// settleRepeatedWrites runs once the replicas have recorded a result under the write's request ID.
func (w *writeCall) settleRepeatedWrites() {
	if w.request.HasRequestID() {
		w.client.fences.settleFences(w.key, func(fence *writeFence) bool { return fence.requestID == w.request.RequestID })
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
