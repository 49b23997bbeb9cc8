package store

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/election"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// leadership is the state of one term as Raft leader.
type leadership struct {
	term      meta.Term
	followers raftdriver.Followers
	// followerArray holds followers if they fit, which saves a cache miss.
	followerArray [2]raftdriver.Follower
	// proposals are in log order, and the first appliedCount of them are applied.
	proposals     []proposal
	appliedCount  int
	confirmations confirmations
	// controlIndex is the last lease, split or replica change proposed. One is in flight at a time.
	controlIndex meta.LogIndex
	// handover, once set, lasts to the end of the term, unless the lease is reclaimed.
	handover   *handover
	settlement *settlement
	// lookUpAt is when a leader that commits nothing next asks the directory about its range, or zero.
	lookUpAt hlc.Instant
	// isCounted means that the range is part of Status.LeaseCount, and isCountedWritable of WritableLeaseCount.
	isCounted, isCountedWritable bool
	// isExpiringRequests is true during an expiryScan.
	isExpiringRequests bool
	// requestCount counts the requests of the current load window.
	requestCount uint32
	// measureAt and loadSplitAt are the earliest times of the next size measurement and split by load.
	measureAt, loadSplitAt hlc.Instant
}

// observeRole must follow every call into Raft that can change the role.
func (r *localReplica) observeRole() {
	term, isLeader := r.group.GetRole()
	if r.leader != nil && (!isLeader || r.leader.term != term) {
		r.endLeadership()
		r.search.Postpone(r.store.now)
		r.requestReconcile()
	}
	if r.leader == nil && isLeader {
		r.leader = &leadership{term: term}
		r.updateFollowers()
		for i := range r.leader.followers {
			r.leader.followers[i].WaitingSince = r.store.now
		}
		r.search.Reset()
		r.requestReconcile()
	}
}

func (r *localReplica) updateFollowers() {
	leader := r.leader
	leader.followers = append(leader.followerArray[:0], leader.followers.Update(r.state.Descriptor, r.group.GetID())...)
}

func (r *localReplica) endLeadership() {
	if r.leader != nil {
		r.abandonProposals("leadership changed before a majority applied the request")
		r.abandonConfirmations()
		r.countLease(false, false)
		r.leader = nil
		r.markChanged()
	}
}

// isServing reports whether this node may make promises for the range. A leader that has applied an
// entry of its own term knows every entry that can ever commit before its next one.
func (r *localReplica) isServing() bool {
	leader := r.leader
	return leader != nil && leader.handover == nil && r.state.AppliedTerm == leader.term &&
		r.state.Lease.Holder == r.store.getHolder()
}

// isWritable reports whether this node may propose writes, splits, transfers and replica changes.
// Without a live quorum or disk it refuses up front, which is clearer than an unknown outcome.
func (r *localReplica) isWritable() bool {
	s := r.store
	return r.isServing() && r.state.Lease.IsSettled() && !s.health.isDiskStalled && s.hasLiveQuorum(r.state.Descriptor)
}

// canProposeControl reports whether a split, transfer or replica change may be proposed now.
func (r *localReplica) canProposeControl() bool {
	return r.isWritable() && r.leader.controlIndex <= r.state.AppliedIndex
}

func (r *localReplica) countLease(isHeld, isWritable bool) {
	counts := &r.store.counts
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

func (r *localReplica) reconcileLeader() {
	s, leader := r.store, r.leader
	if s.health.isCutOff || r.isBlockingElection() {
		r.stepDown()
		return
	}
	if s.health.isDiskStalled {
		r.abandonProposals("the disk is stalled")
	} else if !s.hasLiveQuorum(r.state.Descriptor) {
		r.abandonProposals("a majority of the replicas became unreachable")
	}
	r.superviseFollowers()
	isServing := r.isServing()
	if isServing && !leader.isCounted {
		r.publishOnServing()
	}
	r.countLease(isServing || leader.handover != nil, isServing && r.state.Lease.IsSettled())
	if isServing != (r.announced != nil) {
		r.markChanged()
	}
	switch {
	case leader.handover != nil:
		r.continueHandover()
	case r.state.AppliedTerm != leader.term || leader.controlIndex > r.state.AppliedIndex:
		r.awaitCommit()
	case !isServing:
		r.acquireLease()
	case !r.state.Lease.IsSettled():
		r.settleLease()
	default:
		leader.settlement, leader.lookUpAt = nil, 0
		r.executeOrder()
		r.shedLease()
		r.checkSize()
	}
}

// isBlockingElection reports whether this leader has no quorum but reaches another voter, which takes more than
// three voters. That voter ignores candidates while it hears the leader, and their quorum may need it.
func (r *localReplica) isBlockingElection() bool {
	s := r.store
	return !s.hasLiveQuorum(r.state.Descriptor) && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return !follower.IsLearner && s.peers.isLive(follower.NodeID)
	})
}

// awaitCommit consults the directory periodically: the range may have removed this replica,
// and all the members that it knows.
func (r *localReplica) awaitCommit() {
	s, leader := r.store, r.leader
	if s.now >= leader.lookUpAt {
		if leader.lookUpAt != 0 {
			s.deps.Cluster.LookUpRange(r.getRangeID())
		}
		leader.lookUpAt = s.now.Add(election.MaxBackoff)
	}
	r.wakeAfter(retransmitTimeout)
}

func (r *localReplica) stepDown() {
	r.group.StepDown()
	r.observeRole()
}
