package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
)

const (
	// maxBackoff bounds the pause between a call's rounds.
	maxBackoff = 200 * time.Millisecond
)

// waitingCall is a call that goes on at expiresAt, even if its turn has not come.
type waitingCall struct {
	call      *call
	expiresAt hlc.Instant
}

// callQueue is first in, first out.
type callQueue []waitingCall

func (q *callQueue) takeFirst() waitingCall {
	first := (*q)[0]
	(*q)[0], *q = waitingCall{}, (*q)[1:]
	return first
}

// takeCalls moves the calls that isSelected picks to the end of taken.
func (q *callQueue) takeCalls(taken []*call, isSelected func(waitingCall) bool) []*call {
	*q = slices.DeleteFunc(*q, func(waiting waitingCall) bool {
		isTaken := isSelected(waiting)
		if isTaken {
			taken = append(taken, waiting.call)
		}
		return isTaken
	})
	return taken
}

// waitingCalls holds the calls that have no attempt in flight. They cost no timer and no goroutine of their own,
// and the budget bounds how often they run, so an outage makes the client wait rather than work.
type waitingCalls struct {
	client   *Client
	forClock clockWaiters

	mutex sync.Mutex
	// paused is a timing wheel with one bucket per connection.MinCheckInterval. runWheel runs while a call waits anywhere, and has emptied it up to tick.
	paused      [maxBackoff/connection.MinCheckInterval + 1]callQueue
	pausedCount int
	tick        int
	isRunning   bool
	// sweptAt is when the queues were last searched for expired calls.
	sweptAt hlc.Instant
	// forBudget holds the calls whose pause is over, and forDirectory those that wait for one of fetcherCount goroutines.
	forBudget, forDirectory callQueue
	fetcherCount            int
}

func getTick(instant hlc.Instant) int { return int(instant.Sub(0) / connection.MinCheckInterval) }

// pauseCall retries c from resumeAt on, once the budget permits it, or at expiresAt.
func (w *waitingCalls) pauseCall(c *call, resumeAt, expiresAt hlc.Instant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startWheelLocked()
	bucket := &w.paused[min(max(getTick(resumeAt), w.tick)+1, w.tick+len(w.paused))%len(w.paused)]
	*bucket = append(*bucket, waitingCall{c, expiresAt})
	w.pausedCount++
}

// fetchRange retries c after it has asked the directory about its key, or at expiresAt.
func (w *waitingCalls) fetchRange(c *call, expiresAt hlc.Instant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.forDirectory = append(w.forDirectory, waitingCall{c, expiresAt})
	if w.fetcherCount < directory.MaxFetchCount {
		w.fetcherCount++
		go w.runFetches()
	} else {
		w.startWheelLocked()
	}
}

func (w *waitingCalls) runFetches() {
	for {
		w.mutex.Lock()
		if len(w.forDirectory) == 0 {
			w.fetcherCount--
			w.mutex.Unlock()
			return
		}
		next := w.forDirectory.takeFirst()
		w.mutex.Unlock()
		now := w.client.time.ReadMonotonic()
		if next.call.retry.IsEntryRejected {
			// The head of a long queue is about to expire, so no fetch would complete in its remaining time.
			next.expiresAt = min(now.Add(probeTimeout), next.call.deadline)
		}
		ctx, cancel := context.WithTimeout(w.client.lifetime, next.expiresAt.Sub(now))
		err := w.client.directory.ReplaceEntry(ctx, next.call.key, next.call.entry, next.call.retry.IsEntryRejected)
		cancel()
		next.call.resumeAfterWait(err)
	}
}

func (w *waitingCalls) startWheelLocked() {
	if !w.isRunning {
		w.isRunning, w.tick = true, getTick(w.client.time.ReadMonotonic())
		go w.runWheel()
	}
}

func (w *waitingCalls) runWheel() {
	var due, refused []*call
	for isRunning := true; isRunning; {
		time.Sleep(connection.MinCheckInterval)
		due, refused, isRunning = w.advanceWheel(due[:0], w.client.time.ReadMonotonic())
		for _, c := range due {
			c.resumeAfterWait(nil)
		}
		clear(due)
		for _, c := range refused {
			w.client.memory.Release(callOverheadBytes)
			c.operation.failCall(errWriteFlood)
		}
	}
}

// advanceWheel appends the calls that go on now to due, and reports whether others still wait. Those in refused must fail.
func (w *waitingCalls) advanceWheel(due []*call, now hlc.Instant) (_, refused []*call, isRunning bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.tick < getTick(now) {
		w.tick++
		bucket := &w.paused[w.tick%len(w.paused)]
		w.forBudget, w.pausedCount, *bucket = append(w.forBudget, *bucket...), w.pausedCount-len(*bucket), nil
	}
	isClosed := w.client.lifetime.Err() != nil
	for len(w.forBudget) > 0 && (isClosed || w.forBudget[0].expiresAt <= now || w.client.nodes.Budget.TryRetry(now)) {
		due = append(due, w.forBudget.takeFirst().call)
	}
	if now.Sub(w.sweptAt) >= connection.MaxCheckInterval {
		isExpired := func(waiting waitingCall) bool { return waiting.expiresAt <= now }
		due, w.sweptAt = w.forDirectory.takeCalls(w.forBudget.takeCalls(due, isExpired), isExpired), now
		refused = w.forBudget.takeCalls(nil, func(waiting waitingCall) bool { return waiting.call.isFloodingWrite(now) })
	}
	w.isRunning = w.pausedCount+len(w.forBudget)+len(w.forDirectory) > 0
	return due, refused, w.isRunning
}
