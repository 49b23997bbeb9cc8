package router_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The client cannot tell this write from one that preceded the call, on a leaseholder whose clock is ahead.
func TestKnownIssueReadOnlyTransactionRunsAgainAfterAConcurrentWrite(t *testing.T) {
	var violation error
	runWithClockAhead(t, func(t *testing.T, db, writer *router.Client) {
		t.Helper()
		runCount := 0
		_, err := db.Transact(t.Context(), func(transaction *router.Transaction) error {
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
