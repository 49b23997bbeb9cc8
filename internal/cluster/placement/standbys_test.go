package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxPeersWithStandbys is the limit that the manual states.
const maxPeersWithStandbys = 32

func newStandbyCluster(tb testing.TB, rangeCount int, regionSizes ...int) *testCluster {
	tb.Helper()
	c := newTestCluster(tb, rangeCount, regionSizes...)
	c.policy.HasStandbys = true
	c.runUntilStable()
	return c
}

// failNode stops a node for longer than the voter timeout.
func (c *testCluster) failNode(nodeID meta.NodeID) {
	c.stopNode(nodeID)
	c.getNode(nodeID).HasFailed = true
}

// checkStandbys checks that each range has a voter and a standby in each region that has two members, in different zones.
func (c *testCluster) checkStandbys(maxImbalance float64) {
	c.t.Helper()
	memberCounts := make(map[meta.Region]int)
	for _, node := range c.nodes {
		if node.isStaying() {
			memberCounts[node.Record.Region]++
		}
	}
	for _, info := range c.ranges {
		zones, counts := make(map[meta.ZoneID]bool), make(map[meta.Region]int)
		for _, replica := range info.Descriptor.Replicas {
			if node := c.getNode(replica.NodeID); !replica.IsLearner() && node.isStaying() && !zones[node.Record.GetZoneID()] {
				zones[node.Record.GetZoneID()] = true
				counts[node.Record.Region]++
			}
		}
		for name, memberCount := range memberCounts {
			if counts[name] != min(2, memberCount) || len(zones) != len(info.Descriptor.Replicas) || info.Descriptor.CountVoters() != 3 {
				c.t.Fatalf("range %+v has replicas in %d zones of region %s, which has %d nodes", info.Descriptor, counts[name], name, memberCount)
			}
		}
	}
	replicaCounts, _ := countByNode(c.ranges)
	imbalance := c.getImbalance(replicaCounts, true)
	c.t.Logf("%d rounds, %d snapshots; imbalance %.1f%%; peers %d, at peak %d", c.roundCount, c.snapshotCount, 100*imbalance, c.getMaxPeerCount(), c.peakPeerCount)
	if imbalance > maxImbalance || c.getMaxPeerCount() > maxPeersWithStandbys {
		c.t.Errorf("the imbalance is %.3f and a node has %d peers, expected at most %.3f and %d", imbalance, c.getMaxPeerCount(), maxImbalance, maxPeersWithStandbys)
	}
	c.roundCount, c.snapshotCount, c.peakPeerCount = 0, 0, 0
}

// checkLiveVoters checks that every range has liveCount live voters of voterCount, and that no snapshot has been sent.
func (c *testCluster) checkLiveVoters(liveCount, voterCount int) {
	c.t.Helper()
	for _, info := range c.ranges {
		if d := info.Descriptor; len(c.listLiveVoters(d)) != liveCount || d.CountVoters() != voterCount || c.snapshotCount > 0 {
			c.t.Fatalf("range %+v has %d live voters after %d snapshots, expected %d of %d and no snapshot", d, len(c.listLiveVoters(d)), c.snapshotCount, liveCount, voterCount)
		}
	}
}

func TestStandbysAreBalancedWithinThePeerLimit(t *testing.T) {
	for _, regionSizes := range [][]int{{1, 2, 3}, {2, 2, 2}, {3, 3, 3}, {10, 10, 10}, {8, 10, 13}, {40, 40, 40}} {
		t.Run(fmt.Sprint(regionSizes), func(t *testing.T) {
			c := newStandbyCluster(t, 200*regionSizes[2], regionSizes...)
			c.checkStandbys(0.1)
			c.policy.HasStandbys = false
			c.runUntilStable()
			if c.checkReplicas(); c.snapshotCount > 0 {
				t.Errorf("the removal of the standbys took %d snapshots, expected none", c.snapshotCount)
			}
		})
	}
}

func TestStandbysFollowChangesOfTheNodes(t *testing.T) {
	c := newStandbyCluster(t, 6000, 30, 30, 30)
	c.checkStandbys(0.1)
	for _, change := range []func(){
		func() { c.killNode(1) },
		func() { c.addNodes(1) },
		func() { c.getNode(40).Record.Membership = meta.MembershipDecommissioning },
		func() { c.addNodes(0, 1) },
		func() { c.addNodes(15, 15, 15) },
	} {
		change()
		c.runUntilStable()
		// A node that joins alone reaches its peer limit before it has its share of the standbys.
		c.checkStandbys(0.3)
	}
}

// Voters and standbys have separate moves, which must not undo each other.
func TestStandbysSettleInAnyTopology(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		regionSizes := make([]int, 1+random.IntN(3))
		for i := range regionSizes {
			regionSizes[i] = 1 + random.IntN(6)
		}
		c := newTestCluster(t, 1+random.IntN(40), regionSizes...)
		c.addNodes(regionSizes[:1+random.IntN(len(regionSizes))]...)
		for i, zoneCount := 0, random.IntN(4); i < len(c.nodes) && zoneCount > 0; i++ {
			c.nodes[i].Record.Zone = fmt.Sprint("zone-", random.IntN(zoneCount))
		}
		t.Logf("seed %d has regions of %v nodes", seed, regionSizes)
		c.policy.HasStandbys = true
		c.runUntilStable()
		c.checkSafeVoters()
	}
}

