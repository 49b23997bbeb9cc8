package e2e

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// A row expires every 100 ms, for longer than the test's context lasts. Each run takes until one of its rows has expired.
func TestKnownIssueTransactionStarvesWhileItsRowsExpire(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const rowCount, maxRunCount = 5000, 8
	c := transactionCluster{Cluster: clustertest.Start(t, localcluster.Config{NodeCount: 1})}
	db, ctx := c.dialRegion(t, localcluster.RegionUSEast), clustertest.NewContext(t)
	writes := make([]client.CommitWrite, rowCount)
	for i := range writes {
		writes[i] = client.CommitWrite{Key: fmt.Appendf(nil, "session/%04d", i), TTL: time.Duration(i+1) * 100 * time.Millisecond}
	}
	_, err := db.Commit(ctx, client.CommitRequest{Writes: writes})
	testkit.RequireNoError(t, err)

	runCount, errStarved := 0, fmt.Errorf("the transaction has not committed in %d runs, although no other caller writes", maxRunCount)
	_, err = db.Transact(ctx, func(transaction *client.Transaction) error {
		if runCount++; runCount > maxRunCount {
			return errStarved
		}
		for item, scanErr := range transaction.Scan(ctx, client.ScanRequest{Prefix: []byte("session/")}) {
			for isFound := true; isFound && scanErr == nil; time.Sleep(10 * time.Millisecond) {
				var result client.GetResult
				result, scanErr = db.Get(ctx, item.Key, client.ReadOptions{})
				isFound = result.IsFound
			}
			transaction.Put([]byte("oldest-session"), item.Key)
			return scanErr
		}
		return errors.New("all rows have expired")
	})
	if !errors.Is(err, errStarved) {
		testkit.RequireNoError(t, err)
	}
	testkit.RequireKnownIssue(t, err)
}
