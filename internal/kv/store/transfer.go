package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// handoverTimeout is how long a transfer may take before a new term resolves it.
const handoverTimeout = 1200 * time.Millisecond

// handoverRoundTrips is how many times a degraded node's delay is added to handoverTimeout.
const handoverRoundTrips = 3

// largeWriteGracePeriod is how long a node whose network has become degraded keeps the lease of a range that replicates a large write.
// Together with the time for that verdict, it is within the 3 s in which leases start to leave.
const largeWriteGracePeriod = 1400 * time.Millisecond

// handover is a leader's attempt to pass the range to target. The leader does not serve again under its
// lease, even if the attempt times out: a transfer that it has proposed may still commit.
type handover struct {
	target   meta.Replica
	deadline hlc.Instant
	// isTransfer is true if the target's lease was proposed in this term.
	isTransfer bool
	// isLeadershipOffered is true once Raft has been told to transfer leadership.
	isLeadershipOffered bool
	// isEager means that the request to campaign travels with the lease.
	isEager bool
}

// TransferLease moves the lease of key's range to target, and calls done once a majority has applied
// the new lease. It is safe for concurrent use.
func (s *Store) TransferLease(key []byte, target meta.NodeID, done func(*meta.Error)) {
	s.replicas.postToReplica(0, key, done, func(r *localReplica) {
		s.waiting.addOperation(r, func() bool { return s.leases.tryTransfer(r, key, target, done) }, done)
	})
}

func (ls *leaseManager) tryTransfer(r *localReplica, key []byte, target meta.NodeID, done func(*meta.Error)) bool {
	if !ls.availability.canProposeControl(r) {
		return false
	}
	member, isMember := r.state.Descriptor.FindNode(target)
	follower := ls.peers.findEligibleFollower(r, target)
	switch {
	case !r.state.Descriptor.Span.ContainsKey(key):
		done(ls.replicas.newMismatchError(r.state.GetInfo()))
	case !isMember || !member.IsVoter():
		done(meta.NewError(meta.CodeInvalidArgument, "node_id %d has no voting replica of range %d", target, r.getRangeID()))
	case target == ls.config.NodeID:
		done(nil)
	case ls.peers.isDiskLow(target):
		done(meta.NewOverloadedError(meta.ReasonDiskSpace, "node %d cannot take the lease of range %d: its disk is nearly full", target, r.getRangeID()))
	case follower == nil || ls.peers.GetPeer(target).Status.IsDegraded:
		done(meta.NewError(meta.CodeUnavailable, "node %d cannot take the lease of range %d: it is %s", target, r.getRangeID(), describeIneligibility(ls.peers.GetPeer(target))))
	default:
		ls.startTransfer(r, follower.Replica, done)
	}
	return true
}

// describeIneligibility takes a peer that cannot take a lease.
func describeIneligibility(p *peers.Peer) string {
	switch {
	case !p.IsLive():
		return "unreachable"
	case !p.IsAcceptingLeases():
		return "draining, stopping or not ready"
	case p.Status.IsDegraded:
		return "degraded"
	}
	return "behind"
}

// startTransfer first stops serving, so the high water mark covers every promise made for the range.
func (ls *leaseManager) startTransfer(r *localReplica, target meta.Replica, done func(*meta.Error)) {
	timeout, isSlow := handoverTimeout, false
	if degradation := ls.health.detector.GetDegradation(); degradation != nil && degradation.Cause != peerhealth.CauseSpace {
		timeout, isSlow = timeout+handoverRoundTrips*degradation.Measured, true
	}
	if isSlow && !slices.ContainsFunc(r.leader.proposals.GetAll(), proposal.isUnrepeatable) {
		ls.proposer.abandonProposals(r, "the node is degraded, and the next leaseholder knows the result sooner")
	}
	// The target's campaign ends this term, and would leave the outcome of unanswered proposals unknown.
	isEager := done == nil && (isSlow || r.leader.proposals.GetLength() == 0)
	r.leader.handover = &handover{target: target, deadline: ls.now.Add(timeout), isTransfer: true, isEager: isEager}
	successor := lease.Holder{NodeID: target.NodeID, Epoch: ls.peers.GetPeer(target.NodeID).Stream.GetEpoch()}
	ls.counts.TransferCount++
	ls.proposeLease(r, r.state.Lease.Transfer(successor, ls.clock.GetHighWater()), done)
	ls.scheduler.requestReconcile(r)
}

