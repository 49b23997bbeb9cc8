package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The client cannot tell this write from one that preceded the call, on a leaseholder whose clock is ahead.
func TestKnownIssueReadOnlyTransactionRunsAgainAfterAConcurrentWrite(t *testing.T) {
	var violation error
	runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
		t.Helper()
		runCount := 0
		_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
			readInTransaction(t, transaction, "a")
			if runCount++; runCount == 1 {
				putKey(t, writer, "z/1", "new")
			}
			readInTransaction(t, transaction, "z/1")
			return nil
		})
		if testkit.RequireNoError(t, err); runCount > 1 {
			violation = fmt.Errorf("the read-only function ran %d times, expected once", runCount)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

// No timestamp has both the old row of "a" and the row of "z/1" that was acknowledged before the call.
func TestReadOnlyTransactionRunsAgainIfNoSnapshotHasItsFirstRead(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		cluster.Split("m")
		cluster.MoveLease("a", 1)
		cluster.MoveLease("z", 2)
		time.Sleep(time.Second)
		cluster.GetNode(2).SetClockOffset(300 * time.Millisecond)
		db, earlierWriter, laterWriter := dialNode(t, cluster, 3), dialNode(t, cluster, 3), dialNode(t, cluster, 3)
		earlierTimestamp := putKey(t, earlierWriter, "z/1", "new")
		var runs []string
		_, err := runTransaction(t.Context(), db, func(transaction *transactionRun) error {
			rows := readInTransaction(t, transaction, "a")
			if len(runs) == 0 && putKey(t, laterWriter, "a", "new") >= earlierTimestamp {
				t.Fatalf("the put of a is not below that of z/1, at %d", earlierTimestamp)
			}
			runs = append(runs, rows+readInTransaction(t, transaction, "z/1"))
			return nil
		})
		if testkit.RequireNoError(t, err); len(runs) != 2 || runs[1] != "[a=new][z/1=new]" {
			t.Errorf("the runs have read %q, expected a second one with both puts", runs)
		}
	})
}
