package record

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/audit/history"
)

// systemVoterCount is the size of the system group in a cluster of five or more nodes.
const systemVoterCount = 5

// waitForSelection repeats chooseNodes until it returns a node. A selection that depends on the cluster's state
// is empty while that state is missing, such as during an election.
func waitForSelection(ctx context.Context, chooseNodes func() []history.NodeIndex) (nodes []history.NodeIndex, err error) {
	err = waitUntil(ctx, func() error {
		if nodes = chooseNodes(); len(nodes) == 0 {
			return errors.New("no node matches the fault's selection")
		}
		return nil
	})
	return nodes, err
}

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

// chooseSystemLeader returns no node unless exactly one reports that it leads.
func (in *injection) chooseSystemLeader() []history.NodeIndex {
	leaders := in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).System != nil })
	if len(leaders) != 1 {
		return nil
	}
	return leaders
}

func (in *injection) listSystemMembers() []history.NodeIndex {
	return in.listNodes(func(index history.NodeIndex) bool { return in.getStatus(index).Status.Node.IsSystemMember })
}

func (in *injection) chooseSystemMajority() []history.NodeIndex {
	members := in.listSystemMembers()
	if len(members) != systemVoterCount { // Otherwise a member has not answered, or is a learner.
		return nil
	}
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
	if len(leaders) == 0 {
		return nil
	}
	isInLeaderRegion := func(member history.NodeIndex) bool { return in.isSameRegion(leaders[0], member) }
	return in.chooseNeighbor(slices.DeleteFunc(in.listSystemMembers(), isInLeaderRegion))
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

// chooseRandomNodes returns at least two nodes, in random order.
func (in *injection) chooseRandomNodes() []history.NodeIndex {
	nodes := in.listAllNodes()
	in.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:2+in.random.IntN(len(nodes)-1)]
}

func (in *injection) chooseLeaseholder() []history.NodeIndex {
	link := in.chooseTransferLink()
	return link[min(1, len(link)):]
}

// chooseReplicas returns the nodes with the replicas of the most popular key, in random order.
func (in *injection) chooseReplicas() (nodes []history.NodeIndex) {
	_, reply := in.sendRequest(in.chooseNode(in.random), "/v1/ranges?key="+in.keys[heldKeyIndex+1], nil)
	for _, info := range reply.Ranges {
		for _, id := range info.Replicas {
			nodes = append(nodes, in.findCurrentNode(id))
		}
	}
	if len(nodes) != replicaCount || slices.Contains(nodes, -1) {
		return nil
	}
	in.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
