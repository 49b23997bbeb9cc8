package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (c *testCluster) requireReplicaCount(nodeID meta.NodeID, expectedCount int) {
	c.t.Helper()
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[nodeID] != expectedCount {
		c.t.Fatalf("the nodes have %v replicas, expected %d on node %d", replicaCounts, expectedCount, nodeID)
	}
}

func TestDrainedNodeTakesOnlyTheRepairsThatNeedIt(t *testing.T) {
	for regionSize, expectedCount := range map[int]int{2: 90, 3: 30} {
		c := newTestCluster(t, 90, regionSize, regionSize, regionSize)
		c.getNode(2).Record.Membership = meta.MembershipDraining
		c.killNode(1)
		c.runUntilStable()
		c.checkReplicas()
		c.requireReplicaCount(2, expectedCount)
	}
}

func TestRepairInTwoRegionsLeavesOneOnlyWhileItLacksSpace(t *testing.T) {
	c := newTestCluster(t, 90, 2, 4)
	c.killNode(1)
	c.stopNode(2)
	c.runUntilStable()
	c.requireReplicaCount(1, 45)

	node := c.getNode(2)
	node.Record.IsLive, node.Load.IsBelowPlacementReserve = true, true
	c.runUntilStable()
	c.requireReplicaCount(1, 0)
	c.requireReplicaCount(2, 45)

	node.Load.IsBelowPlacementReserve = false
	c.runUntilStable()
	c.checkReplicas()
}

func TestDecommissionOfALiveNodeWaitsForSpaceInItsRegion(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2, 2)
	c.getNode(1).Record.Membership, c.getNode(2).Load.IsBelowPlacementReserve = meta.MembershipDecommissioning, true
	c.runUntilStable()
	c.requireReplicaCount(1, 45)
}

func TestThirdNodeGetsItsReplicasOnADiskBelowReserve(t *testing.T) {
	c := newTestCluster(t, 90, 1, 1)
	c.addNodes(0, 0, 1)
	c.getNode(3).Load.IsBelowPlacementReserve = true
	c.runUntilStable()
	c.requireReplicaCount(3, 90)
}

// runWithDiskLimits makes a disk scarce and low at the given numbers of replicas. A removed replica frees no space.
func (c *testCluster) runWithDiskLimits(roundCount, belowReserveCount, lowCount int) {
	c.t.Helper()
	for range roundCount {
		replicaCounts, _ := countByNode(c.ranges)
		for i := range c.nodes {
			load, count := &c.nodes[i].Load, replicaCounts[c.nodes[i].Record.ID]
			load.IsBelowPlacementReserve, load.IsDiskLow = load.IsBelowPlacementReserve || count >= belowReserveCount, load.IsDiskLow || count >= lowCount
		}
		c.runRound()
	}
}

// findRangeWithoutSpace returns an error if a range has no majority with space.
func (c *testCluster) findRangeWithoutSpace() error {
	for _, info := range c.ranges {
		voters := c.listLiveVoters(info.Descriptor)
		if len(slices.DeleteFunc(slices.Clone(voters), func(nodeID meta.NodeID) bool { return c.getNode(nodeID).Load.IsDiskLow })) < 2 {
			return fmt.Errorf("most of the voters %v of range %d have a low disk", voters, info.Descriptor.RangeID)
		}
	}
	return nil
}

// The added disks have space for 2.4 of the 3 replicas of each range.
func TestReliefGivesEveryRangeAMajorityWithSpaceFirst(t *testing.T) {
	testkit.SkipIfShort(t)
	for _, roundsPerJoin := range []int{0, 2, 200} {
		c := newTestCluster(t, 3000, 1, 1, 1)
		for nodeID := range meta.NodeID(3) {
			c.runWithDiskLimits(roundsPerJoin, 2400, 3000)
			c.addNodeInRegionOf(nodeID + 1)
		}
		c.runWithDiskLimits(300, 2400, 3000)
		if err := c.findRangeWithoutSpace(); err != nil {
			t.Errorf("with %d rounds between the joins: %v", roundsPerJoin, err)
		}
	}
}

