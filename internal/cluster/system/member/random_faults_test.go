package member

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var seedCount = flag.Uint64("seeds", 30, "the number of seeds of TestRandomFaults")

func limitSeeds(count uint64) uint64 {
	if testing.Short() {
		return max(1, count/7)
	}
	return count
}

// TestRandomFaults relies on the checker for safety, and demands progress after healing.
func TestRandomFaults(t *testing.T) {
	for seed := range limitSeeds(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, setShortDeadNodeTimeout)
		})
	}
}

// No node is dead in these runs, so the group replaces voters that the restart check still waits for.
func TestRandomFaultsWithShortVoterTimeout(t *testing.T) {
	for seed := range limitSeeds(*seedCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, func(config *system.Config) { config.VoterTimeout, config.StablePeriod = 3*time.Second, 4*time.Second })
		})
	}
}

func setShortDeadNodeTimeout(config *system.Config) { config.DeadNodeTimeout = 5 * time.Second }

func TestRunsAreReproducible(t *testing.T) {
	testkit.SkipIfShort(t)
	first, second := runRandomFaults(t, 7, setShortDeadNodeTimeout), runRandomFaults(t, 7, setShortDeadNodeTimeout)
	requireEqual(t, "the byte counts of the second run", second.byteCounts, first.byteCounts)
}

func runRandomFaults(t *testing.T, seed uint64, setTimeouts func(*system.Config)) *testCluster {
	t.Helper()
	c := newTestCluster(t, seed, []int{3, 4, 6, 9}[seed%4], 50, func(config *system.Config) {
		useSmallCheckpoints(config)
		setTimeouts(config)
	})
	c.startAll()
	allocated := make(map[meta.RangeID]bool)
	for range 60 {
		node := c.nodes[c.random.IntN(len(c.nodes))]
		if l := c.findLeader(); l != nil && c.random.IntN(3) == 0 {
			node = c.getNode(l.config.NodeID)
		}
		c.injectRandomFault(node)
		if node.process != nil {
			node.runOnStore(func(agent *agent.Agent) {
				for rangeID, exists := agent.AllocateRangeID(); exists; rangeID, exists = agent.AllocateRangeID() {
					if allocated[rangeID] || rangeID <= 50 {
						t.Fatalf("range ID %d was allocated twice", rangeID)
					}
					allocated[rangeID] = true
				}
			})
		}
		c.runFor(c.drawDuration(2 * time.Second))
	}

	c.isBlocked, c.lossFraction, c.maxJitter = nil, 0, time.Millisecond
	for _, node := range c.nodes {
		node.clockOffset = 0
	}
	c.startAll()
	c.runFor(10 * time.Second)
	c.waitUntilHealthy()
	for _, node := range c.nodes {
		testkit.RequireNoError(t, node.exitError)
	}
	if voterCount := len(c.listVoters()); voterCount != 3 && voterCount != 5 {
		t.Fatalf("the group has %d voters, expected 3 or 5", voterCount)
	}
	return c
}

func (c *testCluster) injectRandomFault(node *testNode) {
	switch c.random.IntN(12) {
	case 0, 1:
		node.killProcess()
	case 2, 3, 4:
		c.isBlocked = nil
		c.startAll()
	case 5:
		node.pausedUntil = c.now.Add(c.drawDuration(6 * time.Second))
	case 6:
		node.stalledUntil = c.now.Add(c.drawDuration(6 * time.Second))
	case 7:
		node.clockOffset = []time.Duration{0, 0, time.Hour, -time.Hour, time.Second}[c.random.IntN(5)]
	case 8:
		c.isolateNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(*testNode) bool { return c.random.IntN(3) > 0 })...)
	case 9:
		// A random set of links fails, each in one direction.
		mask := c.random.Uint64() & c.random.Uint64()
		c.isBlocked = func(from, to meta.NodeID) bool { return mask>>((from*9+to)%64)&1 == 1 }
	case 10:
		c.lossFraction = []float64{0, 0, 0.05, 0.3}[c.random.IntN(4)]
		c.maxJitter = []time.Duration{time.Millisecond, time.Millisecond, 100 * time.Millisecond, 4 * time.Second}[c.random.IntN(4)]
	default:
		target := c.nodes[c.random.IntN(len(c.nodes))]
		if node.process != nil {
			node.runOnStore(func(agent *agent.Agent) {
				record, _ := agent.GetNode(target.id)
				agent.RequestEpochEnd(target.id, record.Epoch)
				for _, other := range agent.GetView().Nodes {
					agent.ReportAwaitedEpoch(other.ID, other.Epoch)
				}
			})
		}
	}
}
