package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/catchup"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// handleMissingReplica creates a member's replica. Applied state is committed, so any replica may
// send it: a candidate must, if it needs the missing member's vote.
func (ss *snapshotSource) handleMissingReplica(r *localReplica, missing meta.Replica) {
	member, isMember := r.state.Descriptor.FindReplica(missing.ID)
	if !isMember || r.leader == nil && !r.search.HasRetried() {
		return
	}
	// A member that lacks the right half of a fresh split has usually just not applied the split yet.
	if r.isSplitOff && r.leader != nil && !member.IsLearner() {
		r.isSplitOff = false
		return
	}
	// The split may also be in its catch-up queue. Otherwise the member will refuse the range's batches.
	if follower := r.findFollower(member.ID); follower != nil && ss.reliesOnQueue(r, follower) {
		follower.IsCatchingUp = true
		return
	}
	ss.requestSnapshot(r, member)
}

// reliesOnQueue reports whether follower needs no snapshot beside its catch-up queue. A waiting request takes whichever comes first.
func (ss *snapshotSource) reliesOnQueue(r *localReplica, follower *raftdriver.Follower) bool {
	_, isQueued := ss.queues.FindRange(r.getRangeID(), follower.Replica)
	return isQueued && (ss.getCatchUpPriority(r, follower) != snapshot.PriorityAwaited || ss.queues.GetRemainingBytes(follower.NodeID) <= r.getSnapshotBytes())
}

func (r *localReplica) makeSnapshotRequest(target meta.Replica) snapshot.Request {
	return snapshot.Request{RangeID: r.getRangeID(), From: r.group.GetID(), Target: target}
}

// getSnapshotBytes estimates the size of a whole snapshot.
func (r *localReplica) getSnapshotBytes() int64 {
	return r.state.SizeBytes + int64(r.machine.Retries.GetSizeBytes())
}

func (ss *snapshotSource) requestSnapshot(r *localReplica, target meta.Replica) {
	request, sizeBytes := r.makeSnapshotRequest(target), r.getSnapshotBytes()
	if r.lacksSecondCopy(ss.deps.Cluster) {
		if ss.secondCopies == nil {
			ss.secondCopies = map[snapshot.Request]bool{}
		}
		ss.secondCopies[request] = true
	}
	if r.lacksSecondCopy(ss.deps.Cluster) || ss.hasOutpacedSnapshot(r, target) {
		ss.outgoing.AddUrgentRequest(request, sizeBytes)
	} else {
		ss.outgoing.AddRequest(request, sizeBytes)
	}
	if follower := r.findFollower(target.ID); follower != nil {
		follower.IsCatchingUp = true
		ss.outgoing.RaisePriority(request, ss.getCatchUpPriority(r, follower))
	}
}

// getCatchUpPriority ranks the catch-up of a follower among those of other ranges. A first copy has the lowest priority.
func (ss *snapshotSource) getCatchUpPriority(r *localReplica, follower *raftdriver.Follower) snapshot.Priority {
	switch {
	case follower.Applied == 0:
		return snapshot.PriorityNormal
	case follower.IsLearner():
		// Behind the first snapshots of other ranges, its state could pass the retention period, and it would need all versions again.
		return snapshot.PriorityHigh
	case !ss.isNeededForQuorum(r, follower.Replica):
		return snapshot.PriorityNormal
	case r.isUrgent() || r.leader.proposals.GetLength() > 0 && r.leader.isCountedWritable:
		return snapshot.PriorityAwaited
	}
	return snapshot.PriorityHigh
}

// hasOutpacedSnapshot reports whether target has a replica, and needs another snapshot for the writes during the last one.
// Under a rate limit below the range's write rate, each would be larger than the one before.
func (ss *snapshotSource) hasOutpacedSnapshot(r *localReplica, target meta.Replica) bool {
	follower := r.findFollower(target.ID)
	return follower != nil && follower.Applied != 0 && follower.Applied < follower.CatchUpIndex && !ss.peers.IsDiskFull(target.NodeID)
}

// snapshotSource implements snapshot.Source.
type snapshotSource struct {
	*environment
	replicas  *replicaIndex
	scheduler *scheduler
	health    *health
	peers     *peerSet
	storage   *storage
	outgoing  *snapshot.Sender
	queues    *catchup.Sender
	proposer  *proposer
	splitter  *splitter

	transferCount uint32
	// secondCopies holds the unfinished requests of ranges with one voter.
	secondCopies map[snapshot.Request]bool
	// spareBytes holds what each node has last reported in answer to the offer of a second copy.
	spareBytes map[meta.NodeID]int64
}

