package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// roleTracker starts and ends a replica's leadership when its role in Raft changes.
type roleTracker struct {
	*environment
	scheduler *scheduler
	closing   *closer
	proposer  *proposer
	confirmer *confirmer
}

// leadership is the state of one term as Raft leader.
type leadership struct {
	term      meta.Term
	followers raftdriver.Followers
	// followerArray holds followers if they fit, which saves a cache miss.
	followerArray [2]raftdriver.Follower
	progress      peerhealth.FollowerProgress
	// proposals are in log order, and the first appliedCount of them are applied.
	proposals fifo.Queue[proposal]
	// proposalArray holds proposals if they fit.
	proposalArray [1]proposal
	appliedCount  int
	confirmations confirmations
	// controlIndex is the last lease, split or replica change proposed. One is in flight at a time.
	controlIndex meta.LogIndex
	// barrierIndex is the last freeze or merge proposed. No write follows it until it applies, because admission relies on the applied span.
	barrierIndex meta.LogIndex
	// merge is nil while the range takes part in none.
	merge *mergeLeadership
	// locks and voteSweep are nil while the range has no transaction.
	locks     *rangeLocks
	voteSweep *voteSweep
	// abandonedIndex is the last entry that may commit although proposals no longer has it.
	abandonedIndex meta.LogIndex
	// handover, once set, lasts to the end of the term, unless the lease is reclaimed.
	handover   *handover
	settlement *settlement
	// lookUpAt is when a leader that commits nothing next asks the directory about its range, or zero.
	lookUpAt hlc.Instant
	// isCounted means that the range is part of Status.LeaseCount, and isCountedWritable of WritableLeaseCount.
	isCounted, isCountedWritable bool
	// isExpiringRequests is true during an expiryScan.
	isExpiringRequests bool
	// growthAwaitedSince is when a write first waited for more voters, or zero.
	growthAwaitedSince hlc.Instant
	// promotionDeadline is how long a sole voter waits for the learner that has its snapshot, before it sends one to another.
	promotionDeadline hlc.Instant
	// triedTargets has the learners that have refused the second copy, and those that have had an offer since the first refusal.
	triedTargets []meta.ReplicaID
	// exemptedTargets has those that have since had an offer which may take their placement reserve.
	exemptedTargets []meta.ReplicaID
	// requestCount counts the requests of the current load window.
	requestCount uint32
	// measureAt and loadSplitAt are the earliest times of the next size measurement and split by load.
	measureAt, loadSplitAt hlc.Instant
	// singleKeyMeasureAt is the earliest time of the next measurement while the range has a single key.
	singleKeyMeasureAt hlc.Instant
	// nextMeasuredBytes is the size up to which a range that is mostly history is not measured again.
	nextMeasuredBytes int64
	startedAt         hlc.Instant
}

// observeRole must follow every call into Raft that can change the role.
func (rt *roleTracker) observeRole(r *localReplica) {
	term, isLeader := r.group.GetRole()
	if r.leader != nil && (!isLeader || r.leader.term != term) {
		rt.endLeadership(r)
		r.search.Postpone(rt.now)
		rt.scheduler.requestReconcile(r)
	}
	if r.leader == nil && isLeader {
		r.leader = &leadership{term: term, startedAt: rt.now, progress: peerhealth.NewFollowerProgress(r.state.AppliedIndex, rt.now)}
		r.leader.proposals.Reset(r.leader.proposalArray[:])
		r.updateFollowers()
		for i := range r.leader.followers {
			r.leader.followers[i].WaitingSince = rt.now
		}
		if r.search.IsActive() {
			rt.scheduler.pace.RecordElection(rt.now, true)
		}
		r.search.Reset()
		rt.scheduler.requestReconcile(r)
	}
}

func (r *localReplica) updateFollowers() {
	leader := r.leader
	leader.followers = append(leader.followerArray[:0], leader.followers.Update(r.state.Descriptor, r.group.GetID())...)
}

func (rt *roleTracker) endLeadership(r *localReplica) {
	if r.leader != nil {
		rt.proposer.abandonProposals(r, "leadership changed before a majority applied the request")
		rt.confirmer.abandonConfirmations(r)
		rt.countLease(r, false, false)
		r.leader = nil
		rt.closing.markChanged(r)
	}
}

func (rt *roleTracker) countLease(r *localReplica, isHeld, isWritable bool) {
	counts := &rt.counts
	counts.LeaseCount += getDelta(r.leader.isCounted, isHeld)
	counts.WritableLeaseCount += getDelta(r.leader.isCountedWritable, isWritable)
	r.leader.isCounted, r.leader.isCountedWritable = isHeld, isWritable
}

func getDelta(before, after bool) int {
	switch {
	case before == after:
		return 0
	case after:
		return 1
	}
	return -1
}

func (rt *roleTracker) stepDown(r *localReplica) {
	r.group.StepDown()
	rt.observeRole(r)
}

func (rt *roleTracker) handleTermReport(r *localReplica, sender meta.Replica, report *envelope) {
	switch follower := r.findFollower(sender.ID); {
	case follower == nil || report.term != r.leader.term:
	case report.hasHigherTerm:
		rt.stepDown(r)
	default:
		follower.ConfirmedRound = max(follower.ConfirmedRound, report.round)
		r.finishConfirmedReads()
	}
}

// stepMessage delivers a Raft message, and notices at once if it ends or starts a leadership.
func (rt *roleTracker) stepMessage(r *localReplica, message *raftpb.Message) {
	if r.isAdopting() {
		return
	}
	r.group.Step(message)
	rt.observeRole(r)
	// The far follower's acknowledgement causes no work, and finishReady looks for the work of a persisting replica.
	if r.waiting != nil || !r.isPersisting() && r.group.HasReady() {
		rt.scheduler.enqueueReplica(r)
	}
}
