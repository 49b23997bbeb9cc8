package store

import "time"

// scheduler decides which replicas the pipeline steps next: those in its queue now, and the others when their timer expires.
type scheduler struct {
	*environment

	queue []*localReplica
	timerWheel
}

func (sc *scheduler) enqueueReplica(r *localReplica) {
	if !r.isQueued {
		r.isQueued = true
		sc.queue = append(sc.queue, r)
	}
}

// markRemoved acts on the knowledge that the range no longer includes this replica.
func (sc *scheduler) markRemoved(r *localReplica) {
	r.membership = max(r.membership, membershipRemoved)
	sc.enqueueReplica(r)
}

// requestReconcile makes the pipeline call reconcileState.
func (sc *scheduler) requestReconcile(r *localReplica) {
	r.needsReconcile = true
	sc.enqueueReplica(r)
}

// wakeAfter makes the replica reconcile within delay.
func (sc *scheduler) wakeAfter(r *localReplica, delay time.Duration) {
	sc.scheduleWake(r, sc.now.Add(delay))
}
