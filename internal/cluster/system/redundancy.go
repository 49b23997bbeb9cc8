package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

// redundancyReport is the leader's finding at a view version. The zero value is no report.
type redundancyReport struct {
	level   meta.Redundancy
	version ViewVersion
}

// growth is what a leader tracks until the cluster has grown to three nodes.
type growth struct {
	// report has the version at which its level last changed.
	report redundancyReport
	// waiverHolders lists the nodes that may still act on meta.RedundancyWaived, which they cannot after waiverExpiry.
	waiverHolders []meta.NodeID
	waiverExpiry  hlc.Instant
	// isAdmitting is true while a join is in flight.
	isAdmitting bool
}

// listCountedNodes returns the nodes that make up the cluster's size. A dead node counts, because it may return, unless it has been replaced.
func (s *state) listCountedNodes() []*nodeState {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *nodeState) bool {
		return node.membership == meta.MembershipRemoved || node.isReplaced() && !node.liveness.IsLive
	})
}

// findRedundancy costs O(1) once the group has three voters.
func (l *leader) findRedundancy() meta.Redundancy {
	// The other voters must know of the last membership change, or they would wait for the voters of the one before.
	isGroupRedundant := l.growth.report.level >= meta.RedundancyOfSystemGroup ||
		l.voters.toleratesVoterLoss() && l.state.appliedIndex > l.lastIndexAtChange
	// The directory may lack a half of a split, which has its parent's voters of that time.
	areAllListed := l.growth.report.level == meta.RedundancyComplete || l.state.counts.IsContiguous()
	switch {
	case isGroupRedundant && areAllListed && l.state.counts.GetRedundancyCounts().NonRedundantCount == 0:
		return meta.RedundancyComplete
	case isGroupRedundant:
		return meta.RedundancyOfSystemGroup
	case len(l.state.listCountedNodes()) < meta.MinRedundantVoterCount:
		return meta.RedundancyWaived
	}
	return meta.RedundancyPending
}

// getReportFor withholds meta.RedundancyComplete from a node that was promoted before it had its snapshots.
// Until it has them, the loss of another disk would interrupt those ranges.
func (l *leader) getReportFor(nodeID meta.NodeID) redundancyReport {
	report := l.growth.report
	if l.state.getNode(nodeID).report.load.ReplicaCount < l.state.counts.GetVoterCount(nodeID) {
		report.level = min(report.level, meta.RedundancyOfSystemGroup)
	}
	return report
}

// startGrowth assumes that an earlier leadership has left waivers, unless the group has outgrown its first voter.
func (l *leader) startGrowth(now hlc.Instant) {
	if l.growth.report = (redundancyReport{l.findRedundancy(), l.state.viewVersion}); l.growth.report.level == meta.RedundancyPending {
		l.revokeWaivers(now)
	}
}

// updateRedundancy tells the live nodes of a change at once, because their writes or a join wait for it.
func (l *leader) updateRedundancy(now hlc.Instant) {
	previous, level := l.growth.report.level, l.findRedundancy()
	if level == previous {
		return
	}
	if previous == meta.RedundancyWaived {
		l.revokeWaivers(now)
	}
	l.growth.report = redundancyReport{level, l.state.viewVersion}
	for _, node := range l.state.nodes {
		if session := l.getSession(node.id); node.liveness.IsLive {
			l.sendReply(session.route, &reply{destination: node.id}, session.sentVersion)
		}
	}
}

// revokeWaivers starts the wait for the live nodes. The waiver of a node ends with the validity of its last heartbeat.
func (l *leader) revokeWaivers(now hlc.Instant) {
	l.growth.waiverHolders, l.growth.waiverExpiry = nil, now.Add(l.config.LivenessTTL)
	for _, node := range l.state.nodes {
		if node.liveness.IsLive {
			l.growth.waiverHolders = append(l.growth.waiverHolders, node.id)
		}
	}
}

