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
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		value, keys := strings.Repeat("v", 1<<20), convertToBytes("a", "b", "c", "d", "e")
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
			getKeys := func(keys [][]byte, poolBytes int) (router.ReadResult, error) {
				share := budget.NewPool(poolBytes).NewShare()
				reservation := share.NewReservation()
				result, err := cluster.GetNode(nodeID+1).GetGateway().GetMany(budget.WithReservation(newContext(t), &reservation), keys, strong)
				expectEqual(t, "bytes that remain in use", share.GetUsedBytes()-reservation.GetSpareBytes(), 0)
				return result, err
			}
			_, err := getKeys(keys, 1<<20)
			expectError(t, err, router.ErrOverloaded)
			// These replies exceed a burst, so some of them are deferred too.
			for keyCount := range keys {
				result, err := getKeys(keys[:keyCount+1], 64<<20)
				expectEqual(t, "error", err, nil)
				expectEqual(t, "whether the last value is whole", string(result.Items[keyCount].Value) == value, true)
			}
			expectedCount := int(nodeID+1) * len(keys)
			testkit.WaitUntil(t, testTimeout, "the replicas count their replies", func() bool { return countServedReads() >= expectedCount })
			expectEqual(t, "replies that the replicas have sent", countServedReads(), expectedCount)
		}
	})
}
