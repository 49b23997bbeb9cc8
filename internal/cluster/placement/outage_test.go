package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func (c *testCluster) listRegionNodes(regionIndex int) (nodes []*Node) {
	for i := range c.nodes {
		if c.nodes[i].Record.Region == getRegionName(regionIndex) {
			nodes = append(nodes, &c.nodes[i])
		}
	}
	return nodes
}

func (c *testCluster) killRegion(regionIndex int) {
	for _, node := range c.listRegionNodes(regionIndex) {
		c.killNode(node.Record.ID)
	}
}

func restartNodes(isReturning bool, nodes ...*Node) {
	for _, node := range nodes {
		node.Record.IsLive, node.IsDead, node.IsReturning = true, false, isReturning
	}
}

// describeShape returns the number of nodeIDs in each region up to the last one that has any, such as "2+2+1".
func (c *testCluster) describeShape(nodeIDs []meta.NodeID) string {
	var counts []string
	for remainingCount := len(nodeIDs); remainingCount > 0; {
		count := countFunc(nodeIDs, func(nodeID meta.NodeID) bool { return c.getNode(nodeID).Record.Region == getRegionName(len(counts)) })
		counts, remainingCount = append(counts, fmt.Sprint(count)), remainingCount-count
	}
	return strings.Join(counts, "+")
}

// requireShapes runs the planner to its fixed point, and compares the sorted shapes of the ranges.
func (c *testCluster) requireShapes(expected ...string) {
	c.t.Helper()
	c.runUntilStable()
	shapes := map[string]bool{}
	for _, info := range c.ranges {
		shapes[c.describeShape(info.Descriptor.GetVoterSet().ListNodes())] = true
	}
	if actual := slices.Sorted(maps.Keys(shapes)); !slices.Equal(actual, expected) {
		c.t.Fatalf("the ranges have the shapes %q, expected %q", actual, expected)
	}
}

func (c *testCluster) requireSnapshotCount(expectedCount int) {
	c.t.Helper()
	if c.snapshotCount != expectedCount {
		c.t.Fatalf("%d snapshots, expected %d", c.snapshotCount, expectedCount)
	}
}

func (c *testCluster) listVoterSets() (sets []meta.VoterSet) {
	for _, info := range c.ranges {
		sets = append(sets, info.Descriptor.GetVoterSet())
	}
	return sets
}

func TestRangesExpandDuringAnOutageAndReturnToTheirNodes(t *testing.T) {
	c := newTestCluster(t, 90, 3, 3, 3)
	formerSets, absentNodes := c.listVoterSets(), c.listRegionNodes(2)
	c.killRegion(2)
	c.requireShapes("2+2+1")
	// Neither the first node that returns nor a short return moves anything.
	restartNodes(true, absentNodes[0])
	c.requireShapes("2+2+1")
	restartNodes(true, absentNodes...)
	c.requireShapes("2+2+1")
	c.killRegion(2)
	c.requireShapes("2+2+1")
	restartNodes(false, absentNodes...)
	c.requireShapes("1+1+1")
	c.requireSnapshotCount(2 * 90)
	if !slices.Equal(c.listVoterSets(), formerSets) {
		t.Error("the ranges have other voters than before the outage")
	}
}

func TestRangesKeepThreeVotersUnlessBothRegionsCanAddOne(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster){
		"one node in a region": func(c *testCluster) { c.getNode(4).Record.Membership = meta.MembershipDecommissioning },
		"no space in a region": func(c *testCluster) {
			c.getNode(3).Load.IsBelowPlacementReserve, c.getNode(4).Load.IsBelowPlacementReserve = true, true
		},
		"before cluster version 9": func(c *testCluster) { c.policy = NewReplicationPolicy(8, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 90, 2, 2, 2)
			prepare(c)
			c.runUntilStable()
			c.snapshotCount = 0
			c.killRegion(2)
			c.requireShapes("1+1+1")
			c.requireSnapshotCount(0)
		})
	}
}

func TestRegionWithoutSpaceKeepsItsDeadVoter(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2, 2)
	c.killNode(5)
	c.stopNode(6)
	c.requireShapes("1+1+1")
	node := c.getNode(6)
	node.Record.IsLive, node.Load.IsBelowPlacementReserve = true, true
	c.requireShapes("1+1+1", "2+2+1")
	c.requireReplicaCount(5, 45)
	node.Load.IsBelowPlacementReserve = false
	c.requireShapes("1+1+1")
	c.requireReplicaCount(5, 0)
}