// findReplica returns nil if the replica has been destroyed.
func (ss *snapshotSource) findReplica(request snapshot.Request) *localReplica {
	if r := ss.replicas.GetReplica(request.RangeID); r != nil && r.group.GetID() == request.From {
		return r
	}
	return nil
}

// OpenSnapshot fixes the snapshot's content: the applied state, and a view of storage that matches it.
func (ss *snapshotSource) OpenSnapshot(request snapshot.Request) (snapshot.Offer, *snapshot.Exporter) {
	r := ss.findReplica(request)
	if r == nil || r.isRemoved() || r.isAdopting() || ss.err != nil || !ss.peers.IsLive(request.Target.NodeID) {
		return snapshot.Offer{}, nil
	}
	if _, isMember := r.state.Descriptor.FindReplica(request.Target.ID); !isMember {
		return snapshot.Offer{}, nil
	}
	if ss.peers.IsDiskFull(request.Target.NodeID) && !ss.prepareOfferToFullDisk(r, request.Target) {
		return snapshot.Offer{}, nil
	}
	if ss.mustDeferThirdCopy(r, request.Target) || ss.IsSecondCopy(request) && ss.hasTargetWithMoreSpace(r, request.Target) {
		return snapshot.Offer{}, nil
	}
	ss.splitter.pruneSplitRecords(r)
	offer := snapshot.Offer{From: request.From, To: request.Target.ID, State: *r.state, Closed: r.getClosed()}
	offer.IsNeededForQuorum = ss.isNeededForQuorum(r, request.Target)
	if ss.IsSecondCopy(request) {
		offer.IsHedge = ss.outgoing.HasAcceptedOffer(request.RangeID) || ss.hasUntriedTarget(r)
		if len(r.leader.triedTargets) > 0 {
			r.addTriedTarget(request.Target.ID)
			if !offer.IsHedge && !slices.Contains(r.leader.exemptedTargets, request.Target.ID) {
				r.leader.exemptedTargets = append(r.leader.exemptedTargets, request.Target.ID)
			}
		}
	}
	exporter, err := snapshot.NewExporter(&r.machine, ss.storage.data, ss.storage.requests, ss.deps.Versions.GetRange().Min)
	if ss.recordFatalError(err); err != nil {
		return snapshot.Offer{}, nil
	}
	if exporter.RequestsDeletedAt = r.requestsDeletedAt; r.leader != nil {
		offer.LeaderTerm = r.leader.term
		ss.proposer.abandonSplitOffWrites(r)
	}
	return offer, exporter
}

func (r *localReplica) isEmptyFollower(id meta.ReplicaID) bool {
	follower := r.findFollower(id)
	return follower != nil && follower.Applied == 0
}

func (ss *snapshotSource) IsSecondCopy(request snapshot.Request) bool {
	r := ss.findReplica(request)
	return r != nil && r.isEmptyFollower(request.Target.ID) && r.lacksSecondCopy(ss.deps.Cluster)
}

func (ss *snapshotSource) RecordRefusal(request snapshot.Request) {
	if ss.IsSecondCopy(request) {
		ss.findReplica(request).addTriedTarget(request.Target.ID)
	}
}

func (r *localReplica) addTriedTarget(id meta.ReplicaID) {
	if !slices.Contains(r.leader.triedTargets, id) {
		r.leader.triedTargets = append(r.leader.triedTargets, id)
	}
}

func (ss *snapshotSource) RecordSpareBytes(nodeID meta.NodeID, spareBytes int64) {
	if ss.spareBytes == nil {
		ss.spareBytes = map[meta.NodeID]int64{}
	}
	ss.spareBytes[nodeID] = spareBytes
}

func (ss *snapshotSource) canTakeSecondCopy(r *localReplica, member meta.Replica) bool {
	return member.IsLearner() && r.isEmptyFollower(member.ID) && ss.peers.IsLive(member.NodeID) && !ss.peers.IsDiskFull(member.NodeID)
}

