package store

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
)

// retransmitTimeout is how long a live replica may be behind without progress before it is contacted again.
const retransmitTimeout = 400 * time.Millisecond

// maxCaughtUpEntries covers what a busy range appends in one long round trip.
const maxCaughtUpEntries = 1024

// replicator sends a replica's Raft messages, and tracks the progress of a leader's followers.
type replicator struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	peers     *peerSet
	outboxes  *outboxSet
	compactor *logCompactor
	proposer  *proposer
	elector   *elector
	sources   *snapshotSource
	// isAppendDelayed is appendQueues.isDelayed.
	isAppendDelayed func(*localReplica, meta.NodeID) bool

	// outgoing is of envelopeRaft, and saves each message the zeroing of all other fields.
	outgoing envelope
}

func (r *localReplica) findFollower(id meta.ReplicaID) *raftdriver.Follower {
	if r.leader == nil {
		return nil
	}
	return r.leader.followers.Find(id)
}

// superviseFollowers keeps a timer while a live follower is behind, and none for one that is dead, waiting, catching up or out of credit.
func (rp *replicator) superviseFollowers(r *localReplica) {
	needsHeartbeat, isAwaited := false, r.leader.isCounted && r.leader.proposals.GetLength() > 0 && r.leader.settlement == nil
	for i := range r.leader.followers {
		follower := &r.leader.followers[i]
		if !rp.peers.IsReachable(follower.NodeID) || rp.peers.IsWaiting(follower.NodeID, r.getRangeID()) {
			r.group.PauseReplication(follower.ID)
			follower.WaitingSince, follower.IsCatchingUp = 0, false
			continue
		}
		if rp.superviseFullFollower(r, follower) {
			continue
		}
		if follower.IsCatchingUp && (follower.Applied != 0 || rp.compactor.isQueued(r, follower.Replica)) && rp.needsCatchUp(r, follower, follower.Applied) {
			rp.startCatchUp(r, follower)
			continue
		}
		if r.leader.isCounted && rp.isAppendDelayed(r, follower.NodeID) {
			continue
		}
		// With early commit a follower applies first, and its acknowledgement may be lost.
		if min(follower.Applied, r.state.AppliedIndex) >= r.group.GetLastIndex() && follower.WaitingSince != 0 {
			continue
		}
		if follower.WaitingSince != 0 && !isAwaited && rp.scheduler.waitForBurst(r) {
			continue
		}
		if rp.now.Sub(follower.WaitingSince) >= retransmitTimeout {
			needsHeartbeat, follower.WaitingSince = true, rp.now
		}
		rp.scheduler.scheduleWake(r, follower.WaitingSince.Add(retransmitTimeout))
	}
	if needsHeartbeat && rp.now >= r.heldUntil {
		r.group.SendHeartbeats()
	}
}

// recordStartEpoch forgets what a peer's followers have applied once it has restarted, so that they are asked until they answer.
// On an old disk it may lack a replica, which then has no way of telling its leader.
func (rp *replicator) recordStartEpoch(p *peers.Peer, startEpoch meta.Epoch) {
	if startEpoch <= p.StartEpoch {
		return
	}
	if p.StartEpoch != 0 {
		rp.compactor.queues.RestartStream(p.ID)
		for r := range visitReplicasPrefetched(rp.elector.replicas.listShared(p), partDescriptor|partLeadership) {
			member, _ := r.state.Descriptor.FindNode(p.ID)
			if follower := r.findFollower(member.ID); follower != nil {
				follower.Applied = 0
				follower.IsCatchingUp = false
				follower.WithheldIndex, follower.WaitingSince = 0, 0
				rp.scheduler.addToBacklog(r)
			}
		}
	}
	p.StartEpoch = startEpoch
	rp.resetWaits(p, 0)
}

// contactFollower makes the leader send a heartbeat to a replica that has no contact with it.
func (rp *replicator) contactFollower(r *localReplica, sender meta.Replica) {
	if follower := r.findFollower(sender.ID); follower != nil {
		follower.WaitingSince = 0
		rp.scheduler.requestReconcile(r)
	}
}

func (rp *replicator) handleAppliedReport(r *localReplica, sender meta.Replica, applied meta.LogIndex) {
	follower := r.findFollower(sender.ID)
	if follower == nil || applied == follower.Applied {
		return
	}
	rp.peers.detectLateFollower(r, applied)
	// A restart can lower the index, so the latest report counts, not the highest.
	if applied < follower.Applied {
		rp.scheduler.wakeAfter(r, retransmitTimeout)
	}
	follower.Applied, follower.WaitingSince = applied, rp.now
	if follower.IsLearner() {
		rp.scheduler.requestReconcile(r)
	}
	rp.proposer.acknowledgeProposals(r)
	rp.compactor.compactLog(r)
}

