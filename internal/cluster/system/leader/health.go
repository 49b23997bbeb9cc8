package leader

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// assessHealth counts a node as a voter only while there is no sign that its disk is gone. Liveness alone outlasts a process by the TTL.
func (l *Leader) assessHealth(unreachableNodes []meta.NodeID) (health system.Health, liveNodes map[meta.NodeID]directory.NodeHealth) {
	health.ClockStep, health.TimeStepHolds = l.state.ClockStep, l.state.Collection.ListTimeStepHolds()
	health.Time = hlc.ReadTime(l.deps.Clock)
	health.RequiredZones, health.RegionHealth = l.listRequiredZones(), l.assessRegions()
	now, liveNodes, nodeCount := l.deps.Time.ReadMonotonic(), map[meta.NodeID]directory.NodeHealth{}, 0
	for _, node := range l.state.Nodes {
		if node.Membership != meta.MembershipRemoved {
			nodeCount++
		}
		hints := &l.getSession(node.ID).hints
		// A leader that commits nothing ends no epoch.
		isLive := node.Liveness.IsLive && !node.IsReplaced() && now.Sub(l.getSession(node.ID).renewedAt) <= l.config.LivenessTTL
		isConfirmed := isLive && hints.IsReceived && !slices.Contains(unreachableNodes, node.ID)
		if isLive {
			liveNodes[node.ID] = directory.NodeHealth{
				HealthReport: hints.Health, IsUnconfirmed: !isConfirmed, IsDiskLow: node.Report.Load.IsDiskLow,
				NeedsSecondCopies: l.GetRedundancy() != meta.RedundancyWaived,
				// A new leader can report meta.RedundancyPending until its first commit, which nodes with a higher level ignore.
				AwaitsSystemVoters: l.GetRedundancy() == meta.RedundancyPending && !l.replica.GetVoters().ToleratesVoterLoss(),
			}
		}
		if !isConfirmed && l.state.Counts.GetVoterCount(node.ID) > 0 {
			health.AbsentVoters = append(health.AbsentVoters, node.ID)
		}
		if node.IsVoter() && (!isConfirmed || !l.isCaughtUp(node.MemberID, now)) {
			health.LackingSystemVoters = append(health.LackingSystemVoters, node.ID)
		}
	}
	health.ReadOnlyRegions = l.state.SummarizeReadOnlyRegions(liveNodes)
	health.StandbyGaps = listStandbyGaps(l.state, liveNodes)
	health.HealthCounts = l.state.Counts.CountUnhealthy(min(placement.VoterCount, nodeCount), liveNodes)
	health.IsGroupUnderReplicated = len(health.LackingSystemVoters) > 0 || nodeCount >= placement.MinSystemVoterCount && !l.replica.GetVoters().ToleratesVoterLoss()
	// No replica reports a fault of a range that is unlisted, or that no node holds.
	lacksReplica := func(node *state.Node) bool {
		return node.Report.Load.ReplicaCount < l.state.Counts.GetVoterCount(node.ID)
	}
	if health.IsGroupUnderReplicated || !l.state.Counts.IsContiguous() || slices.ContainsFunc(l.state.Nodes, lacksReplica) {
		health.UnderReplicatedCount = max(health.UnderReplicatedCount, 1)
	}
	if health.HasDirectoryGap = !l.state.Counts.IsContiguous() && now.Sub(l.contiguousAt) > l.config.LivenessTTL; health.HasDirectoryGap {
		health.UnavailableCount = max(health.UnavailableCount, 1)
	}
	return health, liveNodes
}

// CheckStop passes done true if a range or the system group may need the node for a majority.
func (l *Leader) CheckStop(nodeID meta.NodeID, unreachableNodes []meta.NodeID, done func(isNeeded bool, err error)) {
	excludedNodes := slices.Clone(unreachableNodes)
	for _, node := range l.state.Nodes {
		if node.Membership == meta.MembershipDraining || node.Membership == meta.MembershipDecommissioning {
			excludedNodes = append(excludedNodes, node.ID)
		}
	}
	health, liveNodes := l.assessHealth(excludedNodes)
	hasQuorum := l.replica.GetVoters().HasQuorum(func(id state.MemberID) bool {
		return id.GetNodeID() != nodeID && !slices.Contains(health.LackingSystemVoters, id.GetNodeID())
	})
	done(!hasQuorum || l.state.Counts.IsNeededForMajority(nodeID, liveNodes), nil)
}

// CompleteSummary adds what only the leader knows. The ranges of unreachableNodes count as under-replicated.
func (l *Leader) CompleteSummary(summary *system.Summary, unreachableNodes []meta.NodeID) {
	summary.Health, _ = l.assessHealth(unreachableNodes)
	awaitedNodes := l.listAbsentVerifiers()
	for i, node := range summary.Nodes {
		summary.Nodes[i].Degradation = l.getSession(node.Record.ID).hints.Degradation
		if node.IsWrittenOff && node.Record.Membership != meta.MembershipRemoved {
			summary.Nodes[i].AwaitedNodes = awaitedNodes
		}
	}
}
