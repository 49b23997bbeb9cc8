package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

const (
	// queueDiskFactor times Config.RetainedLogBytes bounds the catch-up queues on disk, and so their index in memory.
	queueDiskFactor = 1024
	// minQueueBytes is the size up to which a queue, or a range's part of one, is cheaper than any snapshot.
	minQueueBytes = 4 << 20
	// A log of up to maxDuplicatedLogBytes, such as that of a takeover, stays in memory when a checkpoint queues it.
	// A replica that becomes the leader after its own queue has ended can then still send it.
	maxDuplicatedLogBytes = 512
	// maxElectionDelay is how long after a peer's return its stream waits for the election of a range.
	maxElectionDelay = 5 * time.Second
)

// canQueue reports whether the entries that a peer lacks may go to disk. They must never take space that a write needs, on either node.
func (lc *logCompactor) canQueue(nodeID meta.NodeID) bool {
	p, hasSpace := lc.peers.GetPeer(nodeID), !lc.health.detector.IsDiskLow && !lc.health.scarcity.isBelowReserve
	return hasSpace && lc.config.RetainedLogBytes > 0 && p != nil && !p.Status.IsDiskFull && lc.deps.Versions.IsActive(clusterversion.CatchUpStreams)
}

func (lc *logCompactor) isQueued(r *localReplica, member meta.Replica) bool {
	_, isQueued := lc.queues.FindRange(r.getRangeID(), member)
	return isQueued
}

// queueEntries gives the applied entries through index to the catch-up queues of the members that get no appends.
// A follower queues them too, because it may lead the range when that member returns.
func (lc *logCompactor) queueEntries(r *localReplica, index meta.LogIndex) {
	if r.isRemoved() || r.group.Log.GetCompactedIndex() >= index {
		return
	}
	self, _ := r.state.Descriptor.FindReplica(r.group.GetID())
	hasLaggingMember := false
	for _, member := range r.state.Descriptor.Replicas {
		queued, isQueued := lc.queues.FindRange(r.getRangeID(), member)
		if member == self || !self.IsVoter() || !lc.isMissingEntries(r, member, index, isQueued) {
			continue
		}
		if !lc.health.isVerified() && !lc.queues.HasQueue(member.NodeID) {
			continue // No peer is live during the replay of the log.
		}
		switch hasLaggingMember = true; {
		case queued.SizeBytes > 2*r.getSnapshotBytes()+minQueueBytes:
			lc.queues.RemoveRange(r.getRangeID(), member) // Most of its entries have been overwritten and collected.
		case (isQueued || r.mayHaveCompactedEntries(member)) && lc.canQueue(member.NodeID):
			previous := r.group.GetPosition(max(queued.LastIndex, r.group.Log.GetCompactedIndex()))
			entries := r.group.Log.GetEntriesAfter(previous.Index)[:max(index, previous.Index)-previous.Index]
			lc.queues.AddEntries(r.getRangeID(), member, previous.Term, entries)
		}
	}
	r.hasLaggingMember = hasLaggingMember
}

// queueRetainedEntries moves all that absent peers lack to their queues. It runs at each checkpoint, whose entries no restart replays.
func (lc *logCompactor) queueRetainedEntries() {
	isAbsent := func(p *peers.Peer) bool {
		return p != nil && p != lc.peers.Self && (lc.queues.HasQueue(p.ID) || p.LiveSince != 0 && !lc.peers.IsReachable(p.ID))
	}
	if !slices.ContainsFunc(lc.peers.All, isAbsent) {
		return
	}
	for _, r := range lc.retaining {
		members := r.state.Descriptor.Replicas
		if !slices.ContainsFunc(members, func(member meta.Replica) bool { return isAbsent(lc.peers.GetPeer(member.NodeID)) }) || lc.mustKeepLog(r) {
			continue
		}
		lc.queueEntries(r, r.state.AppliedIndex)
		isQueued := func(member meta.Replica) bool { return lc.isQueued(r, member) }
		if r.group.Log.GetSizeBytes() > maxDuplicatedLogBytes && slices.ContainsFunc(members, isQueued) {
			lc.dropEntries(r, r.findReplicatedIndex())
		}
	}
}

// recoverQueues follows the loading of the checkpoint, and precedes the replay.
func (lc *logCompactor) recoverQueues(replicas *replicaIndex) {
	if lc.queues.RecoverQueues(); lc.queues.GetDiskBytes() > 0 {
		replicas.visitAll(func(r *localReplica) {
			for _, member := range r.state.Descriptor.Replicas {
				lc.queues.AssumeRange(r.getRangeID(), member, r.state.AppliedIndex)
			}
		})
	}
}

