package placement

import (
	"math"
	"slices"
)

// minPeers protects a node with few peers from losing one. Otherwise a joining node would lose
// its new copysets, which are the smallest, before it could fill them.
const minPeers = MaxPeers / 2

// markRetiringCopysets chooses, for each node with too many peers, the peer with which it shares
// the fewest ranges. That count only falls from then on, so successive calls agree.
func (p *planner) markRetiringCopysets() {
	for _, node := range p.members {
		if len(node.peers) <= node.peerLimit {
			continue
		}
		var smallest peerLink
		for _, link := range node.peers {
			if len(link.node.peers) > minPeers*node.replicasPerRegion && (smallest.node == nil || link.rangeCount < smallest.rangeCount) {
				smallest = link
			}
		}
		for _, set := range node.copysets {
			if slices.Contains(set.nodes, smallest.node) {
				set.isRetiring = true
			}
		}
		for _, group := range p.groups {
			if len(group.nonVoters) > 0 && group.hasReplicaOn(node) && group.hasReplicaOn(smallest.node) {
				group.isRetiring = true
			}
		}
	}
}

// emptyRetiringCopysets moves the ranges of retiring copysets to existing ones,
// whatever that does to the balance.
func (p *planner) emptyRetiringCopysets() {
	for _, group := range p.groups {
		// The voters can stay if other ranges of their copyset have other standbys.
		for set := group.copyset; group.isRetiring && !set.isRetiring && set.isStable() && !group.isAwayFromHome() && p.canSendReplica(group); {
			if !p.canAddStandbys(group, set.standbys) || !p.assignReplicas(group, set.nodes, group.replaceStandbys(set.standbys)) {
				break
			}
		}
	}
	for _, source := range p.copysets {
		for source.isRetiring && source.isStable() {
			best := p.findExistingMove(source, p.findLightestCopyset())
			if best.target == nil || !p.assignMove(best, math.Inf(-1)) {
				break
			}
		}
	}
}
