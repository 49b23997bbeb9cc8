package placement

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestLeasePreferences(t *testing.T) {
	for _, regionSizes := range [][]int{{4, 4, 4}, {4, 4, 4, 4, 4}} {
		c := newTestCluster(t, 3000, regionSizes...)
		// The first prefix covers the ranges at indexes 1000 to 1999, the second 1100 to 1199.
		c.setLeasePreferences([]LeasePreference{
			{Prefix: []byte("key/000001"), Region: getRegionName(0)},
			{Prefix: []byte("key/0000011"), Region: getRegionName(1)},
			{Prefix: []byte("key/000002"), Region: "unknown"},
		})
		c.runUntilStable()
		c.checkReplicas()
		for i := 1000; i < 2000; i++ {
			expected := getRegionName(0)
			if i >= 1100 && i < 1200 {
				expected = getRegionName(1)
			}
			if actual := c.getNode(c.ranges[i].Leaseholder).Record.Region; actual != expected {
				t.Fatalf("the lease of the range at index %d is in %s, expected %s", i, actual, expected)
			}
		}
		if _, leaseCounts := countByNode(c.ranges); c.getImbalance(leaseCounts, true) > 0.1 {
			t.Errorf("lease counts %v are uneven within a region", leaseCounts)
		}
		c.setLeasePreferences(nil)
		c.runUntilStable()
		c.checkBalance(0.1)
	}
}

// reportLoads sets each node's report from the rates of its leases, each multiplied by a random
// factor within noise of 1. It returns the highest load of a node, without noise, relative to the mean.
func (c *testCluster) reportLoads(rates []float64, noise float64) float64 {
	const hotRangeCount = 16
	loads, totalLoad := make([]float64, len(c.nodes)), 0.0
	for i := range c.nodes {
		c.nodes[i].Load = meta.NodeLoad{}
	}
	for i, info := range c.ranges {
		loads[info.Leaseholder-1] += rates[i]
		totalLoad += rates[i]
		rate := uint32(rates[i] * (1 + noise*(2*c.random.Float64()-1)))
		load := &c.getNode(info.Leaseholder).Load
		load.RequestsPerSecond += rate
		load.LeaseCount++
		load.HotRanges = append(load.HotRanges, meta.RangeLoad{RangeID: info.Descriptor.RangeID, RequestsPerSecond: rate})
	}
	for i := range c.nodes {
		load := &c.nodes[i].Load
		slices.SortFunc(load.HotRanges, func(a, b meta.RangeLoad) int { return cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond) })
		load.HotRanges = load.HotRanges[:min(hotRangeCount, len(load.HotRanges))]
	}
	return slices.Max(loads) / totalLoad * float64(len(loads))
}

func TestBalanceLoadSettlesDespiteNoise(t *testing.T) {
	for name, test := range map[string]struct {
		rangeCount       int
		getRate          func(c *testCluster, rangeIndex int) float64
		expectedMaxRatio float64
	}{
		// Only seven of the nine nodes have replicas of these ranges, so the optimum is 1.22.
		"one node has all hot leases": {3000, func(c *testCluster, i int) float64 {
			if c.ranges[i].Leaseholder == 1 {
				return 100
			}
			return 5
		}, 1.22 / maxLoadRatio},
		"skewed rates": {100, func(c *testCluster, _ int) float64 { return 1000 * math.Pow(c.random.Float64(), 4) }, 1.2},
		"one range has half of the load": {100, func(_ *testCluster, i int) float64 {
			if i == 0 {
				return 10_000
			}
			return 100
		}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, test.rangeCount, 3, 3, 3)
			rates := make([]float64, test.rangeCount)
			for i := range rates {
				rates[i] = test.getRate(c, i)
			}
			runInterval := func() {
				c.reportLoads(rates, 0.1)
				c.assignments = BalanceLoad(c.policy, c.index, c.nodes, c.assignments)
				c.runUntilStable()
			}
			initialRatio := c.reportLoads(rates, 0)
			for range 50 {
				runInterval()
			}
			c.checkBalance(0.1)
			hasHeld := make(map[[2]int]bool)
			for range 200 {
				previous := slices.Clone(c.ranges)
				runInterval()
				for i, info := range c.ranges {
					if info.Leaseholder != previous[i].Leaseholder && hasHeld[[2]int{i, int(info.Leaseholder)}] {
						t.Fatalf("the lease of the range at index %d, with rate %.0f, returned to node %d", i, rates[i], info.Leaseholder)
					}
					hasHeld[[2]int{i, int(previous[i].Leaseholder)}] = true
				}
			}
			ratio := c.reportLoads(rates, 0)
			t.Logf("highest load: %.2f of the mean, initially %.2f; %d late transfers", ratio, initialRatio, c.transferCount)
			if ratio > test.expectedMaxRatio {
				t.Errorf("the highest load is %.2f of the mean, expected at most %.2f", ratio, test.expectedMaxRatio)
			}
		})
	}
}

func TestBalanceLoadAllowsForOldReports(t *testing.T) {
	c := newTestCluster(t, 90, 1, 1, 1)
	rates := make([]float64, len(c.ranges))
	for i := range 18 {
		if c.ranges[i].Leaseholder == 1 {
			rates[i] = 1000
		}
	}
	c.reportLoads(rates, 0)
	c.assignments = BalanceLoad(c.policy, c.index, c.nodes, nil)
	c.runUntilStable()
	if assignments := BalanceLoad(c.policy, c.index, c.nodes, nil); len(assignments) > 0 {
		t.Errorf("the same reports caused %d more assignments, expected none", len(assignments))
	}
	if ratio := c.reportLoads(rates, 0); ratio > 1.01 {
		t.Errorf("the highest load is %.2f of the mean, expected 1", ratio)
	}
}
