package placement

import "slices"

// transientPeers is how far a node may exceed its peer limit while ranges move,
// because the old and new replicas of a range are peers until its assignment finishes.
const transientPeers = 4

type peerLink struct {
	node       *nodeState
	rangeCount int
}

// addLinks changes the number of ranges that any two of nodes share by delta.
func addLinks(nodes []*nodeState, delta int) {
	for _, node := range nodes {
		for _, peer := range nodes {
			if peer != node && peer.isMember() {
				node.addSharedRanges(peer, delta)
			}
		}
	}
}

func (n *nodeState) addSharedRanges(peer *nodeState, delta int) {
	i := n.findPeer(peer)
	if i < 0 {
		i, n.peers = len(n.peers), append(n.peers, peerLink{node: peer})
	}
	if n.peers[i].rangeCount += delta; n.peers[i].rangeCount == 0 {
		n.peers = slices.Delete(n.peers, i, i+1)
	}
}

// findPeer returns the index of peer in n.peers, or -1.
func (n *nodeState) findPeer(peer *nodeState) int {
	return slices.IndexFunc(n.peers, func(link peerLink) bool { return link.node == peer })
}

// isWithinPeerLimits reports whether each of nodes is within its limit once they all share a range.
func isWithinPeerLimits(nodes []*nodeState) bool {
	return !slices.ContainsFunc(nodes, func(node *nodeState) bool {
		newCount := countFunc(nodes, func(peer *nodeState) bool { return peer != node && node.findPeer(peer) < 0 })
		return len(node.peers)+newCount > node.peerLimit
	})
}

// addContacts records that each of nodes shares a range with each of others.
func addContacts(nodes, others []*nodeState) {
	for _, node := range nodes {
		for _, other := range others {
			if node.isNewContact(other) {
				node.contacts = append(node.contacts, other)
				other.contacts = append(other.contacts, node)
			}
		}
	}
}

func (n *nodeState) isNewContact(other *nodeState) bool {
	return n != other && n.Record.IsLive && other.Record.IsLive && !slices.Contains(n.contacts, other)
}

func (n *nodeState) countSpareContacts() int {
	return max(0, max(MaxPeers, n.peerLimit, len(n.peers))+transientPeers*n.replicasPerRegion-len(n.contacts))
}

// hasSpareContacts reports whether the node can exchange a range with any copyset.
func (n *nodeState) hasSpareContacts() bool {
	return n.countSpareContacts() >= VoterCount*n.replicasPerRegion
}

// canAddContacts reports whether all nodes of source and target may share a range for a while.
func canAddContacts(source, target []*nodeState) bool {
	nodes := append(make([]*nodeState, 0, 2*VoterCount), source...)
	for _, node := range target {
		if !slices.Contains(source, node) {
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		spareCount := node.countSpareContacts()
		for _, other := range nodes {
			if node.isNewContact(other) {
				spareCount--
			}
		}
		if spareCount < 0 {
			return false
		}
	}
	return true
}
