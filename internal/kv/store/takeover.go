package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// predecessorTimeout is how long a predecessor may withhold its maximum closed timestamp before the system group is asked
// to end its epoch. A dead node's epoch has ended by then, so this concerns only one that sends
// heartbeats but answers neither the new holder nor a relay.
const predecessorTimeout = 2500 * time.Millisecond

// livePredecessorTimeout applies instead while the predecessor is live, and so most likely just busy.
// Ending its epoch would add a takeover of all its other leases to the load.
const livePredecessorTimeout = 10 * time.Second

// leaseManager acquires, settles and transfers the leases of the ranges that this node leads.
type leaseManager struct {
	*environment
	replicas     *replicaIndex
	scheduler    *scheduler
	health       *health
	peers        *peerSet
	availability *availability
	outboxes     *outboxSet
	proposer     *proposer
	roles        *roleTracker
}

// settlement collects the floors of one lease's predecessors.
type settlement struct {
	leaseSequence        meta.LeaseSequence
	startedAt, requestAt hlc.Instant
	reports              []maxClosedReport
	// settledLease is in the log at settledIndex, which is zero until all floors are known.
	settledLease lease.Lease
	settledIndex meta.LogIndex
}

// getProposalLease returns the lease under which a leader's next entry applies. Requests follow the entry that settles
// a lease without waiting a round trip for it: their own entries and promises take effect only after it.
func (r *localReplica) getProposalLease() *lease.Lease {
	if settlement := r.leader.settlement; settlement != nil && settlement.settledIndex > r.state.AppliedIndex {
		return &settlement.settledLease
	}
	return &r.state.Lease
}

// getProposalLowerBound is the write maximum closed timestamp under getProposalLease.
func (r *localReplica) getProposalLowerBound() hlc.Timestamp {
	return max(r.state.GetWriteLowerBound(), r.getProposalLease().Start)
}

type maxClosedReport struct {
	holder    lease.Holder
	maxClosed hlc.Timestamp
}

// acquireLease runs on a leader that does not hold the lease. If the holder is eligible, it gets the
// leadership. Otherwise the leader takes the lease at once, without waiting for the holder's epoch to
// end: it may then close timestamps, which keeps follower reads going, and writes once it has settled.
func (ls *leaseManager) acquireLease(r *localReplica) {
	current := r.state.Lease
	if holder := ls.peers.findEligibleFollower(r, current.Holder.NodeID); holder != nil && ls.canResumeLease(r, ls.peers.GetPeer(holder.NodeID)) {
		// A holder that reaches no quorum ends this term before the deadline, and then loses its election.
		r.offeredLease = current.Sequence
		r.leader.handover = &handover{target: holder.Replica, deadline: ls.now.Add(handoverTimeout)}
		ls.continueHandover(r)
		return
	}
	if !ls.health.canLead() {
		ls.scheduler.wakeAfter(r, retransmitTimeout)
		return
	}
	ls.counts.TakeoverCount++
	ls.proposeLease(r, current.TakeOver(ls.health.getHolder(), ls.newMaxClosedFunc(r)), nil)
}

// canAcquireEarly reports whether a new leader proposes its lease behind the empty entry of its term, which saves a round trip.
// All earlier entries must be applied, so that the lease to replace is known, and its holder must be unable to resume it.
func (ls *leaseManager) canAcquireEarly(r *localReplica) bool {
	if r.state.AppliedTerm == r.leader.term || r.leader.controlIndex != 0 ||
		r.group.GetLastStagedID() != (replica.EntryID{Index: r.state.AppliedIndex + 1, Term: r.leader.term}) {
		return false
	}
	holder := r.state.Lease.Holder
	p := ls.peers.GetPeer(holder.NodeID)
	isHolderServing := holder == ls.health.getHolder() || p != nil && p.IsServing() && p.Stream.GetEpoch() == holder.Epoch
	return !isHolderServing && ls.health.canLead()
}