// isUnrepeatable reports whether the proposal has a caller that cannot learn its result by a retry.
func (p proposal) isUnrepeatable() bool {
	return p.done != nil || slices.ContainsFunc(p.getWrites(), func(pending pendingWrite) bool {
		return pending.write.Nonce == 0 && pending.write.RequestID == meta.RequestID{}
	})
}

// continueHandover moves leadership after the lease, once all earlier writes are answered.
func (ls *leaseManager) continueHandover(r *localReplica) {
	handover := r.leader.handover
	if ls.now >= handover.deadline {
		r.offeredLease = r.state.Lease.Sequence
		ls.roles.stepDown(r)
		// The campaign of a degraded node would arrive late, and depose the target or delay the election among the others.
		if !ls.health.detector.IsDegraded() {
			r.group.Campaign()
		}
		return
	}
	ls.scheduler.scheduleWake(r, handover.deadline)
	if r.leader.proposals.GetLength() > 0 || r.state.Lease.Holder.NodeID != handover.target.NodeID {
		return
	}
	if suspectedAt := ls.peers.GetSuspicionTime(handover.target.NodeID); ls.now < suspectedAt {
		ls.scheduler.scheduleWake(r, suspectedAt)
	} else if handover.isTransfer && ls.health.canLead() {
		ls.reclaimLease(r)
		return
	}
	if !handover.isLeadershipOffered {
		handover.isLeadershipOffered = true
		r.group.TransferLeadership(handover.target.ID)
		if handover.isTransfer && !handover.isEager {
			ls.outboxes.requestCampaign(r)
		}
	}
}

// reclaimLease reverses an applied transfer of this term. If the reversal commits, no entry of a later term precedes it,
// so the target has never served and is no predecessor. Writes then resume after one round trip instead of a failover.
func (ls *leaseManager) reclaimLease(r *localReplica) {
	r.leader.handover = nil
	r.group.CancelLeadershipTransfer()
	ls.proposeLease(r, r.state.Lease.Transfer(ls.health.getHolder(), ls.clock.GetHighWater()), nil)
	ls.scheduler.requestReconcile(r)
}

// requestCampaign asks the target of the handover to campaign if it has the whole log.
// Raft would first wait a round trip for its acknowledgement.
func (ob *outboxSet) requestCampaign(r *localReplica) {
	ob.sendCampaignRequest(r, r.leader.handover.target)
}

func (ob *outboxSet) sendCampaignRequest(r *localReplica, target meta.Replica) {
	request := raftpb.Message{Type: raftpb.MsgTimeoutNow, Term: uint64(r.leader.term), Index: uint64(r.group.GetLastIndex())}
	ob.sendToReplica(r, target, &envelope{kind: envelopeRaft, message: request})
}

// isEagerFor reports whether the request to campaign should follow an append to a replica. h may be nil.
func (h *handover) isEagerFor(to meta.Replica) bool {
	return h != nil && h.isEager && to.ID == h.target.ID
}

