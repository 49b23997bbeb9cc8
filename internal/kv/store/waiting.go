package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// waitTimeout is how long a request waits for its range before the caller is told to try again.
const waitTimeout = time.Second

// settlementWaitTimeout replaces it from a takeover to the end of the predecessor's epoch. No other replica can serve the request
// sooner, and a caller that is asking them when the lease settles returns several round trips late.
const settlementWaitTimeout = 2 * time.Second

func (r *localReplica) getWaitTimeout() time.Duration {
	if r.leader != nil && r.leader.settlement != nil {
		return settlementWaitTimeout
	}
	return waitTimeout
}

// requestQueue holds requests at their replica until they can start.
type requestQueue struct {
	*environment
	scheduler    *scheduler
	availability *availability
	results      *writeResults

	free freeList[waitingRequests]
}

// waitingRequests holds the requests that need the leaseholder and have had no effect yet.
// They wait through short interruptions, such as an election after a split or a transfer.
type waitingRequests struct {
	writes     []pendingWrite
	operations []operation
	// blocked holds the writes that wait for a lock or a validation, by priority. resolutions holds the queries and decisions.
	blocked, resolutions []pendingWrite
	// stamped holds the writes of the entry that is being built.
	stamped []pendingWrite
	// throttledAt is the last time that the writes waited for flow control. Until then, waitTimeout does not run.
	throttledAt hlc.Instant
	// deferredAt is the last time that the writes waited for the lockBudget of the next pass.
	deferredAt hlc.Instant
	// firstWrites is the initial array of writes.
	firstWrites [4]pendingWrite
}

// operation is any request to the leaseholder other than a write.
type operation struct {
	addedAt hlc.Instant
	// awaitsLease means that try has no effect until this node serves the range. After a restart, thousands of reads
	// can wait at one replica, and each pass would try them all.
	awaitsLease bool
	// try returns false if the operation must wait. Otherwise it has answered the request, or will.
	try  func() bool
	fail func(*meta.Error)
}

// openWaiting returns the requests of r. The caller adds one, and has the pipeline process r.
func (rq *requestQueue) openWaiting(r *localReplica) *waitingRequests {
	if r.waiting == nil {
		r.waiting = rq.free.takeObject()
		r.waiting.writes = r.waiting.firstWrites[:0]
	}
	if !rq.availability.isServing(r) {
		r.needsReconcile = true
	}
	return r.waiting
}

// addWrites queues writes, and copies what they borrow.
func (w *waitingRequests) addWrites(writes []pendingWrite) {
	for _, pending := range writes {
		if pending.retainWrite(); pending.isResolution() {
			w.resolutions = append(w.resolutions, pending)
		} else {
			w.writes = append(w.writes, pending)
		}
	}
}

func (rq *requestQueue) addOperation(r *localReplica, try func() bool, fail func(*meta.Error)) {
	waiting := rq.openWaiting(r)
	rq.scheduler.enqueueReplica(r)
	waiting.operations = append(waiting.operations, operation{addedAt: rq.now, try: try, fail: fail})
}

// addLeaseOperation is addOperation with operation.awaitsLease. Only the first request makes the pipeline visit r:
// the others wait for the same event, and share its timer.
func (rq *requestQueue) addLeaseOperation(r *localReplica, try func() bool, fail func(*meta.Error)) {
	if r.waiting == nil || !r.hasTimer() {
		rq.openWaiting(r)
		rq.scheduler.enqueueReplica(r)
	}
	r.waiting.operations = append(r.waiting.operations, operation{addedAt: rq.now, awaitsLease: true, try: try, fail: fail})
}

// serveOperations tries the operations of r, and fails those that were added at or before expiredAt.
func (rq *requestQueue) serveOperations(r *localReplica, expiredAt hlc.Instant) {
	waiting, keptCount, isServing := r.waiting, 0, rq.availability.isServing(r)
	operations := waiting.operations
	var expiredErr *meta.Error
	for i := range operations {
		o := &operations[i]
		switch o.awaitsLease = o.awaitsLease && !isServing; {
		case !o.awaitsLease && o.try():
		case o.addedAt <= expiredAt:
			if expiredErr == nil {
				expiredErr = rq.availability.newUnavailableError(r)
			}
			o.fail(expiredErr)
		default:
			if keptCount++; keptCount <= i {
				operations[keptCount-1] = *o
			}
		}
	}
	clear(operations[keptCount:])
	waiting.operations = operations[:keptCount]
}

func (rq *requestQueue) failWaiting(r *localReplica, requestErr *meta.Error) {
	waiting := r.waiting
	if waiting == nil {
		return
	}
	r.waiting = nil
	for _, writes := range [...][]pendingWrite{waiting.writes, waiting.blocked, waiting.resolutions} {
		for i := range writes {
			rq.results.finishWrite(&writes[i], 0, requestErr)
		}
	}
	for _, o := range waiting.operations {
		o.fail(requestErr)
	}
}

func (rq *requestQueue) releaseWaiting(r *localReplica) {
	rq.free.releaseObject(r.waiting)
	r.waiting = nil
}
