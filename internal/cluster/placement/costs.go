package placement

import "slices"

// Replica moves descend one function: the sum over all nodes of replicaCount²/(2·evenReplicaCount),
// which is lowest when every node has its share. One more replica raises it by about the node's
// fullness, replicaCount/evenReplicaCount, so all costs here are fractions of a node's share.
// A move must lower the sum by more than it costs, so a sequence of moves cannot cycle.
const (
	// copyCost is charged for each snapshot.
	copyCost = 0.02
	// earlyPeerCost is charged to a node for each of its first minPeers. It is negative, so that ties go
	// to new copysets and a failure's load is spread, but a move's total never outweighs copyCost.
	earlyPeerCost = -0.002
	// peerCost is charged for a further peer.
	peerCost = 0.01
	// reservedPeerCost is charged for the last reservedPeers below a node's limit, which keeps
	// them for repairs and for joining nodes.
	reservedPeerCost = 0.1
	reservedPeers    = 2
	// excessPeerCost is charged for a peer beyond the limit, times the excess. Only a repair or a
	// nearly empty node outweighs it, and the node then retires another peer.
	excessPeerCost = 0.3
)

func (n *nodeState) getAdditionCost() float64 {
	return (float64(n.replicaCount) + 0.5) / n.evenReplicaCount
}

func (n *nodeState) getRemovalGain() float64 {
	return (float64(n.replicaCount) - 0.5) / n.evenReplicaCount
}

// Moves of standbys descend a second such sum, with the same shares. All moves must use it, or two kinds could undo each other.
func (n *nodeState) getStandbyCost() float64 {
	return (float64(n.nonVoterCount) + 0.5) / n.evenReplicaCount
}

func (n *nodeState) getStandbyRemovalGain() float64 {
	return (float64(n.nonVoterCount) - 0.5) / n.evenReplicaCount
}

// getPeerCost returns the cost of all the peers that the nodes gain by sharing a range.
func getPeerCost(nodes []*nodeState) float64 {
	cost := 0.0
	for _, node := range nodes {
		peerCount := len(node.peers)
		for _, peer := range nodes {
			if peer == node || node.findPeer(peer) >= 0 {
				continue
			}
			switch peerCount++; {
			case peerCount > node.peerLimit:
				cost += excessPeerCost * float64(peerCount-node.peerLimit)
			case peerCount > node.peerLimit-reservedPeers:
				cost += reservedPeerCost
			case peerCount > minPeers:
				cost += peerCost
			default:
				cost += earlyPeerCost
			}
		}
	}
	return cost
}

// getStandbyGain is getBalanceGain for the standbys.
func getStandbyGain(source, target []*nodeState) (gain float64, copyCount int) {
	for _, node := range source {
		if !slices.Contains(target, node) {
			gain += node.getStandbyRemovalGain()
		}
	}
	for _, node := range target {
		if !slices.Contains(source, node) {
			gain -= node.getStandbyCost()
			copyCount++
		}
	}
	return gain, copyCount
}

// getBalanceGain returns by how much moving one range between two valid copysets lowers the sum,
// and the number of snapshots that it takes.
func getBalanceGain(source, target []*nodeState) (gain float64, copyCount int) {
	for _, node := range source {
		if !slices.Contains(target, node) {
			gain += node.getRemovalGain()
		}
	}
	for _, node := range target {
		if !slices.Contains(source, node) {
			gain -= node.getAdditionCost()
			copyCount++
		}
	}
	return gain, copyCount
}