// recordReport takes the report that a node's heartbeat repeats.
func (g *growth) recordReport(nodeID meta.NodeID, report redundancyReport) {
	if report.version >= g.report.version && report.level != meta.RedundancyWaived {
		g.waiverHolders = slices.DeleteFunc(g.waiverHolders, func(holder meta.NodeID) bool { return holder == nodeID })
	}
}

// checkAdmission postpones the join of a third node while the second is still receiving its copy. From that join on, a range's
// writes wait for a second copy, which takes as long as the data is large. With that copy made, they wait for a few round trips.
func (l *leader) checkAdmission(request JoinRequest) error {
	if l.growth.report.level != meta.RedundancyWaived || l.state.findStore(request.StoreID) != nil {
		return nil
	}
	if l.growth.isAdmitting {
		return meta.NewError(meta.CodeUnavailable, "another node is joining the cluster")
	}
	nodes := l.state.listCountedNodes()
	// The copy may itself wait for a dead node, and the decommission of that node for this join.
	cannotCopy := slices.ContainsFunc(l.state.nodes, func(node *nodeState) bool {
		return node.membership != meta.MembershipRemoved && (node.isDead || node.report.load.IsDiskLow || node.identity.Address == request.Address)
	})
	if rangeCount := l.state.counts.GetRedundancyCounts().SoleVoterCount; len(nodes) == 2 && rangeCount > 0 && !cannotCopy {
		return meta.NewError(meta.CodeConditionFailed, "nodes %d and %d have yet to copy %d ranges, before which a third node would stop their writes; start either if it is down",
			nodes[0].id, nodes[1].id, rangeCount)
	}
	return nil
}

// admitNode calls done right after the join has applied, and not before every waiver has ended.
// So no write that begins after the start of a third node depends on one disk.
func (l *leader) admitNode(request JoinRequest, done func(error)) {
	if err := l.checkAdmission(request); err != nil {
		done(err)
		return
	}
	var finishJoin func(err error)
	finishJoin = func(err error) {
		l.growth.isAdmitting = false
		if err == nil {
			now := l.Time.ReadMonotonic()
			if l.updateRedundancy(now); len(l.growth.waiverHolders) > 0 && now < l.growth.waiverExpiry {
				// The command is idempotent. Its repetition runs this again after a tick, or fails with the leadership.
				l.proposals.enqueueCommand(regionJoinCommand{request}, finishJoin)
				return
			}
		}
		done(err)
	}
	l.growth.isAdmitting = true
	l.proposals.enqueueUrgently(regionJoinCommand{request}, finishJoin)
}

// GetRedundancy implements store.Cluster. It is safe for concurrent use.
func (a *Agent) GetRedundancy() meta.Redundancy { return meta.Redundancy(a.redundancyLevel.Load()) }

// CompleteCopyset implements store.Cluster. While writes wait for the system group, it returns no copyset with a node that is not live:
// if another node joins in its place, such a range would take writes and stop at the loss of one disk.
func (a *Agent) CompleteCopyset(descriptor *meta.Descriptor) []meta.NodeID {
	copyset := placement.CompleteCopyset(a.GetView().Nodes, descriptor)
	for _, nodeID := range copyset {
		if record, _ := a.GetNode(nodeID); !record.IsLive && a.redundancy.level == meta.RedundancyPending {
			return nil
		}
	}
	return copyset
}

// updateRedundancy ignores a report that a later one has overtaken. It confirms the end of a waiver with a heartbeat at once.
func (a *Agent) updateRedundancy(report redundancyReport) {
	if report.version == 0 || report.version < a.redundancy.version && report.level < meta.RedundancyOfSystemGroup {
		return
	}
	if a.redundancy.level >= meta.RedundancyOfSystemGroup {
		report.level = max(report.level, a.redundancy.level)
	} else if a.redundancy.level == meta.RedundancyWaived && report.level != meta.RedundancyWaived {
		a.nextHeartbeat = 0
	}
	a.redundancy = report
	a.redundancyLevel.Store(uint32(report.level))
}
