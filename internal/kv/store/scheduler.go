package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// scheduler decides which replicas the pipeline steps next: those in its queue now, and the others when their timer expires.
type scheduler struct {
	*environment

	queue []*localReplica
	// backlog holds the replicas that must reconcile, and for which no request waits. It skips one that has done so meanwhile.
	backlog fifo.Queue[*localReplica]
	// candidates holds the replicas that wait for the capacity to campaign. Each has a timer too.
	candidates fifo.Queue[*localReplica]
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

// isUrgent reports whether the replica precedes the others in an event that concerns many.
func (r *localReplica) isUrgent() bool {
	return r.waiting != nil || r.machine.Transactions.HasPrepared() || r.state.Merge != nil
}

// hasPendingWork reports whether the replica is in the queue or the backlog, or has a timer.
func (r *localReplica) hasPendingWork() bool {
	return r.isQueued || r.needsReconcile || r.hasTimer()
}

// addToBacklog is requestReconcile for a timer, or for an event that concerns all ranges of a node.
func (sc *scheduler) addToBacklog(r *localReplica) {
	if r.isUrgent() {
		sc.requestReconcile(r)
	} else if !r.needsReconcile {
		r.needsReconcile = true
		sc.backlog.Append(r)
	}
}

// admitBacklog runs once per pass. It fills the queue to Config.BacklogStepSize, and adds a sixteenth of that to a full one.
// So the work that an event starts on all ranges proceeds as fast as it is finished, and a request waits behind little of it.
func (sc *scheduler) admitBacklog() {
	stepSize := sc.config.BacklogStepSize
	capacity := max(stepSize-len(sc.queue), stepSize/16, 1)
	count := min(sc.countAdmissibleCandidates(), capacity)
	for _, r := range sc.candidates.GetAll()[:count] {
		sc.requestReconcile(r)
	}
	sc.candidates.RemoveFirst(count)
	count = min(sc.backlog.GetLength(), capacity)
	for _, r := range sc.backlog.GetAll()[:count] {
		if r.needsReconcile {
			sc.enqueueReplica(r)
		}
	}
	sc.backlog.RemoveFirst(count)
}

// hasWork reports whether another pass must follow at once.
func (sc *scheduler) hasWork() bool {
	return len(sc.queue) > 0 || sc.backlog.GetLength() > 0 || sc.countAdmissibleCandidates() > 0
}

func (sc *scheduler) countAdmissibleCandidates() int {
	return min(sc.candidates.GetLength(), sc.pace.GetCampaignCapacity())
}

// countEntries returns an upper bound on the visits of visitPending.
func (sc *scheduler) countEntries() int {
	count := len(sc.queue) + sc.backlog.GetLength()
	for _, slot := range &sc.slots {
		count += len(slot)
	}
	return count
}

// visitPending visits at least the replicas with pending work, some of them twice.
func (sc *scheduler) visitPending(visit func(*localReplica)) {
	sc.visitScheduled(visit)
	for _, replicas := range [][]*localReplica{sc.queue, sc.backlog.GetAll()} {
		for _, r := range replicas {
			visit(r)
		}
	}
}

// scheduleRetry is scheduleWake for the repetition of a message, which waits for the end of a burst.
func (sc *scheduler) scheduleRetry(r *localReplica, at hlc.Instant) {
	sc.scheduleWake(r, max(at, sc.pace.GetRetransmissionTime(r.isUrgent())))
}

// waitForBurst reports whether the repetition of a message must wait, and then sets a timer.
func (sc *scheduler) waitForBurst(r *localReplica) bool {
	mustWait := sc.now < sc.pace.GetRetransmissionTime(r.isUrgent())
	if mustWait {
		sc.scheduleRetry(r, sc.now)
	}
	return mustWait
}
