package router

import (
	"bytes"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

// A write's expiration is the cluster time of its deadline, as far as the sender knows that time.
// An error of that time lets the write start late, or has it refused and repeated. It does not affect any order.

const (
	// driftDivisor bounds how much the cluster time can lose on a monotonic clock, by a slew and a rate error.
	driftDivisor = 25
	// maxUnconfirmedDuration bounds the time in which the sender's clock can have drifted unnoticed.
	maxUnconfirmedDuration = 10 * time.Second
)

// writeLifetime says until when the attempts of a write can commit.
type writeLifetime struct {
	expiration Timestamp
	// expiresAt is when the cluster time is expected to reach expiration.
	expiresAt hlc.Instant
	// maxTimestamp is that of the write. It bounds its commit, but not the retries that ask for its result.
	maxTimestamp Timestamp
	requestID    meta.RequestID
	nonce        meta.Nonce
	// deletedSpan is nil unless the write deletes an interval.
	deletedSpan *meta.Span
}

// chooseLifetime also returns the estimate of the cluster time from which the lifetime counts.
func (c *call) chooseLifetime(write *meta.Write, maxDuration time.Duration) (writeLifetime, Timestamp) {
	now := c.client.time.ReadMonotonic()
	remaining := c.deadline.Sub(now)
	present, duration := c.client.getReading(now).Time, min(remaining-remaining/driftDivisor, maxDuration)
	if last := c.retry.LastError; last != nil && last.Code == meta.CodeWriteExpired {
		present = last.Timestamp // The leaseholder's time decides.
	}
	present = max(present, c.client.lastCommit.Load())
	lifetime := writeLifetime{
		expiration: present.Add(duration), expiresAt: now.Add(duration), maxTimestamp: write.MaxTimestamp, requestID: write.RequestID, nonce: write.Nonce,
	}
	if write.IsRangeDelete {
		lifetime.deletedSpan = &meta.Span{Start: bytes.Clone(write.Key), End: write.EndKey}
	}
	return lifetime, present
}

// NeedsClockSample reports whether the call is about to choose an expiration from a time that may be far ahead.
func (c *call) NeedsClockSample(now hlc.Instant) bool {
	if !c.IsWrite() || c.retry.IsAmbiguous {
		return false
	}
	reading := c.client.getReading(now)
	reading.MayLag = false // A lag only makes the write expire early.
	return !reading.CanMeasure(maxUnconfirmedDuration)
}

// requestClockSample pings a node of the client's region and the range's voters.
func (c *call) requestClockSample(now hlc.Instant) {
	for _, nodeID := range append([]NodeID{c.client.nodes.GetLocalNodeID()}, c.entry.GetVoters()...) {
		if member := c.client.nodes.FindNode(nodeID); member != nil {
			member.StartProbe(now)
		}
	}
}

// WaitForClockSample retries the call once a node has answered a ping, or after connection.PingInterval.
func (c *call) WaitForClockSample(now hlc.Instant) {
	c.ticket.Release(false)
	c.requestClockSample(now)
	c.target.StartProbe(now)
	if c.retry.LastError = connection.ErrNoClusterTime; c.beginWait() {
		c.client.waiting.forClock.addCall(waitingCall{c, min(now.Add(connection.PingInterval), c.deadline)})
	}
}

// clockWaiters holds the calls of WaitForClockSample in their order. They are no retries, so the retry budget does not apply.
type clockWaiters struct {
	mutex     sync.Mutex
	calls     callQueue
	isRunning bool
}

func (w *clockWaiters) addCall(waiting waitingCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.calls = append(w.calls, waiting); !w.isRunning {
		w.isRunning = true
		go w.resumeCalls(waiting.call.client)
	}
}

func (w *clockWaiters) resumeCalls(client *Client) {
	for {
		w.mutex.Lock()
		if w.isRunning = len(w.calls) > 0; !w.isRunning {
			w.mutex.Unlock()
			return
		}
		next := w.calls.takeFirst()
		w.mutex.Unlock()
		for now := client.time.ReadMonotonic(); now < next.expiresAt && next.call.NeedsClockSample(now); now = client.time.ReadMonotonic() {
			time.Sleep(connection.MinCheckInterval)
		}
		next.call.resumeAfterWait(nil)
	}
}
