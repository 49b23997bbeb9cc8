package leader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// growth is what a leader tracks until the cluster has grown to three nodes.
type growth struct {
	// report has the version at which its level last changed.
	report protocol.RedundancyReport
	// waiverHolders lists the nodes that may still act on meta.RedundancyWaived, which they cannot after waiverExpiry.
	waiverHolders []meta.NodeID
	waiverExpiry  hlc.Instant
	// isAdmitting is true while a join is in flight.
	isAdmitting bool
}

// listCountedNodes returns the nodes that make up the cluster's size. A dead node counts, because it may return, unless it has been replaced.
func (l *Leader) listCountedNodes() []*state.Node {
	return slices.DeleteFunc(slices.Clone(l.state.Nodes), func(node *state.Node) bool {
		return node.Membership == meta.MembershipRemoved || node.IsReplaced() && !node.Liveness.IsLive
	})
}

// findRedundancy costs O(1) once the group has three voters.
func (l *Leader) findRedundancy() meta.Redundancy {
	// The other voters must know of the last membership change, or they would wait for the voters of the one before.
	isGroupRedundant := l.growth.report.Level >= meta.RedundancyOfSystemGroup ||
		l.replica.GetVoters().ToleratesVoterLoss() && l.replica.IsVoterChangeKnown()
	// The directory may lack a half of a split, which has its parent's voters of that time.
	areAllListed := l.growth.report.Level == meta.RedundancyComplete || l.state.Counts.IsContiguous()
	switch {
	case isGroupRedundant && areAllListed && l.state.Counts.GetRedundancyCounts().NonRedundantCount == 0:
		return meta.RedundancyComplete
	case isGroupRedundant:
		return meta.RedundancyOfSystemGroup
	case len(l.listCountedNodes()) < meta.MinRedundantVoterCount:
		return meta.RedundancyWaived
	}
	return meta.RedundancyPending
}

// getReportFor withholds meta.RedundancyComplete from a node that was promoted before it had its snapshots.
// Until it has them, the loss of another disk would interrupt those ranges.
func (l *Leader) getReportFor(nodeID meta.NodeID) protocol.RedundancyReport {
	report := l.growth.report
	if l.state.GetNode(nodeID).Report.Load.ReplicaCount < l.state.Counts.GetVoterCount(nodeID) {
		report.Level = min(report.Level, meta.RedundancyOfSystemGroup)
	}
	return report
}

// startGrowth assumes that an earlier leadership has left waivers, unless the group has outgrown its first voter.
func (l *Leader) startGrowth(now hlc.Instant) {
	if l.growth.report = (protocol.RedundancyReport{Level: l.findRedundancy(), Version: l.state.ViewVersion}); l.growth.report.Level == meta.RedundancyPending {
		l.revokeWaivers(now)
	}
}

// updateRedundancy tells the live nodes of a change at once, because their writes or a join wait for it.
func (l *Leader) updateRedundancy(now hlc.Instant) {
	previous, level := l.growth.report.Level, l.findRedundancy()
	if level == previous {
		return
	}
	if previous == meta.RedundancyWaived {
		l.revokeWaivers(now)
	}
	l.growth.report = protocol.RedundancyReport{Level: level, Version: l.state.ViewVersion}
	for _, node := range l.state.Nodes {
		if session := l.getSession(node.ID); node.Liveness.IsLive {
			l.sendReply(session.route, &protocol.Reply{Destination: node.ID}, session.sentVersion)
		}
	}
}

// revokeWaivers starts the wait for the live nodes. The waiver of a node ends with the validity of its last heartbeat.
func (l *Leader) revokeWaivers(now hlc.Instant) {
	l.growth.waiverHolders, l.growth.waiverExpiry = nil, now.Add(l.config.LivenessTTL)
	for _, node := range l.state.Nodes {
		if node.Liveness.IsLive {
			l.growth.waiverHolders = append(l.growth.waiverHolders, node.ID)
		}
	}
}

// recordReport takes the report that a node's heartbeat repeats.
func (g *growth) recordReport(nodeID meta.NodeID, report protocol.RedundancyReport) {
	if report.Version >= g.report.Version && report.Level != meta.RedundancyWaived {
		g.waiverHolders = slices.DeleteFunc(g.waiverHolders, func(holder meta.NodeID) bool { return holder == nodeID })
	}
}

// checkAdmission postpones the join of a third node while the second is still receiving its copy. From that join on, a range's
// writes wait for a second copy, which takes as long as the data is large. With that copy made, they wait for a few round trips.
func (l *Leader) checkAdmission(request system.JoinRequest) error {
	if l.growth.report.Level != meta.RedundancyWaived || l.state.FindStore(request.StoreID) != nil {
		return nil
	}
	if l.growth.isAdmitting {
		return meta.NewError(meta.CodeUnavailable, "another node is joining the cluster")
	}
	nodes := l.listCountedNodes()
	// The copy may itself wait for a dead node, and the decommission of that node for this join.
	cannotCopy := slices.ContainsFunc(l.state.Nodes, func(node *state.Node) bool {
		return node.Membership != meta.MembershipRemoved && (node.IsDead || node.Report.Load.IsDiskLow || node.Identity.Address == request.Address)
	})
	if rangeCount := l.state.Counts.GetRedundancyCounts().SoleVoterCount; len(nodes) == 2 && rangeCount > 0 && !cannotCopy {
		return meta.NewError(meta.CodeConditionFailed, "nodes %d and %d have yet to copy %d ranges, before which a third node would stop their writes; start either if it is down",
			nodes[0].ID, nodes[1].ID, rangeCount)
	}
	return nil
}

// admitNode calls done right after the join has applied, and not before every waiver has ended.
// So no write that begins after the start of a third node depends on one disk.
func (l *Leader) admitNode(request system.JoinRequest, done func(error)) {
	if err := l.checkAdmission(request); err != nil {
		done(err)
		return
	}
	var finishJoin func(err error)
	finishJoin = func(err error) {
		l.growth.isAdmitting = false
		if err == nil {
			now := l.deps.Time.ReadMonotonic()
			if l.updateRedundancy(now); len(l.growth.waiverHolders) > 0 && now < l.growth.waiverExpiry {
				// The command is idempotent. Its repetition runs this again after a tick, or fails with the leadership.
				l.proposals.enqueueCommand(state.RegionJoinCommand{Request: request}, finishJoin)
				return
			}
		}
		done(err)
	}
	l.growth.isAdmitting = true
	l.proposals.enqueueUrgently(state.RegionJoinCommand{Request: request}, finishJoin)
}

// Join passes done the result once request has applied, and no node waives redundancy any longer.
func (l *Leader) Join(request system.JoinRequest, done func(system.JoinResult, error)) {
	l.admitNode(request, func(err error) {
		if err != nil {
			done(system.JoinResult{}, err)
			return
		}
		done(l.state.BuildJoinResult(l.state.FindStore(request.StoreID).ID), nil)
	})
}

// GetRedundancy returns the level that the leader reports to the nodes that have all their replicas.
func (l *Leader) GetRedundancy() meta.Redundancy { return l.growth.report.Level }
