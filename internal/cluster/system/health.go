package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/clustertime"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
)

// Health says whether the cluster would survive the loss of one more disk.
type Health struct {
	// UnderReplicatedCount is at least 1 while IsGroupUnderReplicated, so that one number decides whether a disk may be replaced.
	directory.HealthCounts
	// IsGroupUnderReplicated is true if the system group has too few voters, or has LackingSystemVoters.
	IsGroupUnderReplicated bool
	// LackingSystemVoters lists the voters of the system group that are absent or behind.
	LackingSystemVoters []meta.NodeID
	// AbsentVoters lists the nodes that vote in a range, and are not live, are replaced or do not answer.
	AbsentVoters []meta.NodeID
	// RequiredZones names the zones whose loss would leave a range or the system group without a majority.
	RequiredZones []string
	RegionHealth
	// HasDirectoryGap is true if some keys have been in no listed range for longer than a split explains. UnavailableCount is then at least 1.
	HasDirectoryGap bool
	// ClockStep has the lead of most wall clocks over Time, which is the cluster time.
	Time      hlc.Timestamp
	ClockStep clustertime.StepState
	// TimeStepHolds lists the holds that steps of the cluster time have added.
	TimeStepHolds []collection.Hold
	// ReadOnlyRegions is in ascending order. Their replicas have no part in the other fields.
	ReadOnlyRegions []ReadOnlyRegion
	// StandbyGaps is in ascending order of region.
	StandbyGaps []StandbyGap

	liveNodes map[meta.NodeID]directory.NodeHealth
}

// CheckStop passes done true if a range or the system group may have no majority without the node and unreachableNodes,
// and without the draining and decommissioning nodes, which may stop at any time. It follows the calling convention of SetMembership.
func (m *Member) CheckStop(nodeID meta.NodeID, unreachableNodes []meta.NodeID, done func(isNeeded bool, err error)) {
	m.runOnLeader(func(err error) { done(false, err) }, func(l *leader) {
		excludedNodes := slices.Clone(unreachableNodes)
		for _, node := range l.state.nodes {
			if node.membership == meta.MembershipDraining || node.membership == meta.MembershipDecommissioning {
				excludedNodes = append(excludedNodes, node.id)
			}
		}
		health := l.assessHealth(excludedNodes)
		hasQuorum := l.voters.hasQuorum(func(id memberID) bool {
			return id.getNodeID() != nodeID && !slices.Contains(health.LackingSystemVoters, id.getNodeID())
		})
		done(!hasQuorum || l.state.counts.IsNeededForMajority(nodeID, health.liveNodes), nil)
	})
}

// assessHealth counts a node as a voter only while there is no sign that its disk is gone. Liveness alone outlasts a process by the TTL.
func (l *leader) assessHealth(unreachableNodes []meta.NodeID) (health Health) {
	health.ClockStep, health.TimeStepHolds = l.state.clockStep, l.state.collection.ListTimeStepHolds()
	health.Time = hlc.ReadTime(l.Clock)
	health.RequiredZones, health.RegionHealth = l.listRequiredZones(), l.assessRegions()
	now, liveNodes, nodeCount := l.Time.ReadMonotonic(), map[meta.NodeID]directory.NodeHealth{}, 0
	for _, node := range l.state.nodes {
		if node.membership != meta.MembershipRemoved {
			nodeCount++
		}
		hints := &l.getSession(node.id).hints
		// A leader that commits nothing ends no epoch.
		isLive := node.liveness.IsLive && !node.isReplaced() && now.Sub(l.getSession(node.id).renewedAt) <= l.config.LivenessTTL
		isConfirmed := isLive && hints.isReceived && !slices.Contains(unreachableNodes, node.id)
		if isLive {
			liveNodes[node.id] = directory.NodeHealth{
				HealthReport: hints.health, IsUnconfirmed: !isConfirmed, IsDiskLow: node.report.load.IsDiskLow,
				NeedsSecondCopies: l.growth.report.level != meta.RedundancyWaived,
				// A new leader can report meta.RedundancyPending until its first commit, which nodes with a higher level ignore.
				AwaitsSystemVoters: l.growth.report.level == meta.RedundancyPending && !l.voters.toleratesVoterLoss(),
			}
		}
		if !isConfirmed && l.state.counts.GetVoterCount(node.id) > 0 {
			health.AbsentVoters = append(health.AbsentVoters, node.id)
		}
		if node.isVoter() && (!isConfirmed || !l.isCaughtUp(node.memberID, now)) {
			health.LackingSystemVoters = append(health.LackingSystemVoters, node.id)
		}
	}
	health.liveNodes, health.ReadOnlyRegions = liveNodes, l.state.summarizeReadOnlyRegions(liveNodes)
	health.StandbyGaps = l.state.listStandbyGaps(liveNodes)
	health.HealthCounts = l.state.counts.CountUnhealthy(min(placement.VoterCount, nodeCount), liveNodes)
	health.IsGroupUnderReplicated = len(health.LackingSystemVoters) > 0 || nodeCount >= minVoterCount && !l.voters.toleratesVoterLoss()
	// No replica reports a fault of a range that is unlisted, or that no node holds.
	lacksReplica := func(node *nodeState) bool {
		return node.report.load.ReplicaCount < l.state.counts.GetVoterCount(node.id)
	}
	if health.IsGroupUnderReplicated || !l.state.counts.IsContiguous() || slices.ContainsFunc(l.state.nodes, lacksReplica) {
		health.UnderReplicatedCount = max(health.UnderReplicatedCount, 1)
	}
	if health.HasDirectoryGap = !l.state.counts.IsContiguous() && now.Sub(l.contiguousAt) > l.config.LivenessTTL; health.HasDirectoryGap {
		health.UnavailableCount = max(health.UnavailableCount, 1)
	}
	return health
}
