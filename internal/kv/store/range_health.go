package store

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
)

// maxWritableRangeCount bounds meta.HealthReport.WritableRanges for each voter set.
const maxWritableRangeCount = 64

// stalledProposalAge is the default timeout of a write. A range whose oldest proposal has waited longer counts as unavailable.
const stalledProposalAge = 5 * time.Second

// buildHealthReport costs O(peers) and one takeCensus.
func (dg *diagnostics) buildHealthReport() (report meta.HealthReport) {
	for _, p := range dg.peers.All {
		if p.SharedRanges.GetCount() > 0 && (!p.IsLive() || !dg.health.isVerified()) {
			report.SilentPeers = append(report.SilentPeers, p.ID)
		}
	}
	c := dg.takeCensus()
	report.Faults, report.WritableRanges = slices.Clone(c.faults), c.listWritableRanges()
	return report
}

// countWritableRange adds r if it shares an absent verifier and does not wait for it. It keeps the lowest IDs,
// so a range stays listed until its voters change, and the next one follows.
func (dg *diagnostics) countWritableRange(c *census, r *localReplica) {
	isShared := slices.ContainsFunc(dg.checks.absentVerifiers, func(nodeID meta.NodeID) bool { return hasNode(r.state.Descriptor, nodeID) })
	if !isShared || r.check != nil || dg.findFault(r).IsUnavailable() {
		return
	}
	voters := r.state.Descriptor.GetVoterSet()
	index, _ := slices.BinarySearch(c.writableRanges[voters], r.getRangeID())
	rangeIDs := slices.Insert(c.writableRanges[voters], index, r.getRangeID())
	c.writableRanges[voters] = rangeIDs[:min(len(rangeIDs), maxWritableRangeCount)]
}

// listWritableRanges returns those of the voter sets in which other ranges wait for a verifier, in ascending order.
func (c *census) listWritableRanges() (rangeIDs []meta.RangeID) {
	for _, faulty := range c.faults {
		if faulty.Fault.IsVerifierWait() {
			rangeIDs = append(rangeIDs, c.writableRanges[faulty.Voters]...)
		}
	}
	slices.Sort(rangeIDs)
	return slices.Compact(rangeIDs)
}

// findFault takes a range for under-replicated until each voter has confirmed the opposite.
// It does not take it for unavailable during an ordinary split or change of its leaseholder.
func (dg *diagnostics) findFault(r *localReplica) meta.RangeFault {
	if self, isMember := r.state.Descriptor.FindReplica(r.group.GetID()); !isMember || !self.IsVoter() || r.isRemoved() {
		return meta.FaultNone
	}
	isLagging := dg.health.measureLag(r.getClosed()) > healthyLag+dg.config.CloseInterval
	if r.leader != nil {
		return dg.findLeaderFault(r, isLagging)
	}
	announcer, _ := dg.peers.findAnnouncer(r)
	switch isUnserved := announcer == nil && isLagging; {
	case isUnserved && (r.isAwaitingVerifiers() || r.isBehindVerifier()):
		return meta.FaultAwaitedVerifier
	case isUnserved:
		return meta.FaultNoLeaseholder
	case r.check != nil:
		return meta.FaultUnconfirmedFollower
	}
	return meta.FaultNone
}

func (dg *diagnostics) findLeaderFault(r *localReplica, isLagging bool) meta.RangeFault {
	leader := r.leader
	canAppend := func(member meta.Replica) bool {
		follower := r.findFollower(member.ID)
		return follower == nil || dg.peers.IsReplicaLive(member.NodeID, r.getRangeID()) && follower.Applied >= max(r.group.Log.GetCompactedIndex(), 1)
	}
	// An expanded range has a voter to spare: the one in the absent region.
	isSpare := func(follower raftdriver.Follower) bool {
		return !dg.peers.IsLive(follower.NodeID) && r.state.Descriptor.ToleratesVoterLossAmong(canAppend)
	}
	isBehind := func(follower raftdriver.Follower) bool {
		return follower.IsVoter() && !isSpare(follower) && (!canAppend(follower.Replica) || follower.Applied < follower.WithheldIndex || !dg.peers.isCaughtUp(r, &follower))
	}
	isEstablished := isLagging || leader.handover == nil && dg.now.Sub(leader.startedAt) > healthyLag
	isWritable, isRedundant := dg.availability.hasUsableLease(r) && (!isLagging || !r.state.IsFrozen()), dg.availability.isRedundantEnough(r)
	switch {
	case isEstablished && !r.state.Descriptor.HasQuorum(canAppend):
		return meta.FaultMajorityBehind
	case isLagging && r.announced == nil:
		return meta.FaultNoLeaseholder // The followers report the same, and another fault would be added to theirs.
	case isEstablished && !isWritable:
		return meta.FaultUnusableLease
	case dg.isMajorityStalled(r):
		return meta.FaultMajorityBehind
	case !isRedundant && (r.waiting != nil || isEstablished && r.state.Descriptor.CountVoters() == 1):
		return meta.FaultTooFewVoters
	case !isRedundant || slices.ContainsFunc(leader.followers, isBehind):
		return meta.FaultVoterBehind
	}
	return meta.FaultNone
}

// isMajorityStalled reports whether a majority has yet to apply an entry that the leader r appended over stalledProposalAge ago.
// That is a proposal, or the empty entry with which its term began.
func (dg *diagnostics) isMajorityStalled(r *localReplica) bool {
	leader := r.leader
	if leader.proposals.GetLength() > 0 && dg.now.Sub(leader.proposals.GetAll()[0].proposedAt) > stalledProposalAge {
		return true
	}
	majorityApplied := leader.followers.GetMajorityApplied(r.state.Descriptor, r.state.AppliedIndex)
	return dg.now.Sub(leader.startedAt) > stalledProposalAge && r.group.Log.PrecedesTerm(majorityApplied, leader.term)
}
