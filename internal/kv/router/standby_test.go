package router_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Nodes 3, 6 and 7 share a region, and the first three vote.
var standbyConfig = fakecluster.Config{Regions: slices.Concat(fakecluster.ThreeRegions, fakecluster.ThreeRegions, fakecluster.ThreeRegions[2:])}

// countReadsByNode reads one key readCount times, 100 µs apart.
func countReadsByNode(t *testing.T, db *router.Client, readCount int) map[router.NodeID]int {
	t.Helper()
	counts := map[router.NodeID]int{}
	for range readCount {
		counts[getKey(t, db, "a", stale).ServedBy.NodeID]++
		time.Sleep(100 * time.Microsecond)
	}
	return counts
}

func TestReplicasOfARegionShareTheReadsOfOneClient(t *testing.T) {
	runInVirtualTime(t, standbyConfig, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.AddNonVoters("a", 4, 5, 6, 7)
		counts := countReadsByNode(t, dialNode(t, cluster, 3), 3000)
		if min(counts[3], counts[6], counts[7]) < 900 {
			t.Errorf("the reads by node are %v, expected about 1000 on each of 3, 6 and 7", counts)
		}
	})
}

func TestHedgesAndFailoversTryTheStandbyFirst(t *testing.T) {
	for name, injectFault := range map[string]func(*fakecluster.Node){
		"pause": func(node *fakecluster.Node) { node.SetPaused(true) },
		"kill":  (*fakecluster.Node).Kill,
		"lag":   func(node *fakecluster.Node) { node.SetLag(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			config := standbyConfig
			config.RoundTrips = socket.RoundTrips{
				{RegionA: "us-east", RegionB: "eu-west", Duration: 80 * time.Millisecond}, {RegionA: "us-west", RegionB: "eu-west", Duration: 140 * time.Millisecond},
			}
			runInVirtualTime(t, config, func(t *testing.T, cluster *fakecluster.Cluster) {
				cluster.AddNonVoters("a", 4, 5, 6)
				clients := []*router.Client{dialNode(t, cluster, 6), cluster.GetNode(7).GetGateway()}
				for _, db := range clients {
					countReadsByNode(t, db, 50)
				}
				injectFault(cluster.GetNode(3))
				for _, db := range clients {
					expectEqual(t, "reads of the standby", countReadsByNode(t, db, 200)[6], 200)
				}
			})
		})
	}
}

func TestClientLearnsOfAStandbyWhileItsVoterIsDown(t *testing.T) {
	runInVirtualTime(t, standbyConfig, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 6)
		testkit.RequireNoError(t, db.WarmCache(newContext(t)))
		cluster.GetNode(3).Kill()
		cluster.AddNonVoters("a", 6)
		countReadsByNode(t, db, 1) // Its reply has the newer descriptor.
		expectEqual(t, "reads of the standby", countReadsByNode(t, db, 10)[6], 10)
	})
}

func TestClientLearnsOfANonVoterBesideARunningReplica(t *testing.T) {
	runInVirtualTime(t, standbyConfig, func(t *testing.T, cluster *fakecluster.Cluster) {
		db := dialNode(t, cluster, 3)
		countReadsByNode(t, db, 1)
		cluster.AddNonVoters("a", 6)
		const maxRoundCount = 300
		for range maxRoundCount {
			if countReadsByNode(t, db, 100)[6] > 0 {
				return
			}
		}
		t.Errorf("the non-voter has served none of %d reads", 100*maxRoundCount)
	})
}
