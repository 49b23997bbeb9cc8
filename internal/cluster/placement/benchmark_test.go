package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func BenchmarkPlaceRanges(b *testing.B) {
	records, splitKeys := newEmptyCluster(b, 334, 333, 333).listRecords(), makeSplitKeys(1_000_000)
	for b.Loop() {
		if _, err := PlaceRanges(records, splitKeys); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkPlanBalancedCluster(b *testing.B) {
	c := newTestCluster(b, 1_000_000, 334, 333, 333)
	for b.Loop() {
		Plan(c.policy, c.index, c.nodes, nil)
	}
}

// BenchmarkConvergence reports what it takes to reach a fixed point. An assignment takes three rounds.
func BenchmarkConvergence(b *testing.B) {
	for _, size := range []struct{ regionSize, rangeCount int }{{10, 16_700}, {150, 250_000}, {333, 1_000_000}} {
		for _, event := range []struct {
			name  string
			apply func(c *testCluster)
		}{
			{"death", func(c *testCluster) { c.killNode(1) }},
			{"decommission", func(c *testCluster) { c.getNode(1).Record.Membership = meta.MembershipDecommissioning }},
			{"restart", func(c *testCluster) { c.stopNode(1); c.getNode(1).Record.IsLive = true }},
			{"join", func(c *testCluster) { c.addNodes(1) }},
			{"doubling", func(c *testCluster) { c.addNodes(size.regionSize, size.regionSize, size.regionSize) }},
		} {
			b.Run(fmt.Sprintf("nodes=%d/%s", 3*size.regionSize, event.name), func(b *testing.B) {
				for b.Loop() {
					c := newTestCluster(b, size.rangeCount, size.regionSize, size.regionSize, size.regionSize)
					event.apply(c)
					c.runUntilStable()
					reportConvergence(b, c)
				}
			})
		}
	}
}

func reportConvergence(b *testing.B, c *testCluster) {
	replicaCounts, leaseCounts := countByNode(c.ranges)
	b.ReportMetric(float64(c.roundCount), "rounds")
	b.ReportMetric(float64(c.snapshotCount), "snapshots")
	b.ReportMetric(float64(c.transferCount), "transfers")
	b.ReportMetric(100*c.getImbalance(replicaCounts, true), "replica-%")
	b.ReportMetric(100*c.getImbalance(leaseCounts, false), "lease-%")
	b.ReportMetric(float64(c.getMaxPeerCount()), "peers")
	b.ReportMetric(float64(c.peakPeerCount), "peak-peers")
	b.ReportMetric(float64(slices.Max(c.planDurations))/float64(time.Millisecond), "max-plan-ms")
}