// canResumeLease reports whether holder could soon serve under the applied lease. One that has just returned from a pause
// first reads all the messages that it has missed, and nothing would be closed meanwhile.
func (ls *leaseManager) canResumeLease(r *localReplica, holder *peers.Peer) bool {
	current := r.state.Lease
	return !holder.Status.IsSuspect && holder.Stream.GetEpoch() == current.Holder.Epoch && r.offeredLease != current.Sequence && !holder.HasFailedRecently(ls.now)
}

func (ls *leaseManager) proposeLease(r *localReplica, next lease.Lease, done func(*meta.Error)) {
	ls.proposer.proposeCommand(r, &replica.Command{Kind: replica.CommandLease, Lease: next}, 0, proposal{done: done})
}

func (ls *leaseManager) newMaxClosedFunc(r *localReplica) lease.MaxClosedFunc {
	return func(former lease.Holder) (hlc.Timestamp, bool) { return ls.getMaxClosed(r, former) }
}

// getMaxClosed is a lease.MaxClosedFunc for the applied lease.
func (ls *leaseManager) getMaxClosed(r *localReplica, former lease.Holder) (hlc.Timestamp, bool) {
	if former == ls.health.getHolder() {
		return ls.clock.GetHighWater(), true
	}
	if settlement := r.leader.settlement; settlement != nil && settlement.leaseSequence == r.state.Lease.Sequence {
		for _, report := range settlement.reports {
			if report.holder == former {
				return report.maxClosed, true
			}
		}
	}
	record, _ := ls.deps.Cluster.GetNode(former.NodeID)
	return lease.GetEndedEpochMaxClosed(record, former.Epoch)
}

// settleLease replaces the lease with one that has no predecessors, once all their floors are known.
func (ls *leaseManager) settleLease(r *localReplica) {
	current := r.state.Lease
	if r.leader.settlement == nil || r.leader.settlement.leaseSequence != current.Sequence {
		r.leader.settlement = &settlement{leaseSequence: current.Sequence, startedAt: ls.now}
	}
	next, settlement := current.TakeOver(current.Holder, ls.newMaxClosedFunc(r)), r.leader.settlement
	if next.IsSettled() {
		ls.proposeLease(r, next, nil)
		settlement.settledLease, settlement.settledIndex = next, r.leader.controlIndex
		return
	}
	if ls.now >= settlement.requestAt {
		settlement.requestAt = ls.now.Add(retransmitTimeout)
		for _, predecessor := range next.Predecessors {
			timeout := predecessorTimeout
			if ls.peers.IsLive(predecessor.NodeID) {
				timeout = livePredecessorTimeout
			}
			ls.requestMaxClosed(r, predecessor)
			if p := ls.peers.GetPeer(predecessor.NodeID); p != nil && p.IsUnresponsive() {
				ls.deps.Cluster.ReportAwaitedEpoch(predecessor.NodeID, predecessor.Epoch)
			}
			if ls.now.Sub(settlement.startedAt) > timeout && ls.peers.HasLiveQuorum(r.state.Descriptor) {
				ls.deps.Cluster.RequestEpochEnd(predecessor.NodeID, predecessor.Epoch)
			}
		}
	}
	ls.scheduler.scheduleWake(r, settlement.requestAt)
}

func (ls *leaseManager) handleMaxClosed(r *localReplica, sender meta.Replica, e *envelope) {
	if r.leader == nil || r.leader.settlement == nil || r.leader.settlement.leaseSequence != e.leaseSequence {
		return
	}
	settlement, holder := r.leader.settlement, lease.Holder{NodeID: sender.NodeID, Epoch: e.epoch}
	if !slices.ContainsFunc(settlement.reports, func(report maxClosedReport) bool { return report.holder == holder }) {
		settlement.reports = append(settlement.reports, maxClosedReport{holder: holder, maxClosed: e.maxClosed})
		ls.scheduler.requestReconcile(r)
	}
}
