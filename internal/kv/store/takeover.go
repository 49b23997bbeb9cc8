package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// predecessorTimeout is how long a predecessor may withhold its floor before the system group is asked
// to end its epoch. A dead node's epoch has ended by then, so this concerns only one that sends
// heartbeats but answers neither the new holder nor a relay.
const predecessorTimeout = 2500 * time.Millisecond

// livePredecessorTimeout applies instead while the predecessor is live, and so most likely just busy.
// Ending its epoch would add a takeover of all its other leases to the load.
const livePredecessorTimeout = 10 * time.Second

// settlement collects the floors of one lease's predecessors.
type settlement struct {
	leaseSequence        meta.LeaseSequence
	startedAt, requestAt hlc.Instant
	reports              []floorReport
}

type floorReport struct {
	holder lease.Holder
	floor  hlc.Timestamp
}

// acquireLease runs on a leader that does not hold the lease. If the holder is eligible, it gets the
// leadership. Otherwise the leader takes the lease at once, without waiting for the holder's epoch to
// end: it may then close timestamps, which keeps follower reads going, and writes once it has settled.
func (r *localReplica) acquireLease() {
	s, current := r.store, r.state.Lease
	if holder := r.findEligibleFollower(current.Holder.NodeID); holder != nil && r.canResumeLease(s.peers.getPeer(holder.NodeID)) {
		r.leader.handover = &handover{target: holder.Replica, deadline: s.now.Add(handoverTimeout)}
		r.continueHandover()
		return
	}
	if !s.canLead() {
		r.wakeAfter(retransmitTimeout)
		return
	}
	s.counts.TakeoverCount++
	r.proposeLease(current.TakeOver(s.getHolder(), r.getFloor), nil)
}

// canResumeLease reports whether holder could soon serve under the applied lease. One that has just returned from a pause
// first reads all the messages that it has missed, and nothing would be closed meanwhile.
func (r *localReplica) canResumeLease(holder *peer) bool {
	current := r.state.Lease
	return holder.stream.GetEpoch() == current.Holder.Epoch && r.failedHandover != current.Sequence && !holder.hasFailedRecently(r.store.now)
}

func (r *localReplica) proposeLease(next lease.Lease, done func(*meta.Error)) {
	r.proposeCommand(&replica.Command{Kind: replica.CommandLease, Lease: next}, 0, proposal{done: done})
}

// getFloor is a lease.FloorFunc for the applied lease.
func (r *localReplica) getFloor(former lease.Holder) (hlc.Timestamp, bool) {
	s := r.store
	if former == s.getHolder() {
		return s.clock.GetHighWater(), true
	}
	if settlement := r.leader.settlement; settlement != nil && settlement.leaseSequence == r.state.Lease.Sequence {
		for _, report := range settlement.reports {
			if report.holder == former {
				return report.floor, true
			}
		}
	}
	record, _ := s.deps.Cluster.GetNode(former.NodeID)
	return lease.GetEndedFloor(record, former.Epoch)
}

// settleLease replaces the lease with one that has no predecessors, once all their floors are known.
func (r *localReplica) settleLease() {
	s, current := r.store, r.state.Lease
	if r.leader.settlement == nil || r.leader.settlement.leaseSequence != current.Sequence {
		r.leader.settlement = &settlement{leaseSequence: current.Sequence, startedAt: s.now}
	}
	next, settlement := current.TakeOver(current.Holder, r.getFloor), r.leader.settlement
	if next.IsSettled() {
		r.proposeLease(next, nil)
		return
	}
	if s.now >= settlement.requestAt {
		settlement.requestAt = s.now.Add(retransmitTimeout)
		for _, predecessor := range next.Predecessors {
			timeout := predecessorTimeout
			if s.peers.isLive(predecessor.NodeID) {
				timeout = livePredecessorTimeout
				r.sendToNode(predecessor.NodeID, &envelope{kind: envelopeFloorRequest})
			} else {
				r.requestRelayedFloor(predecessor)
			}
			if s.now.Sub(settlement.startedAt) > timeout && s.hasLiveQuorum(r.state.Descriptor) {
				s.deps.Cluster.RequestEpochEnd(predecessor.NodeID, predecessor.Epoch)
			}
		}
	}
	s.timers.scheduleWake(r, settlement.requestAt)
}

// reportFloor lets the holder settle without waiting for this node's epoch to end. Having applied a
// lease that replaces its own, this node can make no further promise under the old one.
func (r *localReplica) reportFloor() {
	s, current := r.store, r.state.Lease
	if slices.Contains(current.Predecessors, s.getHolder()) {
		r.sendToNode(current.Holder.NodeID, &envelope{
			kind: envelopeFloor, leaseSequence: current.Sequence, epoch: s.getHolder().Epoch, floor: s.clock.GetHighWater(),
		})
	}
}

func (r *localReplica) handleFloor(sender meta.Replica, e *envelope) {
	if r.leader == nil || r.leader.settlement == nil || r.leader.settlement.leaseSequence != e.leaseSequence {
		return
	}
	settlement, holder := r.leader.settlement, lease.Holder{NodeID: sender.NodeID, Epoch: e.epoch}
	if !slices.ContainsFunc(settlement.reports, func(report floorReport) bool { return report.holder == holder }) {
		settlement.reports = append(settlement.reports, floorReport{holder: holder, floor: e.floor})
		r.requestReconcile()
	}
}
