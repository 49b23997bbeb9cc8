package router_test

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// Dial has had the correct time. The nearest node has lost 10 s when the client first pings it.
func TestClientRefusesAFirstPongFromBeforeAPause(t *testing.T) {
	const pause, staleness = 10 * time.Second, 6 * time.Second
	for name, read := range listReadsOfA() {
		for mode, options := range map[string]router.ReadOptions{"exact": {Staleness: staleness}, "bounded": {MaxStaleness: staleness}} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				runInVirtualTime(t, fakecluster.Config{SplitKeys: []string{"m"}}, func(t *testing.T, cluster *fakecluster.Cluster) {
					cluster.Load("a", "old")
					time.Sleep(pause)
					db := dialNode(t, cluster, 3)
					putKey(t, dialNode(t, cluster, 1), "a", "new")
					time.Sleep(pause - time.Second)
					cluster.GetNode(3).SetClockOffset(-pause)
					cluster.GetNode(3).SetLag(pause)
					value, err := read(newContext(t), db, options)
					expectEqual(t, "error", err, nil)
					expectEqual(t, "value", string(value), "new")
				})
			})
		}
	}
}
