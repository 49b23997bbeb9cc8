package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueWriteVisitsASlowFormerLeaseholderAfterItsEstimateExpires(t *testing.T) {
	var violation error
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
		time.Sleep(4 * time.Second)
		startedAt := time.Now()
		putKey(t, db, "a", "2")
		if duration := time.Since(startedAt); duration > 50*time.Millisecond {
			violation = fmt.Errorf("the write took %v, 4 s after its lease left the slow node", duration)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
