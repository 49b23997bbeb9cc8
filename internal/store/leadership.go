package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/replica"
)

// retransmitTimeout is how long a live replica may be behind without progress before it is contacted again.
const retransmitTimeout = 400 * time.Millisecond

// leadership is the state of one term as Raft leader.
type leadership struct {
	term      meta.Term
	followers replica.Followers
	// proposals are in log order, and the first appliedCount of them are applied.
	proposals    []proposal
	appliedCount int
	// controlIndex is the last lease, split or replica change proposed. One is in flight at a time.
	controlIndex meta.LogIndex
	// handover, once set, lasts to the end of the term.
	handover   *handover
	settlement *settlement
	// lookUpAt is when a leader that commits nothing next asks the directory about its range, or zero.
	lookUpAt hlc.Instant
	// isCounted means that the range is part of Status.LeaseCount, and isCountedWritable of WritableLeaseCount.
	isCounted, isCountedWritable bool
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
		r.election.postpone(r.store.now)
		r.requestReconcile()
	}
	if r.leader == nil && isLeader {
		r.leader = &leadership{term: term, followers: replica.Followers(nil).Update(r.state.Descriptor, r.group.GetID())}
		for i := range r.leader.followers {
			r.leader.followers[i].WaitingSince = r.store.now
		}
		r.election.reset()
		r.requestReconcile()
	}
}

func (r *localReplica) endLeadership() {
	if r.leader != nil {
		r.abandonProposals("leadership changed before a majority applied the request")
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
	if !s.health.isClockHealthy || s.health.isCutOff {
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

// awaitCommit consults the directory now and then: the range may have moved on without this replica,
// and left none of the members that it knows.
func (r *localReplica) awaitCommit() {
	s, leader := r.store, r.leader
	if s.now >= leader.lookUpAt {
		if leader.lookUpAt != 0 {
			s.deps.Cluster.LookUpRange(r.getRangeID())
		}
		leader.lookUpAt = s.now.Add(maxElectionBackoff)
	}
	r.wakeAfter(retransmitTimeout)
}

func (r *localReplica) stepDown() {
	r.group.StepDown()
	r.observeRole()
}

func (r *localReplica) findFollower(id meta.ReplicaID) *replica.Follower {
	if r.leader == nil {
		return nil
	}
	return r.leader.followers.Find(id)
}

// startWaitingForFollowers runs before an append, which puts every follower behind.
func (r *localReplica) startWaitingForFollowers() {
	for i := range r.leader.followers {
		if follower := &r.leader.followers[i]; follower.Applied >= r.group.GetLastIndex() {
			follower.WaitingSince = r.store.now
		}
	}
	r.wakeAfter(retransmitTimeout)
}

// superviseFollowers keeps a timer while a live follower is behind, and none for a dead one.
func (r *localReplica) superviseFollowers() {
	s := r.store
	needsHeartbeat := false
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		if !s.peers.isLive(follower.NodeID) {
			r.group.PauseReplication(follower.ID)
			follower.WaitingSince = 0
			continue
		}
		// With early commit a follower applies first, and its acknowledgement may be lost.
		if min(follower.Applied, r.state.AppliedIndex) >= r.group.GetLastIndex() && follower.WaitingSince != 0 {
			continue
		}
		if s.now.Sub(follower.WaitingSince) >= retransmitTimeout {
			needsHeartbeat, follower.WaitingSince = true, s.now
		}
		s.timers.schedule(r, follower.WaitingSince.Add(retransmitTimeout))
	}
	if needsHeartbeat && s.now >= r.heldUntil {
		r.group.SendHeartbeats()
	}
}

// contactFollower makes the leader send a heartbeat to a replica that has lost touch.
func (r *localReplica) contactFollower(sender meta.Replica) {
	if follower := r.findFollower(sender.ID); follower != nil {
		follower.WaitingSince = 0
		r.requestReconcile()
	}
}

func (r *localReplica) handleAppliedReport(sender meta.Replica, applied meta.LogIndex) {
	follower := r.findFollower(sender.ID)
	if follower == nil || applied == follower.Applied {
		return
	}
	// A restart can lower the index, so the latest report counts, not the highest.
	if applied < follower.Applied {
		r.wakeAfter(retransmitTimeout)
	}
	follower.Applied, follower.WaitingSince = applied, r.store.now
	if follower.IsLearner {
		r.requestReconcile()
	}
	r.acknowledgeProposals()
	r.compactLog()
}

// prepareLeaderMessage reports whether an append, heartbeat or snapshot message should be sent as it is now.
func (r *localReplica) prepareLeaderMessage(message *raftpb.Message, to meta.Replica) bool {
	follower := r.findFollower(to.ID)
	if follower == nil || r.leader.term != meta.Term(message.Term) {
		return false
	}
	if message.Type == raftpb.MsgSnap {
		r.store.requestSnapshot(r, to)
		return false
	}
	return r.store.peers.isLive(to.NodeID) && (message.Type == raftpb.MsgHeartbeat || r.group.PrepareAppend(message, follower))
}

// isCaughtUp reports whether a follower is live and close enough to the log's end to vote or lead.
func (r *localReplica) isCaughtUp(follower *replica.Follower) bool {
	s := r.store
	isAdvancing := follower.Applied >= r.group.Log.GetCompactedIndex() && follower.Applied+maxCaughtUpEntries >= r.group.GetLastIndex()
	return s.peers.isLive(follower.NodeID) && isAdvancing
}

// maxCaughtUpEntries covers what a busy range appends in one long round trip.
const maxCaughtUpEntries = 1024
