package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A commit crosses a link four times: in its upload, its forwarding, and its replication to two followers.
// A repeat after a handover needs three more transfers. A stall of the machine can delay one trial, but none can shorten it.
func TestLargeCommitOnASlowNetworkIsReplicatedOnce(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const bytesPerSecond, valueBytes, maxTransferCount, trialCount = 5_000_000, 1_000_000, 6, 5
	for _, valueCount := range []int{4, 8} {
		var writes []string
		for index := range valueCount {
			writes = append(writes, fmt.Sprintf(`{"key": "a%d", "value": %q}`, index, strings.Repeat("x", valueBytes)))
		}
		body := `{"timeout": "12s", "writes": [` + strings.Join(writes, ",") + `]}`
		maxDuration := time.Duration(maxTransferCount*valueCount*valueBytes) * time.Second / bytesPerSecond
		runTrial := func(t *testing.T) (err error) {
			t.Helper()
			t.Run("trial", func(t *testing.T) { // Its nodes stop before the next trial.
				gateway, holder, follower := startClusterWithRemoteLease(t)
				for _, n := range []*testNode{gateway, holder, follower} {
					n.expectHTTP("/v1/faults", fmt.Sprintf(`{"network_bytes_per_second": %d}`, bytesPerSecond), http.StatusOK, "network_bytes_per_second")
				}
				if err = gateway.checkPromptWrite("/v1/commit", body, maxDuration); err != nil {
					t.Log(err)
				}
			})
			return err
		}
		t.Run(fmt.Sprintf("%d MB", valueCount), func(t *testing.T) {
			t.Parallel()
			for range trialCount {
				if runTrial(t) == nil {
					return
				}
			}
			t.Errorf("none of %d commits has succeeded within %v", trialCount, maxDuration)
		})
	}
}
