package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// retransmitTimeout is how long a live replica may be behind without progress before it is contacted again.
const retransmitTimeout = 400 * time.Millisecond

// maxCaughtUpEntries covers what a busy range appends in one long round trip.
const maxCaughtUpEntries = 1024

func (r *localReplica) findFollower(id meta.ReplicaID) *raftdriver.Follower {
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
		if follower.WaitingSince != 0 && !r.leader.isCounted && r.waitForCampaignBurst() {
			continue
		}
		if s.now.Sub(follower.WaitingSince) >= retransmitTimeout {
			needsHeartbeat, follower.WaitingSince = true, s.now
		}
		s.timers.scheduleWake(r, follower.WaitingSince.Add(retransmitTimeout))
	}
	if needsHeartbeat && s.now >= r.heldUntil {
		r.group.SendHeartbeats()
	}
}

// contactFollower makes the leader send a heartbeat to a replica that has no contact with it.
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
	r.detectLateFollower(applied)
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

// resumeReplication tells Raft of a snapshot that has created a replica, which Raft never saw. Otherwise the replica
// would count as caught up and yet get no entry until a heartbeat, and might need another snapshot by then.
func (r *localReplica) resumeReplication(sender meta.Replica, applied meta.LogIndex) {
	if r.findFollower(sender.ID) != nil {
		r.group.AcknowledgeApplied(sender.ID, applied)
		r.store.pipeline.enqueueReplica(r)
	}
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
func (r *localReplica) isCaughtUp(follower *raftdriver.Follower) bool {
	s := r.store
	isAdvancing := follower.Applied >= r.group.Log.GetCompactedIndex() && follower.Applied+maxCaughtUpEntries >= r.group.GetLastIndex()
	return s.peers.isLive(follower.NodeID) && isAdvancing
}
