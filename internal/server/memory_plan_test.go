package server

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestPoolsAndBlockCacheFollowAChangedLimit(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Setenv("GOMEMLIMIT", "off") // As in TestClientLimits.
	const initialBytes, descriptorCount, messageBytes, bytesPerConnection = 2 << 30, 1 << 20, 1 << 20, 256 << 10
	var limitBytes atomic.Int64
	var front *servers
	var running *runningNode
	applied := make(chan *storage, 1)
	n := limitedNode{testNode: newTestNode(t, func(config *Config) {
		config.MemoryBytes, config.descriptorCount, config.readMemoryLimit = initialBytes, descriptorCount, limitBytes.Load
		config.onMemoryPlan = func(resized *servers, r *runningNode, disks *storage) {
			front, running = resized, r
			applied <- disks
		}
	}).startNode()}
	requireValue(n.getAdmin().Init(newContext(t), &tidemarkv1.InitRequest{ExpectedNodeCount: 1}))
	for _, expectedBytes := range []int64{512 << 20, initialBytes} {
		limitBytes.Store(expectedBytes / 4 * 5)
		disks, plan := <-applied, memory.NewPlan(expectedBytes)
		if cacheBytes := disks.engine.GetCacheLimitBytes(); cacheBytes != plan.EngineBytes {
			t.Errorf("the block cache may take %d bytes, expected %d", cacheBytes, plan.EngineBytes)
		}
		var messages []*budget.StreamReservation
		for stream := front.watchMemory.NewStream(budget.Consumer{GetProgress: limitBytes.Load}); ; {
			message := stream.NewSnapshotReservation()
			if !message.TryReserve(messageBytes) {
				break
			}
			messages = append(messages, message)
		}
		if expectedCount := plan.WatchBytes / 2 / messageBytes; len(messages) != expectedCount {
			t.Errorf("the pool of watches holds %d snapshot pages, expected %d", len(messages), expectedCount)
		}
		for _, message := range messages {
			message.ReleaseBytes()
		}
		for _, pool := range []*budget.Pool{front.gatewayMemory, running.data.GetMemory()} {
			for sizeBytes, isExpected := range map[int]bool{plan.ClientBytes / 2: true, plan.ClientBytes: false} {
				request := pool.NewShare().NewReservation()
				if isReserved := request.Reserve(sizeBytes); isReserved != isExpected {
					t.Errorf("Reserve(%d) has returned %t at a budget of %d bytes, expected %t", sizeBytes, isReserved, expectedBytes, isExpected)
				}
				request.Close()
			}
		}
		n.waitForMetric(fmt.Sprintf("\ntidemark_client_connection_limit %d\n", expectedBytes/bytesPerConnection))
	}
}
