package router_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// Each node lags by all that a slow sample and the drift since allow.
func TestStalenessOnALaggingClockKeepsTheReadersShareOfTheError(t *testing.T) {
	const lag = 620 * time.Millisecond
	runInVirtualTime(t, fakecluster.Config{Regions: fakecluster.ThreeRegions}, func(t *testing.T, cluster *fakecluster.Cluster) {
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetClockOffset(-lag)
			cluster.GetNode(nodeID + 1).SetMaxClockLag(lag)
		}
		time.Sleep(time.Minute)
		for _, staleness := range []time.Duration{time.Second, 3 * time.Second} {
			lowest := hlc.FromTime(time.Now()).Add(-staleness - hlc.GetMaxClockError(staleness))
			actual := getKey(t, cluster.GetNode(1).GetGateway(), "a", router.ReadOptions{Staleness: staleness}).ReadTimestamp
			if actual != lowest {
				t.Errorf("with a staleness of %v, the read timestamp is %v from the lowest that the reader's share allows, expected 0", staleness, actual.Sub(lowest))
			}
		}
	})
}
