package server

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkLeaseLeaves returns an error unless another node than holder serves the strong reads of the key "a" within 3 s.
func (n *testNode) checkLeaseLeaves(holder *testNode) error {
	holderText := fmt.Sprintf(`"node_id":%d,`, holder.getID())
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if status, reply := n.callHTTP("/v1/get?key=a", ""); status == http.StatusOK && !strings.Contains(reply, holderText) {
			return nil
		}
	}
	return fmt.Errorf("node %d has kept its lease, expected a handover", holder.getID())
}

// A commit crosses a link four times: in its upload, its forwarding, and its replication to two followers.
// A repeat after a handover needs at least two more transfers. A stall of the machine can delay one trial, but none can shorten it.
// A trial without a handover after the commit does not count, because it has not needed the grace period.
func TestLargeCommitOnASlowNetworkIsReplicatedOnce(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const bytesPerSecond, valueCount, valueBytes, maxTransferCount, trialCount = 5_000_000, 4, 1_000_000, 5, 8
	var writes []string
	for index := range valueCount {
		writes = append(writes, fmt.Sprintf(`{"key": "a%d", "value": %q}`, index, strings.Repeat("x", valueBytes)))
	}
	body := `{"timeout": "12s", "writes": [` + strings.Join(writes, ",") + `]}`
	const maxDuration = maxTransferCount * valueCount * valueBytes * time.Second / bytesPerSecond
	for range trialCount {
		var err error
		t.Run("trial", func(t *testing.T) { // Its nodes stop before the next trial.
			gateway, holder, follower := startClusterWithRemoteLease(t)
			for _, n := range []*testNode{gateway, holder, follower} {
				n.expectHTTP("/v1/faults", fmt.Sprintf(`{"network_bytes_per_second": %d}`, bytesPerSecond), http.StatusOK, "network_bytes_per_second")
			}
			if err = gateway.checkPromptWrite("/v1/commit", body, maxDuration); err == nil {
				err = gateway.checkLeaseLeaves(holder)
			}
		})
		if err == nil {
			return
		}
		t.Log(err)
	}
	t.Errorf("none of %d commits has succeeded within %v and before a handover", trialCount, maxDuration)
}
