package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The canceled write may still commit until its timeout, and must not overwrite a later one.
func TestKnownIssueCanceledWriteBlocksItsKey(t *testing.T) {
	runFenceTest(t, func(t *testing.T, cluster *fakecluster.Cluster, db *router.Client) {
		defer delayWrites(cluster)()
		putDelayedValue(newCanceledContext(t), t, db, router.WriteOptions{})
		var violation error
		if _, err := db.Put(router.WithTimeout(t.Context(), time.Second), []byte("a"), nil, router.WriteOptions{}); err != nil {
			expectError(t, err, router.ErrUnavailable)
			violation = fmt.Errorf("the next put has failed, although its range is available: %w", err)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}
