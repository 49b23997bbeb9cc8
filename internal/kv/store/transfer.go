package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// handoverTimeout is how long a transfer may take before a new term resolves it.
const handoverTimeout = 1200 * time.Millisecond

// handover is a leader's attempt to pass the range to target. The leader does not serve again under its
// lease, even if the attempt times out: a transfer that it has proposed may still commit.
type handover struct {
	target   meta.Replica
	deadline hlc.Instant
	// isTransfer is true if the target's lease was proposed in this term.
	isTransfer bool
	// isLeadershipOffered is true once Raft has been told to transfer leadership.
	isLeadershipOffered bool
}

// TransferLease moves the lease of key's range to target, and calls done once a majority has applied
// the new lease. It is safe for concurrent use.
func (s *Store) TransferLease(key []byte, target meta.NodeID, done func(*meta.Error)) {
	s.postToReplica(0, key, done, func(r *localReplica) {
		r.addOperation(func() bool { return r.tryTransfer(key, target, done) }, done)
	})
}

func (r *localReplica) tryTransfer(key []byte, target meta.NodeID, done func(*meta.Error)) bool {
	s := r.store
	if !r.canProposeControl() {
		return false
	}
	member, isMember := r.state.Descriptor.FindNode(target)
	follower := r.findEligibleFollower(target)
	switch {
	case !r.state.Descriptor.Span.ContainsKey(key):
		done(s.newMismatchError(r.state.GetInfo()))
	case !isMember || member.IsLearner:
		done(meta.NewError(meta.CodeInvalidArgument, "node_id %d has no voting replica of range %d", target, r.getRangeID()))
	case target == s.config.NodeID:
		done(nil)
	case follower == nil:
		done(meta.NewError(meta.CodeUnavailable, "node %d cannot take the lease of range %d: it is unreachable, draining or behind", target, r.getRangeID()))
	default:
		r.startTransfer(follower.Replica, done)
	}
	return true
}

// findEligibleFollower returns the follower on a node if it is a caught-up voter that accepts leases, or nil.
func (r *localReplica) findEligibleFollower(nodeID meta.NodeID) *raftdriver.Follower {
	member, _ := r.state.Descriptor.FindNode(nodeID)
	follower := r.findFollower(member.ID)
	if follower == nil || follower.IsLearner || !r.store.isAcceptingLeases(nodeID) || r.store.now >= r.store.getSuspicionTime(nodeID) {
		return nil
	}
	// A new leader has a report from only one follower yet, so it assumes that the holder is caught up.
	if r.isCaughtUp(follower) || follower.Applied == 0 && nodeID == r.state.Lease.Holder.NodeID {
		return follower
	}
	return nil
}

// chooseSuccessor returns an eligible follower among those that accept allows, or nil. Ranges choose differently.
func (r *localReplica) chooseSuccessor(accept func(meta.NodeID) bool) *raftdriver.Follower {
	var best *raftdriver.Follower
	for _, member := range r.state.Descriptor.Replicas {
		follower := r.findEligibleFollower(member.NodeID)
		if follower != nil && accept(member.NodeID) && (best == nil || r.getPriority(follower.NodeID) > r.getPriority(best.NodeID)) {
			best = follower
		}
	}
	return best
}

// startTransfer first stops serving, so the high water mark covers every promise made for the range.
func (r *localReplica) startTransfer(target meta.Replica, done func(*meta.Error)) {
	s := r.store
	r.leader.handover = &handover{target: target, deadline: s.now.Add(handoverTimeout), isTransfer: true}
	successor := lease.Holder{NodeID: target.NodeID, Epoch: s.peers.getPeer(target.NodeID).stream.GetEpoch()}
	s.counts.TransferCount++
	r.proposeLease(r.state.Lease.Transfer(successor, s.clock.GetHighWater()), done)
	r.requestReconcile()
}

// continueHandover moves leadership after the lease, once all earlier writes are answered.
func (r *localReplica) continueHandover() {
	s, handover := r.store, r.leader.handover
	if s.now >= handover.deadline {
		r.failedHandover = r.state.Lease.Sequence
		r.stepDown()
		r.group.Campaign()
		return
	}
	s.timers.scheduleWake(r, handover.deadline)
	if len(r.leader.proposals) > 0 || r.state.Lease.Holder.NodeID != handover.target.NodeID {
		return
	}
	if suspectedAt := s.getSuspicionTime(handover.target.NodeID); s.now < suspectedAt {
		s.timers.scheduleWake(r, suspectedAt)
	} else if handover.isTransfer && s.canLead() {
		r.reclaimLease()
		return
	}
	if !handover.isLeadershipOffered {
		handover.isLeadershipOffered = true
		r.group.TransferLeadership(handover.target.ID)
	}
}

// reclaimLease reverses an applied transfer of this term. If the reversal commits, no entry of a later term precedes it,
// so the target has never served and is no predecessor. Writes then resume after one round trip instead of a failover.
func (r *localReplica) reclaimLease() {
	s := r.store
	r.leader.handover = nil
	r.group.CancelLeadershipTransfer()
	r.proposeLease(r.state.Lease.Transfer(s.getHolder(), s.clock.GetHighWater()), nil)
	r.requestReconcile()
}

// shedLease hands the lease of a draining node to another replica.
func (r *localReplica) shedLease() {
	if !r.store.health.isDraining() || !r.canProposeControl() {
		return
	}
	successor := r.chooseSuccessor(func(meta.NodeID) bool { return true })
	if successor == nil {
		r.wakeAfter(retransmitTimeout)
	} else if r.takeLeaseMoveToken() {
		r.startTransfer(successor.Replica, nil)
	}
}
