package placement

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxWaitingAssignments is how many assignments of one copyset may go to ranges that cannot finish them.
const maxWaitingAssignments = maxReplicaAssignmentsPerNode / MaxPeers

// countUsableNodes omits the live nodes on which more than a few replicas of the copyset wait for a witness that is down.
// The reports do not name those ranges, and their assignments would take the place of all others.
func countUsableNodes(key copyset, nodes []*nodeState) int {
	usableCount := countLiveNodes(nodes)
	for _, node := range nodes {
		if node.Record.IsLive && node.countWaitingReplicas(key) >= maxWaitingAssignments {
			usableCount--
		}
	}
	return usableCount
}

func (n *Node) countWaitingReplicas(key copyset) (waitingCount int) {
	if !slices.ContainsFunc(n.Load.AwaitedNodes, func(nodeID meta.NodeID) bool { return slices.Contains(key[:], nodeID) }) {
		return 0
	}
	for _, faulty := range n.Load.Health.Faults {
		isWait := faulty.Fault == meta.FaultAwaitedWitness || faulty.Fault == meta.FaultUnconfirmedFollower
		if isWait && slices.Equal(faulty.Voters.ListNodes(), key.listNodes()) {
			waitingCount += faulty.RangeCount
		}
	}
	return waitingCount
}