func TestFourthRegionStoresReplicasOnlyInPlaceOfAnother(t *testing.T) {
	for _, sizes := range [][2]int{{1, 1}, {3, 1}, {3, 3}, {2, 5}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			c := newTestCluster(t, 90, sizes[0], sizes[0], sizes[0])
			c.addNodes(0, 0, 0, sizes[1])
			firstRegion := c.nodes[:sizes[0]]
			requireCountInFourth := func(expectedCount int) {
				t.Helper()
				c.runUntilStable()
				c.checkReplicas()
				replicaCounts, _ := countByNode(c.ranges)
				count := 0
				for _, node := range c.nodes[3*sizes[0]:] {
					count += replicaCounts[node.Record.ID]
				}
				if count != expectedCount {
					t.Fatalf("the fourth region has %d replicas, expected %d", count, expectedCount)
				}
			}
			requireCountInFourth(0)
			for i := range firstRegion {
				firstRegion[i].Record.IsLive, firstRegion[i].IsDead = false, true
			}
			requireCountInFourth(90)
			for i := range firstRegion {
				firstRegion[i].Record.IsLive, firstRegion[i].IsDead = true, false
			}
			requireCountInFourth(0)
			c.setLeasePreferences([]LeasePreference{{Prefix: []byte("key/00000001"), Region: getRegionName(3)}})
			requireCountInFourth(11) // Ten ranges start with the prefix, and the one before them contains it.
			c.setLeasePreferences(nil)
			requireCountInFourth(0)
		})
	}
}

func TestNodeWithoutARegionDisplacesNoRegionOfANewCluster(t *testing.T) {
	c := newEmptyCluster(t, 1, 2, 2, 2)
	c.getNode(1).Record.Region = meta.DefaultRegion
	c.addRanges(buildRanges(makeSplitKeys(90), newLayout(c.listRecords(), initialPeers).getCopyset))
	c.requireReplicaCount(1, 0)
	c.runUntilStable()
	c.requireReplicaCount(1, 0)
}

func TestRegionKeepsItsReplicasWhenItsNodesAreReplaced(t *testing.T) {
	c := newTestCluster(t, 90, 1, 1, 1)
	c.addNodes(0, 0, 0, 1)
	c.addNodeInRegionOf(1)
	c.killNode(1)
	c.runUntilStable()
	c.getNode(1).Record.Membership = meta.MembershipRemoved
	c.runUntilStable()
	c.requireReplicaCount(5, 90)
}

func TestLastingFaultsReachAFixedPoint(t *testing.T) {
	testkit.SkipIfShort(t)
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			regionSizes := make([]int, 1+random.IntN(4))
			for i := range regionSizes {
				regionSizes[i] = 1 + random.IntN(5)
			}
			c := newTestCluster(t, 1+random.IntN(60), regionSizes...)
			for range 5 {
				switch node := &c.nodes[random.IntN(len(c.nodes))]; random.IntN(5) {
				case 0:
					c.killNode(node.Record.ID)
				case 1:
					node.Record.Membership = meta.MembershipDraining
				case 2:
					node.Load.IsBelowPlacementReserve = true
				default:
					applyRandomEvent(c, random)
				}
				for range random.IntN(4) {
					c.runRound()
				}
			}
			c.runUntilStable()
		})
	}
}

func TestRepairKeepsItsSendersWhenAssignmentsFinishOneByOne(t *testing.T) {
	c := newTestCluster(t, 3000, 1, 5, 5)
	c.killNode(1)
	c.addNodes(1, 0, 0)
	listSenders := func() map[meta.NodeID]int {
		counts := map[meta.NodeID]int{}
		for _, assignment := range c.assignments {
			counts[c.ranges[assignment.RangeID-1].Leaseholder]++
		}
		return counts
	}
	for range 2 * minReplicaAssignmentsPerNode {
		unfinished := c.assignments[min(1, len(c.assignments)):]
		c.assignments = slices.DeleteFunc(Plan(c.policy, c.index, c.nodes, unfinished), func(assignment meta.Assignment) bool { return len(assignment.Replicas) == 0 })
	}
	if counts := listSenders(); len(counts) != 10 {
		t.Errorf("the assignments by leaseholder are %v, expected some for each of 10", counts)
	}
}