// isMissingEntries reports whether member lacks entries through index, and has not been sent them.
func (lc *logCompactor) isMissingEntries(r *localReplica, member meta.Replica, index meta.LogIndex, isQueued bool) bool {
	if follower := r.findFollower(member.ID); follower != nil {
		return follower.Applied < index && r.group.IsPaused(member.ID)
	}
	return isQueued || !lc.peers.IsReachable(member.NodeID)
}

// mayHaveCompactedEntries reports whether the log of r may still continue that of member.
// A follower, or a leader without a report from member, assumes that unless it has dropped entries in its absence.
func (r *localReplica) mayHaveCompactedEntries(member meta.Replica) bool {
	follower := r.findFollower(member.ID)
	if follower != nil && follower.Applied != 0 {
		return !r.group.LacksCompactedEntries(member.ID, follower.Applied)
	}
	return !r.hasLaggingMember && !member.IsLearner() && (follower == nil || !follower.IsCatchingUp)
}

// isFinishingStream reports whether a live follower is about to get the last of its queued entries.
func (lc *logCompactor) isFinishingStream(r *localReplica, follower *raftdriver.Follower) bool {
	return lc.isQueued(r, follower.Replica) && lc.peers.IsLive(follower.NodeID) && lc.queues.GetUnsentBytes(follower.NodeID) < minQueueBytes
}

// catchUpSource implements catchup.Source.
type catchUpSource struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	peers     *peerSet
	outgoing  *snapshot.Sender
	compactor *logCompactor
	sources   *snapshotSource
}

// findFollower returns no follower unless this node leads the range.
func (cs *catchUpSource) findFollower(rangeID meta.RangeID, id meta.ReplicaID) (*localReplica, *raftdriver.Follower) {
	if r := cs.replicas.GetReplica(rangeID); r != nil && !r.isRemoved() {
		return r, r.findFollower(id)
	}
	return nil, nil
}

func (cs *catchUpSource) PrepareBatch(target meta.NodeID, batch catchup.Batch) (leader catchup.Leader, action catchup.Action) {
	r, follower := cs.findFollower(batch.RangeID, batch.To)
	switch {
	case r != nil && r.mayBecomeLeader() && cs.now.Sub(max(cs.peers.GetPeer(target).LiveSince, cs.compactor.health.verifiedAt)) < maxElectionDelay:
		return leader, catchup.ActionWait // The range may have lacked a majority, and this replica has the longer log.
	case follower == nil:
		return leader, catchup.ActionAbandon
	case follower.Applied >= batch.LastIndex:
		return leader, catchup.ActionSkip
	case cs.outgoing.IsSendingIncrement(batch.RangeID, target):
		return leader, catchup.ActionAbandon // The follower refuses an increment once it has applied a further write.
	}
	leader = catchup.Leader{ID: r.group.GetID(), Term: r.leader.term, CompactableIndex: batch.LastIndex}
	for i := range r.leader.followers {
		if other := &r.leader.followers[i]; other != follower {
			leader.CompactableIndex = min(leader.CompactableIndex, other.Applied)
		}
	}
	return leader, catchup.ActionSend
}

// mayBecomeLeader reports whether the range is unserved, or the replica has yet to find that out.
func (r *localReplica) mayBecomeLeader() bool {
	return r.search.IsActive() || r.leader == nil && (r.needsReconcile || r.isAwaitingVerifiers())
}

// FinishRange leaves the rest to the leader's heartbeats, unless the follower's reply has already resumed the replication.
func (cs *catchUpSource) FinishRange(rangeID meta.RangeID, id meta.ReplicaID, isDelivered bool) {
	r, follower := cs.findFollower(rangeID, id)
	if follower == nil {
		return
	}
	if follower.IsCatchingUp = false; isDelivered {
		follower.CatchUpIndex, follower.WaitingSince = r.state.AppliedIndex, cs.now
		cs.outgoing.CancelRequest(r.makeSnapshotRequest(follower.Replica))
	}
	cs.scheduler.addToBacklog(r)
}

func (cs *catchUpSource) NewTransferID() snapshot.TransferID { return cs.sources.NewTransferID() }

func (cs *catchUpSource) IsLive(nodeID meta.NodeID) bool {
	return cs.compactor.health.isVerified() && cs.sources.IsLive(nodeID)
}

func (cs *catchUpSource) CanQueue(nodeID meta.NodeID) bool { return cs.compactor.canQueue(nodeID) }

func (env *environment) getCatchUpLimits() catchup.Limits {
	return catchup.Limits{
		DiskBytes: queueDiskFactor * env.config.RetainedLogBytes, UnwrittenBytes: 2*env.config.RetainedLogBytes + minQueueBytes,
		WindowBytes: env.config.IncomingSnapshotBytes / 2, ChunkBytes: env.config.SnapshotChunkBytes,
	}
}
