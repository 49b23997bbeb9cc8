package blockio

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The kernel gets maxSubmittedCount blocks at a time, which is half of a device's usual queue. The others wait here.
	maxSubmittedCount, retryInterval = 128, time.Millisecond
	// No set is added while maxPendingCount blocks are pending, while all sets hold maxQueueBytes, or once a block has waited
	// for maxQueueDelay. So a burst takes no threads, and a disk that is too slow is left to the caller's admission.
	maxPendingCount, maxQueueBytes, maxQueueDelay = 1024, 16 << 20, 20 * time.Millisecond
	// capacity is the most blocks that can be pending.
	capacity = maxPendingCount + maxSetExtentCount
	// A submission costs about as much as four of its blocks. So one of fewer than minBatchLength blocks,
	// none of which is urgent, follows the previous one by at least minSubmitInterval.
	minBatchLength, minSubmitInterval = 8, 500 * time.Microsecond
	// After a submission of slowSubmitDuration, the device is probably congested, and no caller risks the next.
	slowSubmitDuration = time.Millisecond
	// prefetchDuration is about the time that a read into the page cache takes. Its end is not signalled.
	prefetchDuration = 400 * time.Microsecond
)

// Waiter continues a read.
type Waiter interface {
	// FinishLoad is called once for each successful Add, on any goroutine. It must not wait.
	// Blocks that could not be loaded are still missing, so the read's last attempt meets their error itself.
	FinishLoad()
}

// device is the kernel's queue.
type device interface {
	// tryPrepareRead adds a read to the next submitReads.
	tryPrepareRead(slot int, e *extent) bool
	// submitReads returns the slots whose reads it could not start. Only takeResults and sendSignal run concurrently with it.
	submitReads() (failedSlots []int)
	// takeResults reports completed reads without waiting. A negative sizeBytes is an error.
	takeResults(report func(slot, sizeBytes int))
	// waitForSignals calls handle after the completion of an urgent read and after sendSignal, until closeDevice.
	waitForSignals(handle func())
	sendSignal()
	closeDevice()
}

// waitingAdd has the arguments of a call of AddWhenPossible, and receives its result.
type waitingAdd struct {
	set      *Set
	waiter   Waiter
	isUrgent bool
	result   chan bool
}

// Queue loads the blocks of sets. Its zero value is ready for use, and takes no resources before its first Add.
// It is safe for concurrent use.
type Queue struct {
	// openDevice replaces the kernel in tests.
	openDevice func() (device, error)
	// pendingCount counts the occupied slots and the prefetched sets. It changes under mutex.
	pendingCount, usedBytes atomic.Int64
	loadedCount             atomic.Uint64
	// isDelayed is true if the oldest unsubmitted block had waited for maxQueueDelay at the last Submit.
	isDelayed atomic.Bool
	// isClosed is also true if the system lacks asynchronous I/O.
	isClosed atomic.Bool

	mutex sync.Mutex
	// waiting lists the calls of AddWhenPossible that have no slot yet, from the oldest.
	waiting []waitingAdd
	// device is nil before the first Add, and once the queue is closed and empty.
	device    device
	extents   [capacity]*extent
	freeSlots []int
	// unsubmitted lists slots. hasUrgent describes them, and isSlow the last submission.
	unsubmitted                                       []int
	hasUrgent, isSlow, isSubmitting, isRetryScheduled bool
	submittedAt                                       time.Time
	// prefetched lists the sets that wait only for the page cache, from the oldest.
	prefetched []*Set
	// finished lists the waiters that unlockAndNotify calls.
	finished     []Waiter
	reportResult func(slot, sizeBytes int)
}

// HasCapacity reports whether Add would probably succeed.
func (q *Queue) HasCapacity() bool {
	return q.IsAvailable() && q.hasSlot() && q.usedBytes.Load() < maxQueueBytes
}

// IsAvailable returns false if no Add will succeed any more.
func (q *Queue) IsAvailable() bool { return hasAsynchronousIO && !q.isClosed.Load() }

func (q *Queue) hasSlot() bool {
	count := q.pendingCount.Load()
	return count < maxSubmittedCount || count < maxPendingCount && !q.isDelayed.Load()
}

