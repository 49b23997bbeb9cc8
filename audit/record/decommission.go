package record

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// linkEndCount is the number of affected nodes that precede those to decommission.
const linkEndCount = 2

// chooseSystemLinkAndRemovals returns a system member, the system leader, and nodes to decommission.
// It prefers a member in the leader's region. No range uses that link, so replicas can move in every region.
func (in *injection) chooseSystemLinkAndRemovals() []history.NodeIndex {
	leaders := in.chooseSystemLeader()
	members := slices.DeleteFunc(in.listSystemMembers(), func(index history.NodeIndex) bool { return slices.Contains(leaders, index) })
	if len(leaders) == 0 || len(members) == 0 {
		return nil
	}
	leader, member := leaders[0], chooseElement(in.random, members...)
	if i := slices.IndexFunc(members, func(index history.NodeIndex) bool { return in.isSameRegion(index, leader) }); i >= 0 {
		member = members[i]
	}
	nodes := []history.NodeIndex{member, leader}
	for _, i := range in.random.Perm(len(in.cluster.Nodes)) {
		index := history.NodeIndex(i)
		isInRegion := func(other history.NodeIndex) bool { return in.isSameRegion(index, other) }
		// A replica that moved to an end of a link between regions could not reach a leaseholder at the other end.
		needsLink := !in.isSameRegion(member, leader) && slices.ContainsFunc(nodes[:linkEndCount], isInRegion)
		if !slices.Contains(nodes, index) && !needsLink && !slices.ContainsFunc(nodes[linkEndCount:], isInRegion) {
			nodes = append(nodes, index)
		}
	}
	return nodes
}

// decommissionNodes removes the affected nodes after the link's ends. The system member's directory then names replicas that no longer exist.
func (in *injection) decommissionNodes() error {
	member, leader := in.nodes[0], in.nodes[1]
	if err := in.narrowTo(in.nodes[linkEndCount:]...).removeNodes(leader); err != nil {
		return err
	}
	err := in.readWithNewClient(member)
	sleepFor(in.ctx, 2*time.Second)
	return err
}

// removeNodes decommissions the affected nodes through gateway, and erases their disks so that they restart as new nodes.
func (in *injection) removeNodes(gateway history.NodeIndex) error {
	if err := in.forEachNode(func(index history.NodeIndex, _ *node) error {
		reply, err := in.sendControl(index, "/v1/status/node", nil)
		if err == nil {
			_, err = in.sendControl(gateway, decommissionPath, jsonObject{"node_id": reply.Status.Node.ID})
		}
		return err
	}); err != nil {
		return err
	}
	return in.forEachNode(func(_ history.NodeIndex, n *node) error {
		if err := waitForExit(n.process, "decommission"); err != nil {
			return err
		}
		n.process = nil
		return os.RemoveAll(n.DataDirectory)
	})
}

// readWithNewClient reads every range through a Go client that has no cached location.
func (r *recorder) readWithNewClient(gateway history.NodeIndex) error {
	keys, listError := r.listRangeKeys(gateway)
	api, err := dialGoClient(r.cluster.Nodes[gateway].Address)
	if err != nil {
		return err
	}
	defer api.db.Close()
	return errors.Join(listError, forEachKey(keys, func(key string) error {
		for _, read := range []history.Read{{Mode: history.ModeStaleness, Staleness: followerStaleness}, {Mode: history.ModeStrong}} {
			read.Keys, read.Route = []string{key}, history.RouteNearest
			start := r.getNow()
			r.recordRead(read, api.getKeys(&read), selectGo(gateway), start)
		}
		return nil
	}))
}
