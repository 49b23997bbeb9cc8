package router_test

import (
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// startLargeRowCluster has 320 empty ranges, and then 200 with one value of valueBytes.
func startLargeRowCluster(t *testing.T, valueBytes int) *fakecluster.Cluster {
	t.Helper()
	keys, value := formatKeys(1, 520), strings.Repeat("x", valueBytes)
	cluster := startSerialCluster(t, fakecluster.Config{SplitKeys: keys})
	for _, key := range keys[319:] {
		cluster.Load(key, value)
	}
	return cluster
}

func TestScanAfterEmptyRangesFetchesFewLargeRows(t *testing.T) {
	cluster := startLargeRowCluster(t, meta.MaxValueBytes/2)
	page, err := disableHedging(dialNode(t, cluster, 3)).ScanPage(newContext(t), router.ScanRequest{}, stale)
	testkit.RequireNoError(t, err)
	expectEqual(t, "item count", len(page.Items), 5)
	expectEqual(t, "first key", string(page.Items[0].Key), formatKey(320))
	// The rows take 100 MiB. Each ping lets the node send 4 MiB of them.
	expectAtMost(t, "bytes sent by the node", cluster.GetNode(3).CountSentBytes(), 80<<20)
}

func TestScanNarrowsABatchThatExceedsItsMemory(t *testing.T) {
	cluster := startLargeRowCluster(t, 100<<10)
	db, err := router.Dial(newContext(t), router.Config{Addresses: listAddresses(cluster, 3), MaxPendingBytes: 8 << 20})
	testkit.RequireNoError(t, err)
	defer db.Close()
	index := 320
	for item, err := range db.Scan(newContext(t), router.ScanRequest{}, stale) {
		testkit.RequireNoError(t, err)
		expectEqual(t, "key", string(item.Key), formatKey(index))
		index++
	}
	expectEqual(t, "index after the last key", index, 520)
}