func TestExpandedRangeReplacesAFurtherVoterOrShrinks(t *testing.T) {
	c := newTestCluster(t, 90, 3, 2, 2)
	c.killRegion(2)
	c.requireShapes("2+2+1")
	c.killNode(1)
	c.requireShapes("2+2+1")
	c.requireReplicaCount(1, 0)
	c.stopNode(4)
	c.requireShapes("2+2+1")
	c.killNode(4)
	c.requireShapes("1+1+1")
	c.requireReplicaCount(4, 0)
}

func TestInterruptedExpansionDoesNotStopAtFourVoters(t *testing.T) {
	for _, isRegionBack := range []bool{false, true} {
		c := newTestCluster(t, 1, 2, 2, 1)
		info := c.ranges[0]
		info.Descriptor = info.Descriptor.CloneNextVersion()
		added := 3 - info.Descriptor.GetVoterSet().ListNodes()[0]
		info.Descriptor.Replicas = append(info.Descriptor.Replicas, meta.Replica{NodeID: added})
		c.setRange(info)
		if c.killRegion(2); isRegionBack {
			restartNodes(true, c.getNode(5))
			c.requireShapes("1+1+1")
		} else {
			c.requireShapes("2+2+1")
		}
	}
}

func TestLowDiskIsRelievedDuringAnOutage(t *testing.T) {
	for regionSize, expectedShape := range map[int]string{1: "1+1+1", 2: "2+2+1"} {
		c := newTestCluster(t, 90, 3, regionSize, 1)
		c.killRegion(2)
		c.runUntilStable()
		c.getNode(1).Load.IsDiskLow = true
		c.requireShapes(expectedShape)
		c.requireReplicaCount(1, 0)
	}
}

func TestLeasesAndNonVotersMoveDuringAnOutage(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2, 2)
	c.killRegion(2)
	c.requireShapes("2+2+1")
	c.getNode(1).Record.Membership = meta.MembershipDraining
	added := c.addReadOnlyNodes("far", 1)
	c.requireShapes("2+2+1")
	c.requireReplicaCount(added[0], 90)
	if _, leaseCounts := countByNode(c.ranges); leaseCounts[1] > 0 {
		t.Errorf("the drained node has %d leases", leaseCounts[1])
	}
}

func TestAddedVotersAreInAnotherZone(t *testing.T) {
	c := newEmptyCluster(t, 4, 4, 4)
	for i := range c.nodes {
		c.nodes[i].Record.Zone = fmt.Sprint(i % 2)
	}
	c.addRanges(buildRanges(makeSplitKeys(90), newLayout(c.listRecords(), initialPeers).getCopyset))
	c.killRegion(2)
	c.requireShapes("2+2+1")
	for _, set := range c.listVoterSets() {
		if c.countLargestZone(set.ListNodes()) > 1 {
			t.Fatalf("two of the voters %v are in one zone", set.ListNodes())
		}
	}
}

func TestOnlyTheDecommissionOfAWholeRegionEndsTheRule(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2, 2)
	c.killRegion(2)
	c.getNode(5).Record.Membership = meta.MembershipDecommissioning
	c.requireShapes("2+2+1")
	if kept := ListIrreplaceableNodes(c.nodes); !slices.Equal(kept, []meta.NodeID{5, 6}) {
		t.Errorf("the irreplaceable nodes are %v, expected 5 and 6", kept)
	}
	c.getNode(6).Record.Membership = meta.MembershipDecommissioning
	c.runUntilStable()
	c.checkReplicas()
}

func TestNewRegionReplacesAnAbsentOne(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2, 2)
	c.killRegion(2)
	c.requireShapes("2+2+1")
	c.addNodes(0, 0, 0, 1)
	c.requireShapes("1+1+0+1")
}

// An earlier release has replaced the voters of the absent region.
func TestRangesInTwoRegionsSpreadWhenTheThirdReturns(t *testing.T) {
	c := newTestCluster(t, 90, 2, 2)
	c.addNodes(0, 0, 2)
	c.killRegion(2)
	c.requireShapes("1+2", "2+1")
	restartNodes(true, c.listRegionNodes(2)...)
	c.requireShapes("1+1+1")
}

