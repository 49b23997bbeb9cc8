package placement

import (
	"cmp"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// usageModel gives the reads per second of ranges in region 0, and their sizes.
type usageModel struct{ reads, bytes map[meta.RangeID]int64 }

// reportUsage divides each range's reads among its replicas in region 0, with 10% of noise.
func (c *testCluster) reportUsage(model usageModel) {
	for i := range c.nodes {
		c.nodes[i].Load.Reads, c.nodes[i].Load.Bytes = meta.Usage{}, meta.Usage{}
	}
	addUsage := func(usage *meta.Usage, rangeID meta.RangeID, amount int64) {
		if usage.Total += amount; amount > 0 {
			// A node varies its choice among replicas of similar size.
			usage.Highest = append(usage.Highest, meta.RangeUsage{RangeID: rangeID, Amount: amount + c.random.Int64N(amount/1000+1)})
			slices.SortStableFunc(usage.Highest, func(a, b meta.RangeUsage) int { return cmp.Compare(b.Amount, a.Amount) })
			usage.Highest = usage.Highest[:min(16, len(usage.Highest))]
		}
	}
	for _, info := range c.ranges {
		d := info.Descriptor
		var readers []*Node
		for _, replica := range d.Replicas {
			node := c.getNode(replica.NodeID)
			if addUsage(&node.Load.Bytes, d.RangeID, model.bytes[d.RangeID]); node.Record.Region == getRegionName(0) {
				readers = append(readers, node)
			}
		}
		for _, node := range readers {
			addUsage(&node.Load.Reads, d.RangeID, int64(float64(model.reads[d.RangeID])*(0.9+0.2*c.random.Float64()))/int64(len(readers)))
		}
	}
}

// runLoadRounds returns the highest share of a node in the reads of region 0, and in the bytes of its region.
func (c *testCluster) runLoadRounds(model usageModel, roundCount int) (readShare, byteShare float64) {
	c.t.Helper()
	for range roundCount {
		c.reportUsage(model)
		c.assignments = BalanceLoad(c.policy, c.index, c.nodes, c.assignments)
		c.runUntilStable()
	}
	c.reportUsage(model)
	totalReads, totalBytes := int64(1), map[meta.Region]int64{}
	for _, node := range c.nodes {
		totalReads, totalBytes[node.Record.Region] = totalReads+node.Load.Reads.Total, totalBytes[node.Record.Region]+node.Load.Bytes.Total
	}
	for _, node := range c.nodes {
		readShare = max(readShare, float64(node.Load.Reads.Total)/float64(totalReads))
		byteShare = max(byteShare, float64(node.Load.Bytes.Total)/float64(totalBytes[node.Record.Region]+1))
	}
	return readShare, byteShare
}

// splitInto splits a range into partCount parts on its nodes, and gives each the same amount.
func (c *testCluster) splitInto(rangeID meta.RangeID, partCount int, amount int64) map[meta.RangeID]int64 {
	amounts := map[meta.RangeID]int64{rangeID: amount}
	for range partCount - 1 {
		c.splitRange(rangeID)
		amounts[meta.RangeID(len(c.ranges))] = amount
	}
	return amounts
}

// checkSettled checks that further rounds copy nothing, and that the peers are within their limit.
func (c *testCluster) checkSettled(model usageModel) {
	c.t.Helper()
	c.runLoadRounds(model, 20)
	c.t.Logf("%d snapshots, %d peers", c.snapshotCount, c.getMaxPeerCount())
	c.snapshotCount = 0
	c.runLoadRounds(model, 20)
	if limit := MaxPeers * c.policy.GetReplicasPerRegion(); c.snapshotCount > 0 || c.getMaxPeerCount() > limit {
		c.t.Errorf("%d further snapshots and %d peers, expected none and at most %d", c.snapshotCount, c.getMaxPeerCount(), limit)
	}
}

// runWithBothPolicies passes test a cluster without standbys, and one with them.
func runWithBothPolicies(t *testing.T, rangeCount, regionSize int, test func(t *testing.T, c *testCluster)) {
	t.Helper()
	for name, replicasPerRegion := range map[string]int{"one replica": 1, "standbys": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, rangeCount, regionSize, regionSize, regionSize)
			c.policy = NewReplicationPolicy(9, replicasPerRegion)
			c.runUntilStable()
			c.snapshotCount = 0
			test(t, c)
		})
	}
}

