package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueStrongReadAsksASlowFormerLeaseholder(t *testing.T) {
	runInVirtualTime(t, fakecluster.Config{}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		db := dialNode(t, cluster, 3)
		putKey(t, db, "a", "1")
		cluster.GetNode(1).SetUploadTimePerByte(8 * time.Millisecond)
		for range 20 {
			time.Sleep(time.Second)
			putKey(t, db, "a", "1")
		}
		cluster.MoveLease("", 2)
		expectEqual(t, "whether the former leaseholder seems degraded", db.IsDegraded(1), true)
		start := time.Now()
		getKey(t, db, "a", strong)
		var violation error
		if elapsed := time.Since(start); elapsed > 50*time.Millisecond {
			violation = fmt.Errorf("the strong read took %v", elapsed)
		}
		testkit.RequireKnownIssue(t, violation)
	})
}