// hasTargetWithMoreSpace reports whether all targets of the second copy are below their reserve, and another one is less so.
// That one gets one offer first, so a refusal for another reason does not stop the copy.
func (ss *snapshotSource) hasTargetWithMoreSpace(r *localReplica, target meta.Replica) bool {
	targetBytes, isTargetKnown := ss.spareBytes[target.NodeID]
	return isTargetKnown && targetBytes < r.state.SizeBytes && len(r.leader.triedTargets) > 0 && !ss.hasUntriedTarget(r) &&
		slices.ContainsFunc(r.state.Descriptor.Replicas, func(member meta.Replica) bool {
			memberBytes, isKnown := ss.spareBytes[member.NodeID]
			return isKnown && memberBytes > targetBytes && ss.canTakeSecondCopy(r, member) && !slices.Contains(r.leader.exemptedTargets, member.ID)
		})
}

// hasUntriedTarget reports whether the second copy has several possible targets, and one may still have space above its reserve.
func (ss *snapshotSource) hasUntriedTarget(r *localReplica) bool {
	targetCount, triedCount := 0, 0
	for _, member := range r.state.Descriptor.Replicas {
		if ss.canTakeSecondCopy(r, member) {
			if targetCount++; slices.Contains(r.leader.triedTargets, member.ID) {
				triedCount++
			}
		}
	}
	return targetCount > 1 && triedCount < targetCount
}

// mustDeferThirdCopy reports whether target would get a third copy, while the node has second copies to send.
// Writes wait for those, and the disks may lack the space for both.
func (ss *snapshotSource) mustDeferThirdCopy(r *localReplica, target meta.Replica) bool {
	if !r.isEmptyFollower(target.ID) {
		return false
	}
	if r.lacksSecondCopy(ss.deps.Cluster) {
		return ss.now < r.leader.promotionDeadline
	}
	return len(ss.secondCopies) > 0 && ss.peers.HasQuorumWithout(r.state.Descriptor, target.NodeID)
}

// owesThirdCopy reports whether a voter's first copy is deferred or on its way. Another leaseholder would send it at once, or once more.
func (ss *snapshotSource) owesThirdCopy(r *localReplica) bool {
	isEmptyVoter := func(member meta.Replica) bool { return member.IsVoter() && r.isEmptyFollower(member.ID) }
	return slices.ContainsFunc(r.state.Descriptor.Replicas, isEmptyVoter) && (len(ss.secondCopies) > 0 || ss.outgoing.IsSending(r.getRangeID()))
}

// releaseSecondCopies lets third copies start although a range that has grown still has a request for a slow target.
func (ss *snapshotSource) releaseSecondCopies(r *localReplica, previous *meta.Descriptor) {
	if r.state.Descriptor.CountVoters() > 1 {
		for _, member := range previous.Replicas {
			delete(ss.secondCopies, r.makeSnapshotRequest(member))
		}
	}
}

// FinishRequest leaves the rest to the leader's heartbeats, which find out what the target has.
func (ss *snapshotSource) FinishRequest(request snapshot.Request, isDelivered bool, err error) {
	ss.recordFatalError(err)
	delete(ss.secondCopies, request)
	if r := ss.findReplica(request); r != nil && r.leader != nil {
		if follower := r.findFollower(request.Target.ID); follower != nil {
			if follower.IsCatchingUp = false; isDelivered {
				follower.CatchUpIndex = r.state.AppliedIndex
				follower.WaitingSince = ss.now // A heartbeat that overtook the installation would call for another snapshot.
			}
		}
		if isDelivered {
			r.leader.promotionDeadline = ss.now.Add(ss.config.PeerTimeout)
		}
		r.group.FinishSnapshot(request.Target.ID)
		ss.scheduler.wakeAfter(r, 0)
	}
}

func (ss *snapshotSource) NewTransferID() snapshot.TransferID {
	ss.transferCount++
	return snapshot.TransferID(ss.health.liveness.Epoch)<<32 | snapshot.TransferID(ss.transferCount)
}

func (ss *snapshotSource) IsLive(nodeID meta.NodeID) bool { return ss.peers.IsLive(nodeID) }

func (ss *snapshotSource) IsReadOnly(nodeID meta.NodeID) bool {
	record, _ := ss.deps.Cluster.GetNode(nodeID)
	return record.IsReadOnly
}

// RecordReadLatency is snapshot.Throttle.RecordReadLatency.
func (s *Store) RecordReadLatency(latency time.Duration) {
	s.readClock()
	s.outgoing.Throttle.RecordReadLatency(latency, s.now)
}