// shedLease hands the lease of a draining node to any other replica, and that of an impaired node, or one in a crash loop, to a healthier one.
func (ls *leaseManager) shedLease(r *localReplica) {
	mustShedAll := ls.health.isDraining() || ls.health.isInCrashLoop()
	if !mustShedAll && !ls.health.detector.IsImpaired() || !ls.availability.canProposeControl(r) {
		return
	}
	if !mustShedAll && r.getShedRank() >= ls.health.detector.GetShedShare() {
		ls.scheduler.wakeAfter(r, retransmitTimeout)
		return
	}
	successor := ls.peers.chooseSuccessor(r, func(nodeID meta.NodeID) bool { return ls.peers.IsFit(nodeID) && (mustShedAll || ls.canRelieve(nodeID)) })
	if successor == nil && ls.awaitsFitFollower(r) || ls.awaitsLargeWrite(r) {
		ls.scheduler.wakeAfter(r, tickInterval)
		return
	}
	if successor == nil && (ls.health.isDraining() || ls.health.detector.IsImpaired()) {
		successor = ls.peers.chooseSuccessor(r, ls.canRelieve)
	}
	if successor == nil && ls.health.isDraining() {
		successor = ls.peers.chooseSuccessor(r, func(meta.NodeID) bool { return true })
	}
	if successor == nil {
		ls.scheduler.wakeAfter(r, retransmitTimeout)
	} else if ls.admitTransfer(r) {
		ls.startTransfer(r, successor.Replica, nil)
	}
}

// getShedRank spreads the ranges evenly over [0, 1), by Fibonacci hashing. The lowest leave an impaired node first.
func (r *localReplica) getShedRank() float64 {
	return float64(uint32(r.getRangeID())*0x9e3779b9) / (1 << 32)
}

// canRelieve reports whether a peer, which need not be fit, may take a lease of this draining or impaired node.
func (ls *leaseManager) canRelieve(nodeID meta.NodeID) bool {
	return ls.peers.IsFitOrOnProbation(nodeID) && ls.health.detector.CanRelieve(&ls.peers.GetPeer(nodeID).Status.Service)
}

// awaitsLargeWrite reports whether the replication of one write of r may be the cause of the node's degradation.
// A handover would abandon that write, and its repeat would degrade the successor in the same way.
func (ls *leaseManager) awaitsLargeWrite(r *localReplica) bool {
	degradation := ls.health.detector.GetDegradation()
	if degradation == nil || degradation.Cause != peerhealth.CauseNetwork || ls.now.Sub(ls.health.detector.GetImpairedAt()) >= largeWriteGracePeriod {
		return false
	}
	return slices.ContainsFunc(r.leader.proposals.GetAll(), func(p proposal) bool {
		return slices.ContainsFunc(p.writes, func(pending pendingWrite) bool { return pending.sizeBytes > maxEntryBytes })
	})
}

// awaitsFitFollower reports whether the term is so new that a fit voter has yet to report its applied index.
func (ls *leaseManager) awaitsFitFollower(r *localReplica) bool {
	return ls.now.Sub(r.leader.startedAt) < retransmitTimeout && slices.ContainsFunc(r.leader.followers, func(follower raftdriver.Follower) bool {
		return follower.Applied == 0 && follower.IsVoter() && ls.peers.isAcceptingLeases(follower.NodeID) && ls.peers.IsFit(follower.NodeID)
	})
}

// shedLeadership lets another replica take over from an impaired leader that has applied no entry of its term, and so can propose no lease.
func (ls *leaseManager) shedLeadership(r *localReplica) {
	if !ls.health.detector.IsImpaired() || r.state.AppliedTerm == r.leader.term {
		return
	}
	if successor := ls.peers.chooseSuccessor(r, ls.peers.IsFitOrOnProbation); successor != nil {
		ls.outboxes.sendCampaignRequest(r, successor.Replica)
	}
}

// admitTransfer reports whether a transfer that no caller waits for may start now, and otherwise sets a timer.
// Writes would queue behind a burst of them, most of all on a node that is short of CPU time.
func (ls *leaseManager) admitTransfer(r *localReplica) bool {
	degradation := ls.health.detector.GetDegradation()
	isShortOfCPU := degradation != nil && degradation.Cause == peerhealth.CauseCPU
	delay, isGranted := ls.scheduler.pace.RequestTransfer(r.waiting != nil || isShortOfCPU && r.leader.proposals.GetLength() > 0, isShortOfCPU)
	if !isGranted {
		ls.scheduler.wakeAfter(r, delay)
	}
	return isGranted
}