func TestHotIntervalSpreadsOverItsRegion(t *testing.T) {
	for _, partCount := range []int{1, 2, 4, 5, 14} {
		runWithBothPolicies(t, 900, 3, func(t *testing.T, c *testCluster) {
			model := usageModel{reads: c.splitInto(450, partCount, 19_000*int64(1+3/partCount))}
			if share, _ := c.runLoadRounds(model, 4); share > 0.45 {
				t.Errorf("a node serves %.2f of the reads of %d ranges, expected at most 0.45", share, partCount)
			}
			c.checkSettled(model)
		})
	}
}

func TestHotIntervalSpreadsWithinThePeerLimit(t *testing.T) {
	runWithBothPolicies(t, 3000, 20, func(t *testing.T, c *testCluster) {
		model := usageModel{reads: c.splitInto(450, 40, 15_000)}
		if share, _ := c.runLoadRounds(model, 10); share > 0.11 {
			t.Errorf("one of 20 nodes serves %.2f of the reads, expected at most 0.11", share)
		}
		c.checkSettled(model)
	})
}

func TestExtrasOfAHotKeyEndWithItsReads(t *testing.T) {
	runWithBothPolicies(t, 900, 10, func(t *testing.T, c *testCluster) {
		model, former := usageModel{reads: map[meta.RangeID]int64{7: 200_000}}, len(c.ranges[6].Descriptor.Replicas)
		if share, _ := c.runLoadRounds(model, 4); share > 0.3 {
			t.Errorf("a node serves %.2f of the reads of range %+v, expected at most 0.3", share, c.ranges[6].Descriptor)
		}
		c.checkSettled(model)
		c.runLoadRounds(usageModel{reads: map[meta.RangeID]int64{7: 2000}}, historyRounds)
		if d := c.ranges[6].Descriptor; len(d.Replicas) != former {
			t.Errorf("range %+v has few reads, and does not have %d replicas", d, former)
		}
		c.runLoadRounds(model, 4)
		c.runLoadRounds(usageModel{}, historyRounds)
		if d := c.ranges[6].Descriptor; len(d.Replicas) != former || c.index.HasLoadHistory() {
			t.Errorf("the idle range %+v is remembered, or does not have %d replicas", d, former)
		}
	})
}

func TestHotKeyGetsNoExtraBeforeItsClusterVersion(t *testing.T) {
	c := newTestCluster(t, 90, 3, 3, 3)
	c.policy = NewReplicationPolicy(8, 1)
	c.runLoadRounds(usageModel{reads: map[meta.RangeID]int64{7: 200_000}}, 5)
	c.checkReplicas()
}

func TestMovingHotSpotMovesNoReplica(t *testing.T) {
	runWithBothPolicies(t, 900, 3, func(t *testing.T, c *testCluster) {
		for round := range 30 {
			reads := map[meta.RangeID]int64{}
			for i := range 4 {
				reads[meta.RangeID(1+round%5+30*i)] = 19_000
			}
			c.runLoadRounds(usageModel{reads: reads}, 1)
		}
		if c.snapshotCount > 0 {
			t.Errorf("%d snapshots, expected none", c.snapshotCount)
		}
	})
}

func TestNewDataSpreadsAmongEmptyRanges(t *testing.T) {
	for _, size := range []struct {
		regionSize, partCount, roundCount int
		maxShare                          float64
	}{{3, 40, 3, 0.45}, {3, 300, 20, 0.41}, {12, 200, 20, 0.125}} {
		runWithBothPolicies(t, 300*size.regionSize, size.regionSize, func(t *testing.T, c *testCluster) {
			model := usageModel{bytes: c.splitInto(450, size.partCount, 32<<20)}
			if _, share := c.runLoadRounds(model, size.roundCount); share > size.maxShare {
				t.Errorf("a node has %.3f of its region's bytes, expected at most %.3f", share, size.maxShare)
			}
			c.checkSettled(model)
			c.checkReplicaCounts()
		})
	}
}

func (c *testCluster) checkReplicaCounts() {
	c.t.Helper()
	if replicaCounts, _ := countByNode(c.ranges); c.getImbalance(replicaCounts, true) > 0.15 {
		c.t.Errorf("the replica counts are %v, expected them within 15%% of even", replicaCounts)
	}
}