// Add queues the blocks that the last attempt has requested. If it returns false, the next attempt has to wait.
//
// The caller then calls Submit. The completion of an urgent set wakes a thread. That of any other costs a third as much,
// but the caller has to repeat TakeCompletions and Submit until waiter is called.
func (q *Queue) Add(set *Set, waiter Waiter, isUrgent bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.addLocked(set, waiter, isUrgent)
}

// AddWhenPossible is Add that waits while too many blocks are pending. The disk is busy with those, so a read
// by the caller's own thread would be no faster, and would take three times the CPU time.
func (q *Queue) AddWhenPossible(set *Set, waiter Waiter, isUrgent bool) bool {
	q.mutex.Lock()
	if !set.isLoadable() || !q.isFull() {
		defer q.mutex.Unlock()
		return q.addLocked(set, waiter, isUrgent)
	}
	result := make(chan bool, 1)
	q.waiting = append(q.waiting, waitingAdd{set, waiter, isUrgent, result})
	q.scheduleRetryLocked()
	q.mutex.Unlock()
	return <-result
}

func (q *Queue) isFull() bool { return q.IsAvailable() && !q.hasSlot() }

// addWaitingSetsLocked wakes only the callers that get a slot. Each connection can have several, so there may be thousands.
func (q *Queue) addWaitingSetsLocked() {
	for len(q.waiting) > 0 && !q.isFull() {
		oldest := q.waiting[0]
		q.waiting[0], q.waiting = waitingAdd{}, q.waiting[1:]
		oldest.result <- q.addLocked(oldest.set, oldest.waiter, oldest.isUrgent)
	}
}

func (q *Queue) addLocked(set *Set, waiter Waiter, isUrgent bool) bool {
	if !set.isLoadable() || !q.HasCapacity() || !q.tryOpenLocked() {
		return false
	}
	for _, e := range set.extents[set.submittedCount:] {
		if e.location == LocationRequested {
			slot := q.freeSlots[len(q.freeSlots)-1]
			q.extents[slot], q.freeSlots, q.unsubmitted = e, q.freeSlots[:len(q.freeSlots)-1], append(q.unsubmitted, slot)
			set.pendingCount++
		}
	}
	if set.pendingCount == 0 {
		if isUrgent {
			return false
		}
		set.pendingCount, q.prefetched = 1, append(q.prefetched, set)
	}
	q.pendingCount.Add(int64(set.pendingCount))
	q.usedBytes.Add(int64(set.sizeBytes - set.chargedBytes))
	set.queue, set.waiter, set.isUrgent, set.chargedBytes, set.addedAt = q, waiter, isUrgent, set.sizeBytes, time.Now()
	set.submittedCount, set.loadCount, q.hasUrgent = len(set.extents), set.loadCount+1, q.hasUrgent || isUrgent
	return true
}

func (q *Queue) tryOpenLocked() bool {
	if q.device != nil {
		return true
	}
	if q.openDevice == nil {
		q.openDevice = openKernelDevice
	}
	opened, err := q.openDevice()
	if err != nil {
		q.isClosed.Store(true)
		return false
	}
	q.device, q.reportResult = opened, q.finishReadLocked
	for slot := range capacity {
		q.freeSlots = append(q.freeSlots, slot)
	}
	go opened.waitForSignals(q.continueLoads)
	return true
}

// Submit starts the reads that are due. It can wait for a congested device, but does so rarely.
func (q *Queue) Submit() {
	if q.pendingCount.Load() > 0 {
		q.submitBatch(false)
	}
}

