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
	const lag, staleness = 620 * time.Millisecond, 3 * time.Second
	runWithBothConnectors(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster, connect func() *router.Client) {
		for nodeID := range router.NodeID(3) {
			cluster.GetNode(nodeID + 1).SetClockOffset(-lag)
			cluster.GetNode(nodeID + 1).SetMaxClockLag(lag)
		}
		db := connect()
		time.Sleep(time.Minute)
		for range 2 {
			expected := hlc.FromTime(time.Now()).Add(-staleness - hlc.MaxSampleError)
			if actual := getKey(t, db, "a", router.ReadOptions{Staleness: staleness}).ReadTimestamp; actual < expected {
				t.Errorf("the read timestamp is %v below the lowest that the reader's share allows", expected.Sub(actual))
			}
		}
	})
}