func TestRangeIsNotColocatedOutOfItsAbsentRegion(t *testing.T) {
	c := newEmptyCluster(t, 2, 1, 1)
	c.addRanges(buildRanges(makeSplitKeys(2), func(rangeIndex int) []meta.NodeID { return [][]meta.NodeID{{1, 2, 3}, {1, 3, 4}}[rangeIndex] }))
	c.killRegion(2)
	c.index.SetColocations([]Colocation{{RangeID: 2, NeighborID: 1}})
	c.requireShapes("1+1+1", "2+1")
}

func TestOutageOfALargeClusterBoundsThePeers(t *testing.T) {
	testkit.SkipIfShort(t)
	c := newTestCluster(t, 25_000, 150, 150, 150)
	c.killRegion(2)
	c.requireShapes("2+2+1")
	replicaCounts, _ := countByNode(c.ranges)
	t.Logf("%d rounds; %d peers; imbalance %.2f", c.roundCount, c.getMaxPeerCount(), c.getImbalance(replicaCounts, true))
	if peerCount := c.getMaxPeerCount(); peerCount > 2*MaxPeers {
		t.Errorf("a node has %d peers, expected at most %d", peerCount, 2*MaxPeers)
	}
	restartNodes(false, c.listRegionNodes(2)...)
	c.requireShapes("1+1+1")
	c.requireSnapshotCount(2 * 25_000)
	c.checkBalance(0.1)
}

func TestNoAssignmentGivesARegionAMajority(t *testing.T) {
	testkit.SkipIfShort(t)
	expandedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newTestCluster(t, 1+random.IntN(40), 1+random.IntN(4), 1+random.IntN(4), 1+random.IntN(4))
		for range 12 {
			switch node := &c.nodes[random.IntN(len(c.nodes))]; random.IntN(7) {
			case 0:
				c.killRegion(random.IntN(3))
			case 1:
				restartNodes(random.IntN(2) == 0, c.listRegionNodes(random.IntN(3))...)
			case 2:
				c.killNode(node.Record.ID)
			case 3:
				node.Load.IsBelowPlacementReserve = !node.Load.IsBelowPlacementReserve
			case 4:
				node.Record.Membership = max(node.Record.Membership, meta.MembershipDraining)
			default:
				applyRandomEvent(c, random)
			}
			if len(ListVotingRegions(c.nodes)) < 3 {
				break // The last node of a dead region has been decommissioned.
			}
			for range random.IntN(6) {
				c.runRound()
				for _, assignment := range c.assignments {
					shape := c.describeShape(assignment.Replicas)
					if !slices.Contains([]string{"", "1+1+1", "2+2+1", "2+1+2", "1+2+2"}, shape) {
						t.Fatalf("seed %d: assignment %+v has the shape %s", seed, assignment, shape)
					}
					expandedCount += len(assignment.Replicas) / expandedVoterCount
				}
			}
		}
		c.runUntilStable()
	}
	if expandedCount == 0 {
		t.Error("no assignment had five voters")
	}
}

func TestSystemGroupKeepsOneVoterInAnAbsentRegion(t *testing.T) {
	for name, test := range map[string]struct {
		regionSizes []int
		current     []meta.NodeID
		expected    string
	}{
		"two voters are absent":     {[]int{3, 3, 3}, []meta.NodeID{1, 2, 4, 7, 8}, "2+2+1"},
		"one voter is absent":       {[]int{3, 3, 3}, []meta.NodeID{1, 2, 4, 5, 7}, "2+2+1"},
		"a region has one node":     {[]int{3, 1, 2}, []meta.NodeID{1, 2, 4, 5, 6}, "1+1+1"},
		"four nodes":                {[]int{2, 1, 1}, []meta.NodeID{1, 3, 4}, "1+1+1"},
		"a fourth region is usable": {[]int{2, 2, 2, 1}, []meta.NodeID{1, 3, 5, 6, 7}, "2+2+0+1"},
	} {
		c := newEmptyCluster(t, test.regionSizes...)
		c.killRegion(2)
		members := ChooseSystemMembers(c.nodes, test.current)
		restartNodes(true, c.listRegionNodes(2)...)
		if next := ChooseSystemMembers(c.nodes, members); c.describeShape(members) != test.expected || !slices.Equal(next, members) {
			t.Errorf("%s: the members are %v, and %v right after the return; expected the shape %s", name, members, next, test.expected)
		}
	}
}