func (q *Queue) submitBatch(mayWait bool) {
	q.mutex.Lock()
	defer q.unlockAndNotify()
	q.isDelayed.Store(len(q.unsubmitted) > 0 && time.Since(q.extents[q.unsubmitted[0]].set.addedAt) >= maxQueueDelay)
	defer q.scheduleRetryLocked()
	if q.isSubmitting || !q.isBatchDueLocked() {
		return
	}
	if q.isSlow && !mayWait {
		q.device.sendSignal()
		return
	}
	count := q.countSubmittableLocked()
	for _, slot := range q.unsubmitted[:count] {
		if !q.device.tryPrepareRead(slot, q.extents[slot]) {
			q.finishReadLocked(slot, -1)
		}
	}
	q.unsubmitted = slices.Delete(q.unsubmitted, 0, count)
	q.isSubmitting, q.hasUrgent, q.submittedAt = true, q.hasUrgent && len(q.unsubmitted) > 0, time.Now()
	q.mutex.Unlock()
	failedSlots := q.device.submitReads()
	q.mutex.Lock()
	for _, slot := range failedSlots {
		q.finishReadLocked(slot, -1)
	}
	if q.isSubmitting, q.isSlow = false, time.Since(q.submittedAt) >= slowSubmitDuration; q.hasUrgent && q.countSubmittableLocked() > 0 {
		q.device.sendSignal() // Their callers have found this submission in progress.
	}
}

// scheduleRetryLocked keeps urgent blocks and AddWhenPossible from depending on the callers whose reads fill the queue, and signal nothing.
func (q *Queue) scheduleRetryLocked() {
	if !q.isRetryScheduled && (len(q.waiting) > 0 || q.hasUrgent && q.countSubmittableLocked() == 0) {
		q.isRetryScheduled = true
		time.AfterFunc(retryInterval, func() {
			q.mutex.Lock()
			q.isRetryScheduled = false
			q.mutex.Unlock()
			q.continueLoads()
		})
	}
}

func (q *Queue) continueLoads() {
	q.TakeCompletions()
	q.submitBatch(true)
}

func (q *Queue) countSubmittedLocked() int { return capacity - len(q.freeSlots) - len(q.unsubmitted) }

// countSubmittableLocked returns the number of blocks that the next submission takes.
func (q *Queue) countSubmittableLocked() int {
	return min(len(q.unsubmitted), maxSubmittedCount-q.countSubmittedLocked())
}

func (q *Queue) isBatchDueLocked() bool {
	count := q.countSubmittableLocked()
	return count > 0 && (q.hasUrgent || count >= minBatchLength || time.Since(q.submittedAt) >= minSubmitInterval)
}

// TakeCompletions calls the waiters of the sets that are loaded. It never waits for the disk.
func (q *Queue) TakeCompletions() {
	if q.pendingCount.Load() == 0 {
		return
	}
	q.mutex.Lock()
	defer q.unlockAndNotify()
	for len(q.prefetched) > 0 && time.Since(q.prefetched[0].addedAt) >= prefetchDuration {
		q.countCompletionLocked(q.prefetched[0])
		q.prefetched[0], q.prefetched = nil, q.prefetched[1:]
	}
	if q.device != nil && q.countSubmittedLocked() > 0 {
		q.device.takeResults(q.reportResult)
	}
}

func (q *Queue) finishReadLocked(slot, sizeBytes int) {
	e := q.extents[slot]
	q.extents[slot], q.freeSlots = nil, append(q.freeSlots, slot)
	if sizeBytes >= int(e.end-e.start) {
		e.location = LocationSet
		q.loadedCount.Add(1)
	} else {
		e.set.isFailed = true
	}
	q.countCompletionLocked(e.set)
}

func (q *Queue) countCompletionLocked(set *Set) {
	q.pendingCount.Add(-1)
	if set.pendingCount--; set.pendingCount == 0 {
		q.finished = append(q.finished, set.waiter)
	}
}

func (q *Queue) unlockAndNotify() {
	var buffer [2 * minBatchLength]Waiter
	waiters := append(buffer[:0], q.finished...)
	clear(q.finished)
	if q.finished = q.finished[:0]; q.isClosed.Load() && q.device != nil && !q.isSubmitting && q.pendingCount.Load() == 0 {
		q.device.closeDevice()
		q.device = nil
	}
	q.addWaitingSetsLocked()
	q.mutex.Unlock()
	for _, waiter := range waiters {
		waiter.FinishLoad()
	}
}

// GetLoadedCount returns the number of successful reads from the disk.
func (q *Queue) GetLoadedCount() uint64 { return q.loadedCount.Load() }

// Close refuses further sets. The queue frees its resources once those that it has are finished.
func (q *Queue) Close() {
	q.mutex.Lock()
	defer q.unlockAndNotify()
	q.isClosed.Store(true)
}
