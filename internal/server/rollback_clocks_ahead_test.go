package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// findMissedRollback reboots a node twice at clockOffset, and then with a correct clock on an earlier snapshot.
// It returns nil if a client that has written in between gets history_collected.
func findMissedRollback(t *testing.T, clockOffset time.Duration) error {
	t.Helper()
	testkit.SkipIfShort(t)
	n := startCluster(t, 1)[0]
	n.config.ClockOffset = clockOffset
	snapshots := takeSnapshots(n)
	n.waitForHeartbeats(1)
	stopNodes(n)
	rebootStoppedNodes(n)
	database := n.dialClient()
	requireValue(database.Put(newContext(t), []byte("c"), []byte("delivered"), client.WriteOptions{}))
	stopNodes(n)
	n.config.DataDirectory, n.config.ClockOffset = snapshots[0], 0
	rebootStoppedNodes(n)

	// The client confirms a rollback in the background.
	const heartbeatCount = 3
	var result client.GetResult
	var err error
	for range heartbeatCount {
		n.waitForHeartbeats(1)
		if result, err = database.Get(newContext(t), []byte("c"), client.ReadOptions{}); errors.Is(err, client.ErrHistoryCollected) {
			return nil
		}
	}
	testkit.RequireNoError(t, err)
	return fmt.Errorf("%d heartbeats after the rollback, a get of the client's put has IsFound %t, expected history_collected", heartbeatCount, result.IsFound)
}

func TestKnownIssueClientMissesARollbackAfterClocksAhead(t *testing.T) {
	testkit.RequireKnownIssue(t, findMissedRollback(t, time.Hour))
}
