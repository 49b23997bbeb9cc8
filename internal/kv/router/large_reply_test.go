package router_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestGatewayFetchesALargeReplyOnlyWithinItsCallersMemory(t *testing.T) {
	cluster := startCluster(t, fakecluster.Config{})
	value, keys := strings.Repeat("v", 1<<20), convertToBytes("a", "b")
	for _, key := range keys {
		putKey(t, cluster.GetNode(1).GetGateway(), string(key), value)
	}
	countServedReads := func() (count int) {
		for nodeID := range router.NodeID(3) {
			count += cluster.GetNode(nodeID + 1).CountReads("ok")
		}
		return count
	}
	for nodeID := range router.NodeID(3) {
		for keyCount := 1; keyCount <= len(keys); keyCount++ {
			getKeys := func(poolBytes int) (router.ReadResult, error) {
				share := budget.NewPool(poolBytes).NewShare()
				reservation := share.NewReservation()
				result, err := cluster.GetNode(nodeID+1).GetGateway().GetMany(budget.WithReservation(newContext(t), &reservation), keys[:keyCount], strong)
				expectEqual(t, "bytes that remain reserved", share.GetUsedBytes(), 0)
				return result, err
			}
			servedCount := countServedReads()
			_, err := getKeys(1 << 20)
			expectError(t, err, router.ErrOverloaded)
			expectEqual(t, "replies that a replica has sent", countServedReads(), servedCount)

			result, err := getKeys(64 << 20)
			expectEqual(t, "error", err, nil)
			expectEqual(t, "whether the last value is whole", string(result.Items[keyCount-1].Value) == value, true)
			testkit.WaitUntil(t, testTimeout, "the replica counts one reply", func() bool { return countServedReads() == servedCount+1 })
		}
	}
}
