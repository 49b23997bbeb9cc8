package router_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueOverloadedReadsRetryUntilTheirTimeout(t *testing.T) {
	const timeout = 3 * time.Second
	cluster := startCluster(t, fakecluster.Config{})
	for nodeID := range router.NodeID(3) {
		cluster.GetNode(nodeID + 1).SetLag(time.Hour)
	}
	cluster.GetNode(1).RefuseClosing()
	db, start := disableHedging(dialNode(t, cluster, 3)), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := db.Get(ctx, []byte("a"), stale)
	if err == nil {
		t.Fatal("the read succeeded, although no replica has closed its timestamp")
	}
	var violation error
	if elapsed := time.Since(start); elapsed > timeout/2 {
		violation = fmt.Errorf("the read failed after %v and %d refusals: %w", elapsed, cluster.GetNode(1).CountReads("overloaded"), err)
	}
	testkit.RequireKnownIssue(t, violation)
}
