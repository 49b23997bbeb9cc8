package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestGrowAndShrink(t *testing.T) {
	for _, test := range []struct {
		rangeCount      int
		initial, joined []int
	}{
		{100, []int{3, 3, 3}, []int{3, 3, 3}},
		{5000, []int{3, 3, 3}, []int{3, 3, 3}},
		{5000, []int{10, 10, 10}, []int{10, 10, 10}},
		{5000, []int{10, 10, 10}, []int{1}},
		{5000, []int{10, 10, 10}, []int{10}},
		{5000, []int{30}, []int{15}},
		{5000, []int{5, 5, 5}, []int{0, 0, 0, 5, 5}},
		{10_000, []int{50, 50, 50}, []int{1, 1, 1}},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newTestCluster(t, test.rangeCount, test.initial...)
			initialCount := len(c.nodes)
			c.addNodes(test.joined...)
			c.runUntilStable()
			if c.peakPeerCount > MaxPeers+transientPeers {
				t.Errorf("a node had %d peers during the assignments, expected at most %d", c.peakPeerCount, MaxPeers+transientPeers)
			}
			c.checkBalance(0.1)
			for i := initialCount; i < len(c.nodes); i++ {
				c.nodes[i].Record.Membership = meta.MembershipDecommissioning
			}
			c.runUntilStable()
			c.checkBalance(0.1)
		})
	}
}

func TestOneNodeGainsReplicasAndRegions(t *testing.T) {
	c := newTestCluster(t, 600, 1)
	for _, joined := range [][]int{{1}, {1}, {1}, {0, 1}, {0, 1}, {0, 0, 1}, {0, 2, 3}} {
		c.addNodes(joined...)
		c.runUntilStable()
		c.checkBalance(0.1)
	}
}

func TestRepeatedReplacementKeepsThePeerBound(t *testing.T) {
	testkit.SkipIfShort(t)
	c := newTestCluster(t, 3000, 15, 15, 15)
	for i := range 45 {
		nodeID := meta.NodeID(i + 1)
		c.killNode(nodeID)
		c.runUntilStable()
		c.checkBalance(0.1)
		c.addNodeInRegionOf(nodeID)
		c.runUntilStable()
		c.checkBalance(0.1)
	}
}

func TestJoinWhenAllNodesAreAtThePeerLimit(t *testing.T) {
	c := newEmptyCluster(t, 40, 40, 40)
	c.addRanges(buildRanges(makeSplitKeys(12_000), newLayout(c.listRecords(), MaxPeers).getCopyset))
	c.addNodes(1, 2)
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestExcessPeersAreRetired(t *testing.T) {
	c := newEmptyCluster(t, 20, 20, 20)
	c.addRanges(buildRanges(makeSplitKeys(6000), newLayout(c.listRecords(), 2*MaxPeers).getCopyset))
	if peerCount := c.getMaxPeerCount(); peerCount <= MaxPeers+transientPeers {
		t.Fatalf("the initial peer count is %d, expected far more than %d", peerCount, MaxPeers)
	}
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestSplitsFromOneRange(t *testing.T) {
	for name, chooseRange := range map[string]func(c *testCluster) int{
		"random range": func(c *testCluster) int { return 1 + c.random.IntN(len(c.ranges)) },
		"last range":   func(c *testCluster) int { return len(c.ranges) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 15, 15, 15)
			for len(c.ranges) < 3000 {
				for range 1 + len(c.ranges)/50 {
					c.splitRange(meta.RangeID(chooseRange(c)))
				}
				c.runRound()
			}
			c.runUntilStable()
			c.checkBalance(0.1)
			for nodeID, peers := range c.sharedRangeCounts {
				if len(peers) < 4 {
					t.Errorf("node %d has %d peers, expected at least 4 to share its load after a failure", nodeID, len(peers))
				}
			}
		})
	}
}

