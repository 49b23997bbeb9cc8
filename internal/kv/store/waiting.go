package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// waitTimeout is how long a request waits for its range before the caller is told to try again.
const waitTimeout = time.Second

// waitingRequests holds the requests that need the leaseholder and have had no effect yet.
// They wait through short interruptions, such as an election after a split or a transfer.
type waitingRequests struct {
	writes     []pendingWrite
	operations []operation
	// throttledAt is the last time that the writes waited for flow control. Until then, waitTimeout does not run.
	throttledAt hlc.Instant
	// firstWrites is the initial array of writes.
	firstWrites [4]pendingWrite
}

// operation is any request to the leaseholder other than a write.
type operation struct {
	addedAt hlc.Instant
	// try returns false if the operation must wait. Otherwise it has answered the request, or will.
	try  func() bool
	fail func(*meta.Error)
}

func (p *pipeline) takeWaiting() (waiting *waitingRequests) {
	if last := len(p.freeWaiting) - 1; last >= 0 {
		waiting, p.freeWaiting = p.freeWaiting[last], p.freeWaiting[:last]
	} else {
		waiting = &waitingRequests{}
	}
	waiting.writes = waiting.firstWrites[:0]
	return waiting
}

func (p *pipeline) releaseWaiting(waiting *waitingRequests) {
	if len(p.freeWaiting) < maxFreeSlices {
		*waiting = waitingRequests{}
		p.freeWaiting = append(p.freeWaiting, waiting)
	}
}

func (r *localReplica) getWaiting() *waitingRequests {
	if r.waiting == nil {
		r.waiting = r.store.pipeline.takeWaiting()
	}
	if !r.isServing() {
		r.needsReconcile = true
	}
	r.store.pipeline.enqueueReplica(r)
	return r.waiting
}

func (r *localReplica) addOperation(try func() bool, fail func(*meta.Error)) {
	waiting := r.getWaiting()
	waiting.operations = append(waiting.operations, operation{addedAt: r.store.now, try: try, fail: fail})
}

// expectsToServe reports whether this node serves the range, or soon will.
func (r *localReplica) expectsToServe() bool {
	s := r.store
	if r.isRemoved || !r.isInstalled() {
		return false
	}
	if r.leader != nil {
		return r.leader.handover == nil || r.state.Lease.Holder.NodeID == s.config.NodeID
	}
	// After a restart the applied lease can name this node long after another has taken over.
	_, announcedIndex := r.findAnnouncer()
	return r.state.Lease.Holder.NodeID == s.config.NodeID && announcedIndex <= r.state.AppliedIndex
}

// mayBeReplaced reports whether the other replicas take this node for failed, or the leader that was handing over to it does.
// It cannot learn of their new lease, so a request that waited here would only be kept from finding it.
func (r *localReplica) mayBeReplaced() bool {
	s, leaderNodeID := r.store, r.search.Leader.NodeID
	isLeaderSilent := r.leader == nil && leaderNodeID != 0 && s.now >= s.getSuspicionTime(leaderNodeID)
	return isLeaderSilent || s.health.isDiskStalled || !s.hasLiveQuorum(r.state.Descriptor)
}

// serveWaiting starts the requests that can start, and fails those that have waited too long.
func (r *localReplica) serveWaiting() {
	waiting := r.waiting
	if waiting == nil {
		return
	}
	if !r.expectsToServe() {
		r.failWaiting(r.newNotLeaseholderError())
		return
	}
	now := r.store.now
	isExpired := func(since hlc.Instant) bool { return now.Sub(since) >= waitTimeout || r.mayBeReplaced() }
	waiting.operations = slices.DeleteFunc(waiting.operations, func(o operation) bool {
		isDone := o.try()
		if !isDone && isExpired(o.addedAt) {
			o.fail(r.newUnavailableError())
			return true
		}
		return isDone
	})
	switch {
	case len(waiting.writes) == 0:
	case r.throttleWrites():
		waiting.throttledAt = now
	case !r.isRedundantEnough():
		r.requestGrowth()
	case !r.isPersisting && now >= r.heldUntil: // While a Ready is in the pipeline, writes collect into one entry.
		waiting.writes = r.proposeWrites(waiting.writes)
	}
	for len(waiting.writes) > 0 && isExpired(max(waiting.writes[0].admittedAt, waiting.throttledAt)) {
		waiting.writes[0].finishWrite(r.store, 0, r.newUnavailableError())
		waiting.writes = waiting.writes[1:]
	}
	if len(waiting.writes) == 0 && len(waiting.operations) == 0 {
		r.waiting = nil
		r.store.pipeline.releaseWaiting(waiting)
	} else {
		r.wakeAfter(2 * tickInterval)
	}
}

func (r *localReplica) failWaiting(refusal *meta.Error) {
	waiting := r.waiting
	if waiting == nil {
		return
	}
	r.waiting = nil
	for i := range waiting.writes {
		waiting.writes[i].finishWrite(r.store, 0, refusal)
	}
	for _, o := range waiting.operations {
		o.fail(refusal)
	}
}

// postToReplica runs task on the store's thread with the replica of rangeID, or else of key.
func (s *Store) postToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) {
	s.postTask(s.bindToReplica(rangeID, key, fail, task))
}

// bindToReplica returns the task that postToReplica posts.
func (s *Store) bindToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) func() {
	return func() {
		if r := s.findReplica(rangeID, key); r != nil {
			task(r)
		} else {
			fail(s.newNoReplicaError(rangeID))
		}
	}
}
