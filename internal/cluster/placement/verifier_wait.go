package placement

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxWaitingAssignments is how many assignments of one copyset may go to ranges that cannot finish them.
const maxWaitingAssignments = minReplicaAssignmentsPerNode / MaxPeers

// countUsableNodes omits the live nodes on which more than a few replicas of the copyset wait for a verifier that is down.
// The assignments of those ranges would take the place of all others.
func countUsableNodes(key meta.VoterSet, nodes []*nodeState) int {
	usableCount := countLiveNodes(nodes)
	for _, node := range nodes {
		if node.Record.IsLive && node.countWaitingReplicas(key) >= maxWaitingAssignments {
			usableCount--
		}
	}
	return usableCount
}

func (n *Node) countWaitingReplicas(key meta.VoterSet) (waitingCount int) {
	if !slices.ContainsFunc(n.Load.AwaitedNodes, func(nodeID meta.NodeID) bool { return slices.Contains(key.ListNodes(), nodeID) }) {
		return 0
	}
	for _, faulty := range n.Load.Health.Faults {
		if faulty.Fault.IsVerifierWait() && slices.Equal(faulty.Voters.ListNodes(), key.ListNodes()) {
			waitingCount += faulty.RangeCount
		}
	}
	return waitingCount
}

// selectAssignableRanges returns group without the ranges that may wait for a verifier. The result can be empty.
func (p *planner) selectAssignableRanges(group *rangeGroup) *rangeGroup {
	set := p.getCopyset(group.key.voters)
	if !set.hasWaitingRanges {
		return group
	}
	var rangeIDs []meta.RangeID
	for _, node := range set.nodes {
		for _, rangeID := range node.Load.Health.WritableRanges {
			if node.Record.IsLive && p.index.entries.GetValue(rangeID).group == group {
				rangeIDs = append(rangeIDs, rangeID)
			}
		}
	}
	slices.Sort(rangeIDs)
	return &rangeGroup{key: group.key, ranges: slices.Compact(rangeIDs)}
}

// canCommit reports whether a range of the group has a quorum, as far as the reports show.
func (g *groupState) canCommit(rangeID meta.RangeID) bool {
	return g.copyset.hasQuorum && (!g.copyset.hasWaitingRanges || slices.Contains(g.ranges, rangeID))
}
