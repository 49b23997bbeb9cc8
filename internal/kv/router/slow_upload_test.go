package router_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// This is TestSlowUploadsGoOnlyToTheLeaseholder at 80 kbit/s, a tenth of the rate that slowUploadTimePerByte assumes.
func TestKnownIssueVerySlowUploadsGoToAFollowerFirst(t *testing.T) {
	var violation error
	runInVirtualTime(t, fakecluster.Config{WrapAccepted: func(conn net.Conn) net.Conn { return slowConn{conn} }}, func(t *testing.T, cluster *fakecluster.Cluster) {
		t.Helper()
		db, value := dialNode(t, cluster, 1), string(make([]byte, 32<<10))
		for range 10 {
			putKey(t, db, "a", value)
			time.Sleep(50 * time.Millisecond)
		}
		if byteCount := cluster.GetNode(2).CountReceivedBytes() + cluster.GetNode(3).CountReceivedBytes(); byteCount >= len(value) {
			violation = fmt.Errorf("the followers have received %d bytes, expected less than one value of %d", byteCount, len(value))
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

// This is TestLargeWriteAvoidsANodeWhoseDelayExceedsItsUploadTime with a value whose assumed upload time exceeds the delay.
func TestKnownIssueVeryLargeWriteWaitsForASlowFormerLeaseholder(t *testing.T) {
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
		start := time.Now()
		putKey(t, db, "a", string(make([]byte, 250_000)))
		if duration := time.Since(start); duration > 50*time.Millisecond {
			violation = fmt.Errorf("the write takes %v, expected at most 50ms", duration)
		}
		cluster.GetNode(1).SetUploadTimePerByte(0)
		time.Sleep(time.Minute) // The throttled read must end before the bubble does.
	})
	testkit.RequireKnownIssue(t, violation)
}