// divertToCatchUp reports whether the reply in e shows a follower that the log cannot bring up to date. Raft must then not get the reply.
func (rp *replicator) divertToCatchUp(r *localReplica, sender meta.Replica, e *envelope) bool {
	reply, index := &e.message, e.applied
	if !reply.Reject {
		index = max(index, meta.LogIndex(reply.Index))
	}
	if r.leader == nil || meta.Term(reply.Term) != r.leader.term || index >= r.state.AppliedIndex {
		return false
	}
	follower := r.findFollower(sender.ID)
	if follower == nil || !reply.Reject && !r.group.IsPaused(sender.ID) || !rp.needsCatchUp(r, follower, index) {
		return false
	}
	// The stream's last acknowledgement takes another connection, and overtakes the replies to its appends. A heartbeat gets the current index.
	isOvertaken := reply.Type == raftpb.MsgAppResp && !reply.Reject && !follower.IsCatchingUp && index < follower.CatchUpIndex
	if isOvertaken {
		rp.scheduler.wakeAfter(r, retransmitTimeout)
	} else {
		rp.startCatchUp(r, follower)
	}
	return true
}

// needsCatchUp reports whether the entries after index must reach follower from its queue or a snapshot, and not from the log in memory.
func (rp *replicator) needsCatchUp(r *localReplica, follower *raftdriver.Follower, index meta.LogIndex) bool {
	queued, _ := rp.compactor.queues.FindRange(r.getRangeID(), follower.Replica)
	return r.group.LacksCompactedEntries(follower.ID, index) || index < queued.LastIndex && rp.sources.reliesOnQueue(r, follower)
}

// startCatchUp may be repeated, which updates the priority of the catch-up.
func (rp *replicator) startCatchUp(r *localReplica, follower *raftdriver.Follower) {
	r.group.PauseReplication(follower.ID)
	if follower.IsCatchingUp = true; !rp.sources.reliesOnQueue(r, follower) {
		rp.sources.requestSnapshot(r, follower.Replica)
	}
}

// resumeReplication tells Raft of a snapshot that has created a replica, which Raft never saw. Otherwise the replica
// would count as caught up and yet get no entry until a heartbeat, and might need another snapshot by then.
func (rp *replicator) resumeReplication(r *localReplica, sender meta.Replica, applied meta.LogIndex) {
	if r.findFollower(sender.ID) != nil {
		r.group.AcknowledgeApplied(sender.ID, applied)
		rp.scheduler.enqueueReplica(r)
	}
}

// prepareLeaderMessage reports whether an append, heartbeat or snapshot message should be sent as it is now.
func (rp *replicator) prepareLeaderMessage(r *localReplica, message *raftpb.Message, to meta.Replica) bool {
	follower := r.findFollower(to.ID)
	if follower == nil || r.leader.term != meta.Term(message.Term) {
		return false
	}
	if rp.withholdMessage(r, follower, message) {
		return false
	}
	if message.Type == raftpb.MsgSnap {
		rp.startCatchUp(r, follower)
		return false
	}
	return rp.peers.IsReachable(to.NodeID) && (message.Type == raftpb.MsgHeartbeat || r.group.PrepareAppend(message, follower))
}

// sendRaftMessage sends a message of a finished Ready, and reports whether it did.
func (rp *replicator) sendRaftMessage(r *localReplica, message *raftpb.Message) bool {
	to, isKnown := r.findRecipient(meta.ReplicaID(message.To))
	if !isKnown {
		return false
	}
	var compactable meta.LogIndex
	switch message.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if !rp.prepareLeaderMessage(r, message, to) {
			return false
		}
		compactable = r.findCompactableIndex()
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		rp.elector.handleOwnVote(r, message)
		fallthrough
	case raftpb.MsgPreVote:
		raftutil.AttachApplied(message, uint64(r.state.AppliedIndex), uint64(r.state.AppliedTerm))
	default:
	}
	if observer := rp.deps.RaftObserver; observer != nil {
		observer.ObserveSend(r.getRangeID(), message)
	}
	e := &rp.outgoing
	e.compactable, e.message = compactable, *message
	rp.outboxes.sendToReplica(r, to, e)
	e.message.Entries = nil
	if message.Type == raftpb.MsgApp && r.leader.handover.isEagerFor(to) {
		rp.outboxes.requestCampaign(r)
	}
	return true
}
