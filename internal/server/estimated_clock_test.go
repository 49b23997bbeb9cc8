package server

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	v1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// A send timestamp from a wall clock that is ahead would let a delayed write start after its timeout.
func TestTopologyBeforeAWriteHasNoEstimatedClock(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 3)
	n := nodes[0]
	stopNodes(n)
	stopNodes(nodes[1:]...)
	testkit.RequireNoError(t, os.RemoveAll(n.getTimeAnchorPath()))
	n.config.ClockOffset = time.Hour
	directory := v1.NewDirectoryClient(n.startNode().dialNode())
	checkClock := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		response, err := directory.GetTopology(apiconvert.WithSendTimestamp(ctx, 0), &v1.GetTopologyRequest{})
		if lead := time.Until(time.Unix(0, response.GetTopology().GetClock())); lead > time.Minute {
			t.Fatalf("the clock of the topology is %v ahead, expected the cluster time or an error", lead)
		}
		return err == nil
	}
	n.waitForHTTP("/v1/get?key=a&min_timestamp=1&route=local", "", "read_timestamp")
	checkClock()
	nodes[1].startNode()
	nodes[2].startNode()
	testkit.WaitUntil(t, testTimeout, "a topology with the cluster time", checkClock)
}
