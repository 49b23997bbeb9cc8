package placement

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func (c *testCluster) addReadOnlyNodes(name meta.Region, nodeCount int) (nodeIDs []meta.NodeID) {
	for range nodeCount {
		c.addNodes(1)
		record := &c.nodes[len(c.nodes)-1].Record
		record.Region, record.IsReadOnly, nodeIDs = name, true, append(nodeIDs, record.ID)
	}
	return nodeIDs
}

// requireNonVoters runs the planner, and checks that each range has one non-voter in each list of nodes, and that those have even counts.
func (c *testCluster) requireNonVoters(regions ...[]meta.NodeID) {
	c.t.Helper()
	c.runUntilStable()
	c.checkReplicas()
	replicaCounts, _ := countByNode(c.ranges)
	for _, info := range c.ranges {
		nonVoters := info.Descriptor.ListNonVoters()
		lacksNonVoter := func(nodeIDs []meta.NodeID) bool {
			return !slices.ContainsFunc(nonVoters, func(nodeID meta.NodeID) bool { return slices.Contains(nodeIDs, nodeID) })
		}
		if len(nonVoters) != len(regions) || slices.ContainsFunc(regions, lacksNonVoter) {
			c.t.Fatalf("range %d has the non-voters %v, expected one in each of %v", info.Descriptor.RangeID, nonVoters, regions)
		}
	}
	for _, nodeIDs := range regions {
		for _, nodeID := range nodeIDs {
			if evenCount := float64(len(c.ranges)) / float64(len(nodeIDs)); isOutsideTolerance(replicaCounts[nodeID], evenCount) {
				c.t.Errorf("node %d has %d non-voters, expected about %.0f", nodeID, replicaCounts[nodeID], evenCount)
			}
		}
	}
}

func TestNonVotersFollowTheNodesOfTheirRegions(t *testing.T) {
	c := newTestCluster(t, 600, 3, 3, 3)
	first, second := c.addReadOnlyNodes("first", 2), c.addReadOnlyNodes("second", 1)
	if c.requireNonVoters(first, second); c.snapshotCount != 2*len(c.ranges) {
		t.Errorf("%d snapshots, expected two for each of %d ranges", c.snapshotCount, len(c.ranges))
	}
	first = append(first, c.addReadOnlyNodes("first", 2)...)
	c.requireNonVoters(first, second)

	c.killNode(1)
	c.killNode(first[0])
	c.killNode(second[0]) // Its region has no other node, so it keeps its replicas.
	c.requireNonVoters(first[1:], second)

	c.getNode(first[1]).Record.Membership = meta.MembershipDecommissioning
	c.getNode(second[0]).Record.Membership = meta.MembershipDecommissioning
	c.requireNonVoters(first[2:])

	for _, nodeID := range first {
		c.getNode(nodeID).Record.IsReadOnly = false
	}
	c.requireNonVoters()
}

func TestVotersLeaveARegionThatBecomesReadOnly(t *testing.T) {
	c := newTestCluster(t, 100, 3, 2)
	c.getNode(4).Record.IsReadOnly, c.getNode(5).Record.IsReadOnly = true, true
	c.requireNonVoters([]meta.NodeID{4, 5})
	if members := ChooseSystemMembers(c.nodes, []meta.NodeID{1, 2, 3, 4, 5}); !slices.Equal(members, []meta.NodeID{1, 2, 3}) {
		t.Errorf("the system voters are %v, expected [1 2 3]", members)
	}
}

func TestVotersMoveWhileNonVotersAreStalled(t *testing.T) {
	c := newTestCluster(t, 3000, 2, 2, 2)
	for i := range MaxReadOnlyRegions {
		c.addReadOnlyNodes(getRegionName(3+i), 2)
	}
	c.assignments = Plan(c.policy, c.index, c.nodes, nil)
	c.addNodes(1)
	for range 100 {
		c.assignments = Plan(c.policy, c.index, c.nodes, c.assignments)
		for _, assignment := range c.assignments {
			if len(assignment.NonVoters) == 0 {
				c.advanceAssignment(assignment)
			}
		}
	}
	if replicaCounts, _ := countByNode(c.ranges); isOutsideTolerance(replicaCounts[meta.NodeID(len(c.nodes))], 1000) {
		t.Errorf("the replica counts are %v, expected about 1000 on the last node", replicaCounts)
	}
}

func TestNonVotersHaveFewPeers(t *testing.T) {
	c := newTestCluster(t, 3000, 30, 30, 30)
	c.requireNonVoters(c.addReadOnlyNodes("far", 30))
	if peerCount := c.getMaxPeerCount(); peerCount > MaxPeers+transientPeers {
		t.Errorf("a node has %d peers, expected at most %d", peerCount, MaxPeers+transientPeers)
	}
}

func TestCheckReadOnlyRegion(t *testing.T) {
	for _, test := range []struct {
		regionSizes []int
		isAllowed   bool
	}{{[]int{0, 3}, true}, {[]int{1, 3}, true}, {[]int{1, 1, 1, 1}, true}, {[]int{1, 2}, false}, {[]int{2, 2, 2}, false}} {
		if err := CheckReadOnlyRegion(newEmptyCluster(t, test.regionSizes...).nodes, getRegionName(0)); (err == nil) != test.isAllowed {
			t.Errorf("region sizes %v: error %v, expected success: %t", test.regionSizes, err, test.isAllowed)
		}
	}
}

// A merge needs every replica, so a pair with a dead non-voter stays requested until that one is replaced.
func TestColocationDelaysNoRepairOfNonVoters(t *testing.T) {
	c := newTestCluster(t, 20, 1, 1, 1)
	c.index.SetColocations([]Colocation{{RangeID: 2, NeighborID: 1}})
	first := c.addReadOnlyNodes("far", 1)
	c.requireNonVoters(first)

	c.killNode(first[0])
	second := c.addReadOnlyNodes("far", 1)
	c.requireNonVoters(second)

	c.getNode(second[0]).Record.Membership = meta.MembershipDecommissioning
	c.requireNonVoters()
}
