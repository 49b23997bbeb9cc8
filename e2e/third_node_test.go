package e2e

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The copies take longer than the 20 s for which a restarted node waits.
func TestThirdNodeIsReadyOnlyWithItsCopies(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	runThirdNodeJoin(t, false)
}

func TestRestartedThirdNodeIsReadyOnlyWithItsCopies(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	runThirdNodeJoin(t, true)
}

func runThirdNodeJoin(t *testing.T, hasRestart bool) {
	t.Helper()
	const rangeCount, dataBytes, copyDuration = 60, 12_000_000, 30 * time.Second
	cluster := clustertest.Start(t, localcluster.Config{
		NodeCount: 2, HasFaultInjection: true, Sample: localcluster.Sample{RangeCount: rangeCount, KeyCount: dataBytes / 1000, ValueBytes: 1000},
	})
	ctx := clustertest.NewContext(t)
	for _, process := range cluster.ListProcesses() {
		testkit.RequireNoError(t, process.SetFaults(ctx, faults.Faults{NetworkFaults: faults.NetworkFaults{NetworkBytesPerSecond: dataBytes / 2 / int64(copyDuration/time.Second)}}))
	}
	third, err := cluster.AddNode(ctx, localcluster.RegionEUWest)
	testkit.RequireNoError(t, err)
	node, err := third.NewRPCClient()
	testkit.RequireNoError(t, err)
	defer node.Close()
	if hasRestart {
		testkit.WaitUntil(t, clustertest.Timeout, "the third node has a replica", func() bool {
			response, _ := node.GetNodeStatus(ctx, &tidemarkv1.GetNodeStatusRequest{})
			return response.GetStatus().GetReplicaCount() > 0
		})
		testkit.RequireNoError(t, third.Kill())
		testkit.RequireNoError(t, third.Restart())
	}
	var status *tidemarkv1.NodeStatus
	testkit.WaitUntil(t, clustertest.Timeout, "the third node is ready", func() bool {
		response, _ := node.GetNodeStatus(ctx, &tidemarkv1.GetNodeStatusRequest{})
		status = response.GetStatus()
		return status.GetIsReady()
	})
	if status.GetReplicaCount() != rangeCount {
		t.Errorf("the third node is ready with %d replicas, expected %d", status.GetReplicaCount(), rangeCount)
	}
}