func TestStoppedNodeKeepsReplicasAndRegainsLeases(t *testing.T) {
	c := newTestCluster(t, 6000, 10, 10, 10)
	c.stopNode(1)
	c.runUntilStable()
	c.getNode(1).Record.IsLive = true
	c.runUntilStable()
	if c.snapshotCount > 0 {
		t.Errorf("a restart caused %d snapshots, expected none", c.snapshotCount)
	}
	c.checkBalance(0.1)
}

func TestDrainingNodeKeepsReplicasAndLosesLeases(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	c.getNode(1).Record.Membership = meta.MembershipDraining
	c.runUntilStable()
	if replicaCounts, leaseCounts := countByNode(c.ranges); replicaCounts[1] != 300 || leaseCounts[1] != 0 {
		t.Errorf("node 1 has %d replicas and %d leases, expected 300 and 0", replicaCounts[1], leaseCounts[1])
	}
	c.checkBalance(0.1)
}

func TestDeadNodeIsReplacedInItsRegion(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	c.killNode(1)
	c.runUntilStable()
	if c.snapshotCount != 300 {
		t.Errorf("repair took %d snapshots, expected one for each of the 300 replicas", c.snapshotCount)
	}
	c.checkBalance(0.1)
}

func TestDeadNodeStaysUntilItCanBeReplaced(t *testing.T) {
	c := newTestCluster(t, 90, 1, 1, 1)
	c.killNode(1)
	c.runUntilStable()
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[1] != 90 {
		t.Errorf("node 1 has %d replicas, expected all 90", replicaCounts[1])
	}
	c.addNodes(1)
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestRangesWithoutQuorumGetNoAssignments(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	c.killNode(1)
	c.runRound()
	c.killNode(4)
	c.runUntilStable() // checkAssignments rejects any assignment for a range without a quorum.
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[4] == 0 || replicaCounts[4] > 200 {
		t.Errorf("node 4 has %d replicas, expected only those that it shares with node 1", replicaCounts[4])
	}
}

func TestAbandonedAssignmentsAreCleanedUp(t *testing.T) {
	for name, roundCount := range map[string]int{"learners": 1, "surplus voters": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 900, 3, 3, 3)
			c.addNodes(1, 1, 1)
			for range roundCount {
				c.runRound()
			}
			c.assignments = nil
			c.runUntilStable()
			c.checkBalance(0.1)
		})
	}
}

