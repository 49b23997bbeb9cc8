package record

import (
	"slices"

	"github.com/tidemark-db/tidemark/audit/history"
)

func (in *injection) chooseOneNode() []history.NodeIndex {
	return []history.NodeIndex{in.chooseNode(in.random)}
}

func (in *injection) chooseRegion() []history.NodeIndex {
	chosen := in.chooseNode(in.random)
	return in.listNodes(func(index history.NodeIndex) bool { return in.isSameRegion(index, chosen) })
}

func (in *injection) chooseTwoRegions() []history.NodeIndex {
	excluded := in.chooseRegion()
	return in.listNodes(func(index history.NodeIndex) bool { return !slices.Contains(excluded, index) })
}

func (in *injection) getStatus(index history.NodeIndex) response {
	_, reply := in.sendRequest(index, "/v1/status/node", nil)
	return reply
}

func (in *injection) chooseSystemLeader() []history.NodeIndex {
	return in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).System != nil })
}

func (in *injection) listSystemMembers() []history.NodeIndex {
	return in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).Status.Node.IsSystemMember })
}

func (in *injection) chooseSystemMajority() []history.NodeIndex {
	members := in.listSystemMembers()
	return members[len(members)/2:]
}

// chooseNeighbor returns a node that is not the system leader, and shares a region with another node that is in relays.
func (in *injection) chooseNeighbor(relays []history.NodeIndex) []history.NodeIndex {
	candidates := in.listNodes(func(index history.NodeIndex) bool {
		return in.getStatus(index).System == nil && slices.ContainsFunc(relays, func(relay history.NodeIndex) bool {
			return relay != index && in.isSameRegion(relay, index)
		})
	})
	in.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return candidates[:min(1, len(candidates))]
}

func (in *injection) chooseNeighborOfSystemLeader() []history.NodeIndex {
	return in.chooseNeighbor(in.chooseSystemLeader())
}

func (in *injection) chooseNeighborOfSystemFollower() []history.NodeIndex {
	leaders := in.chooseSystemLeader()
	return in.chooseNeighbor(slices.DeleteFunc(in.listSystemMembers(), func(member history.NodeIndex) bool {
		return slices.ContainsFunc(leaders, func(leader history.NodeIndex) bool { return in.isSameRegion(leader, member) })
	}))
}

// chooseLink returns two nodes of different regions.
func (in *injection) chooseLink() []history.NodeIndex {
	first := in.chooseNode(in.random)
	others := in.listNodes(func(index history.NodeIndex) bool { return !in.isSameRegion(index, first) })
	return []history.NodeIndex{first, chooseElement(in.random, others...)}
}

func (in *injection) isSameRegion(a, b history.NodeIndex) bool {
	return in.cluster.Nodes[a].Region == in.cluster.Nodes[b].Region
}

func (in *injection) chooseTwoNodes() []history.NodeIndex {
	order := in.random.Perm(len(in.cluster.Nodes))
	return []history.NodeIndex{history.NodeIndex(order[0]), history.NodeIndex(order[1])}
}