// checkSafeVoters checks that the voters of each range are in as many regions as the cluster has.
func (c *testCluster) checkSafeVoters() {
	c.t.Helper()
	for _, info := range c.ranges {
		regions := make(map[meta.Region]bool)
		for _, nodeID := range info.Descriptor.GetVoterSet().ListNodes() {
			regions[c.getNode(nodeID).Record.Region] = true
		}
		if len(regions) != len(ListVotingRegions(c.nodes)) {
			c.t.Fatalf("range %+v has voters in %d regions", info.Descriptor, len(regions))
		}
	}
}

func TestStandbyIsInAnotherZoneThanItsVoter(t *testing.T) {
	c := newStandbyCluster(t, 600, 4, 4, 4)
	for i := range c.nodes {
		c.nodes[i].Record.Zone = fmt.Sprint("zone-", i%2)
	}
	c.runUntilStable()
	c.checkStandbys(0.1)
}

func TestRollingRestartMovesVotesToStandbysAndBackWithoutACopy(t *testing.T) {
	c := newStandbyCluster(t, 1000, 5, 5, 5)
	c.checkStandbys(0.1)
	homeVoters := c.listVoterSets()
	for i := range c.nodes {
		node := &c.nodes[i]
		c.failNode(node.Record.ID)
		c.runUntilStable()
		c.checkLiveVoters(3, 3)
		// The node restarts, and the next one fails within its stable period.
		node.Record.IsLive = true
		c.runUntilStable()
		if slices.ContainsFunc(c.listVoterSets(), func(set meta.VoterSet) bool { return i == 0 && slices.Contains(set.ListNodes(), node.Record.ID) }) {
			t.Fatalf("node %d votes within its stable period", node.Record.ID)
		}
		c.nodes[max(0, i-1)].HasFailed = i == 0
	}
	c.nodes[len(c.nodes)-1].HasFailed = false
	c.runUntilStable()
	if c.checkLiveVoters(3, 3); !slices.Equal(c.listVoterSets(), homeVoters) {
		t.Error("some range has other voters than before the restarts")
	}
}

func TestStandbysExpandRangesAtOnceWhenARegionFails(t *testing.T) {
	c := newStandbyCluster(t, 900, 3, 3, 3)
	c.checkStandbys(0.1)
	homeVoters, absent := c.listVoterSets(), c.nodes[:3]
	for _, node := range absent {
		c.failNode(node.Record.ID)
	}
	c.runUntilStable()
	c.checkLiveVoters(4, 5)
	for i := range absent {
		absent[i].IsDead = true
	}
	c.runUntilStable()
	c.checkLiveVoters(4, 5)
	for i := range absent {
		absent[i].IsDead, absent[i].IsReturning, absent[i].Record.IsLive = false, true, true
		c.runUntilStable()
	}
	c.checkLiveVoters(5, 5)
	for i := range absent {
		absent[i].IsReturning, absent[i].HasFailed = false, false
	}
	c.runUntilStable()
	if c.checkLiveVoters(3, 3); !slices.Equal(c.listVoterSets(), homeVoters) {
		t.Error("some range has other voters than before the outage")
	}
	c.checkStandbys(0.1)
}

func TestVoterStaysUntilItsTimeout(t *testing.T) {
	c := newStandbyCluster(t, 90, 3, 3, 3)
	homeVoters := c.listVoterSets()
	c.stopNode(1)
	if c.runUntilStable(); !slices.Equal(c.listVoterSets(), homeVoters) {
		t.Error("a standby has replaced a voter before the voter timeout")
	}
}

func BenchmarkStandbyPromotion(b *testing.B) {
	for b.Loop() {
		c := newStandbyCluster(b, 25_000, 150, 150, 150)
		c.checkStandbys(0.1)
		c.planDurations = nil
		for _, node := range c.nodes[:150] {
			c.failNode(node.Record.ID)
		}
		c.runUntilStable()
		reportConvergence(b, c)
	}
}

// The nodes of a region never start at the same moment, and the first has standbys of the others.
func TestRegionThatReturnsNodeByNodeKeepsItsVoters(t *testing.T) {
	c := newStandbyCluster(t, 90, 3, 3, 3)
	c.checkStandbys(0.1)
	homeVoters, absent := c.listVoterSets(), c.nodes[:3]
	for _, node := range absent {
		c.failNode(node.Record.ID)
	}
	c.runUntilStable()
	for i := range absent {
		absent[i].Record.IsLive = true
		if assignments := Plan(c.policy, c.index, c.nodes, nil); slices.ContainsFunc(assignments, func(a meta.Assignment) bool { return a.Replicas != nil }) {
			t.Fatalf("node %d changes replicas within its stable period", absent[i].Record.ID)
		}
	}
	for i := range absent {
		absent[i].HasFailed = false
	}
	c.runUntilStable()
	if c.checkLiveVoters(3, 3); !slices.Equal(c.listVoterSets(), homeVoters) {
		t.Error("some range has other voters than before the outage")
	}
}

func TestDeadStandbyOfAReadOnlyRegionIsDropped(t *testing.T) {
	c := newTestCluster(t, 30, 2, 2, 2)
	c.addNodes(0, 0, 0, 2)
	c.getNode(7).Record.IsReadOnly, c.getNode(8).Record.IsReadOnly, c.policy.HasStandbys = true, true, true
	c.runUntilStable()
	c.killNode(7)
	c.runUntilStable()
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[7] != 0 || replicaCounts[8] != len(c.ranges) {
		t.Errorf("the dead node has %d replicas and the live one %d, expected 0 and %d", replicaCounts[7], replicaCounts[8], len(c.ranges))
	}
}