func TestTargetDiesDuringAssignments(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	c.addNodes(1)
	c.runRound()
	c.killNode(10)
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestReplicasLeaveALowDiskAndReturnOnceItHasAmpleSpace(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	for _, load := range []meta.NodeLoad{{IsDiskLow: true, IsBelowPlacementReserve: true}, {IsBelowPlacementReserve: true}} {
		c.getNode(2).Load = load
		c.runUntilStable()
		c.checkReplicas()
		if replicaCounts, _ := countByNode(c.ranges); replicaCounts[2] != 0 {
			t.Errorf("with the load %+v node 2 has %d replicas, expected none", load, replicaCounts[2])
		}
	}
	c.getNode(2).Load = meta.NodeLoad{}
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestOnlyExcessReplicasLeaveALowDisk(t *testing.T) {
	const keptCount = 280
	c := newTestCluster(t, 900, 3, 3, 3)
	c.getNode(2).Load = meta.NodeLoad{IsDiskLow: true, IsBelowPlacementReserve: true, KeptReplicaCount: keptCount}
	c.runUntilStable()
	c.checkReplicas()
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[2] > keptCount || replicaCounts[2] <= keptCount-batchSize {
		t.Errorf("node 2 has %d replicas, expected less than a batch below %d", replicaCounts[2], keptCount)
	}
}

func TestReplicasStayInTheirRegionIfAllItsDisksAreLow(t *testing.T) {
	c := newTestCluster(t, 900, 2, 3, 3)
	original, _ := countByNode(c.ranges)
	c.getNode(1).Load.IsDiskLow, c.getNode(2).Load.IsDiskLow = true, true
	c.runUntilStable()
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[1] != original[1] || replicaCounts[2] != original[2] {
		t.Errorf("the nodes have %v replicas, expected the original %v", replicaCounts, original)
	}
}

func TestDegradedNodeGetsNoLeasesUntilItRecovers(t *testing.T) {
	c := newTestCluster(t, 900, 3, 3, 3)
	c.stopNode(2)
	node := c.getNode(2)
	node.Record.IsLive, node.Load.IsDegraded = true, true
	c.setLeasePreferences([]LeasePreference{{Prefix: []byte("key/0000001"), Region: node.Record.Region}})
	c.runUntilStable()
	if replicaCounts, leaseCounts := countByNode(c.ranges); replicaCounts[2] != 301 || leaseCounts[2] != 0 || c.snapshotCount != 0 {
		t.Errorf("node 2 has %d replicas and %d leases after %d snapshots, expected 300 and one from a split, and no others", replicaCounts[2], leaseCounts[2], c.snapshotCount)
	}
	node.Load.IsDegraded = false
	c.runUntilStable()
	c.checkBalance(0.1)
}

func TestPlanIsDeterministicAndKeepsPendingAssignments(t *testing.T) {
	c := newTestCluster(t, 3000, 10, 10, 10)
	c.addNodes(2, 1)
	c.killNode(15)
	assignments := Plan(c.policy, c.index, c.nodes, nil)
	if len(assignments) == 0 || !reflect.DeepEqual(assignments, Plan(c.policy, c.index, c.nodes, nil)) {
		t.Fatalf("two calls returned different assignments, or none (%d)", len(assignments))
	}
	if next := Plan(c.policy, c.index, c.nodes, assignments); len(next) < len(assignments) || !reflect.DeepEqual(assignments, next[:len(assignments)]) {
		t.Errorf("Plan did not keep the %d unfinished assignments", len(assignments))
	}
}

func TestRandomEventsReachAFixedPoint(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			regionSizes := make([]int, 1+random.IntN(5))
			for i := range regionSizes {
				regionSizes[i] = 8 + random.IntN(8)
			}
			c := newTestCluster(t, 1+random.IntN(1<<random.IntN(12)), regionSizes...)
			for range 5 {
				applyRandomEvent(c, random)
				for range random.IntN(6) {
					c.runRound()
				}
			}
			for i := range c.nodes {
				c.nodes[i].Record.IsLive, c.nodes[i].Load.IsDiskLow = true, false
			}
			c.runUntilStable()
			c.checkBalance(0.15)
		})
	}
}

func applyRandomEvent(c *testCluster, random *rand.Rand) {
	node := &c.nodes[random.IntN(len(c.nodes))]
	switch random.IntN(6) {
	case 0:
		for range random.IntN(12) {
			c.addNodeInRegionOf(meta.NodeID(1 + random.IntN(len(c.nodes))))
		}
	case 1:
		c.stopNode(node.Record.ID)
	case 2:
		if CheckDecommission(c.nodes, node.Record.ID) == nil {
			node.Record.Membership = meta.MembershipDecommissioning
		}
	case 3:
		node.Load.IsDiskLow = true
	case 4:
		c.assignments = nil
	case 5:
		rangeID := meta.RangeID(1 + random.IntN(len(c.ranges)))
		for range random.IntN(200) {
			c.splitRange(rangeID)
		}
	}
}

func TestRepairAtFullScale(t *testing.T) {
	info, _ := debug.ReadBuildInfo()
	if testing.Short() || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("indexes a million ranges, on one goroutine")
	}
	c := newTestCluster(t, 1_000_000, 334, 333, 333)
	c.killNode(1)
	c.addNodes(0, 1)
	c.runUntilStable()
	c.checkBalance(0.1)
}
