package routepolicy

import (
	"cmp"
	"container/list"
	"sync"
	"time"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// A refusal lowers the limit to windowDecrease of the requests in flight, and each answer at the limit adds windowIncrease.
	// The limit then grows about as fast as the node's own transaction.Window, which it would otherwise hold back.
	windowDecrease, windowIncrease = 0.7, 0.25
	minWindow                      = 4
	// A burst, such as the backlog of a failover, may queue for maxWindowDelay. Beyond that the callers evidently do not slow down, so the queue
	// is bounded by the limit until it has refused nothing for as long.
	maxWindowDelay   = 2 * time.Second
	grantOrderDegree = 16
)

// Window limits the concurrent requests to one node, from when that refuses one as overloaded until it has none.
// The zero value has no limit. It is safe for concurrent use.
type Window struct {
	mutex         sync.Mutex
	inFlightCount int
	// limit is zero if there is none.
	limit                    float64
	decreasedAt, sheddingEnd hlc.Instant
	// waiters is in the order of arrival. grantOrder has the same waiters, and nextSequence numbers them.
	waiters      list.List
	grantOrder   *btree.BTreeG[*WindowWaiter]
	nextSequence uint64
}

// WindowWaiter is a request that waits for a slot.
type WindowWaiter struct {
	// Granted is closed once the request has its slot.
	Granted             chan struct{}
	startedAt, queuedAt hlc.Instant
	sequence            uint64
	element             *list.Element
}

func isGrantedBefore(a, b *WindowWaiter) bool {
	return cmp.Or(cmp.Compare(a.startedAt, b.startedAt), cmp.Compare(a.sequence, b.sequence)) < 0
}

// Acquire takes a slot, or else returns a queued waiter. It does neither if isRefused.
// Waiters get their slots in the order of startedAt, the start of their call. A call that has already waited for a failover,
// for another node's Window or for a refusal would otherwise time out behind later calls.
func (w *Window) Acquire(startedAt, now hlc.Instant) (waiter *WindowWaiter, isRefused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasSlotLocked() {
		w.inFlightCount++
		return nil, false
	}
	if float64(w.waiters.Len()) >= w.limit {
		if oldest := w.waiters.Front().Value.(*WindowWaiter); now < w.sheddingEnd || now.Sub(oldest.queuedAt) >= maxWindowDelay {
			w.sheddingEnd = now.Add(maxWindowDelay)
			return nil, true
		}
	}
	waiter = &WindowWaiter{Granted: make(chan struct{}), startedAt: startedAt, queuedAt: now, sequence: w.nextSequence}
	w.nextSequence++
	waiter.element = w.waiters.PushBack(waiter)
	if w.grantOrder == nil {
		w.grantOrder = btree.NewG(grantOrderDegree, isGrantedBefore)
	}
	w.grantOrder.ReplaceOrInsert(waiter)
	return waiter, false
}

func (w *Window) hasSlotLocked() bool { return w.limit == 0 || float64(w.inFlightCount) < w.limit }

// Cancel removes waiter, and releases its slot if it has just got one.
func (w *Window) Cancel(waiter *WindowWaiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if waiter.element == nil {
		w.releaseLocked()
	} else {
		w.removeWaiterLocked(waiter)
	}
}

func (w *Window) removeWaiterLocked(waiter *WindowWaiter) {
	w.grantOrder.Delete(waiter)
	w.waiters.Remove(waiter.element)
	waiter.element = nil
}

// Release returns a slot. isAnswered is true if the node has served its request.
func (w *Window) Release(isAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isAnswered && !w.hasSlotLocked() {
		w.limit += windowIncrease
	}
	w.releaseLocked()
}

func (w *Window) releaseLocked() {
	for w.inFlightCount--; w.waiters.Len() > 0 && w.hasSlotLocked(); w.inFlightCount++ {
		waiter, _ := w.grantOrder.Min()
		w.removeWaiterLocked(waiter)
		close(waiter.Granted)
	}
	if w.inFlightCount == 0 {
		w.limit = 0
	}
}

// RecordRefusal lowers the limit, unless the refused request was sent before the last decrease.
func (w *Window) RecordRefusal(sentAt, now hlc.Instant) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if limit := max(windowDecrease*float64(w.inFlightCount), minWindow); sentAt >= w.decreasedAt && (w.limit == 0 || limit < w.limit) {
		w.limit, w.decreasedAt = limit, now
	}
}
