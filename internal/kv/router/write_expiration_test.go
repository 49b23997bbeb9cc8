package router_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// CheckExpiration is the leaseholder's check of a write that has been delayed on its way. putKey has a timeout of testTimeout.
func TestKnownIssueLeaseholderAcceptsAWriteAfterItsTimeout(t *testing.T) {
	const maxAttemptCount = 10
	cluster := startCluster(t, fakecluster.Config{})
	violations := make(chan error, 1)
	cluster.GetNode(1).InterceptWrites(func(write *meta.Write, apply func() (hlc.Timestamp, *meta.Error)) (hlc.Timestamp, *meta.Error) {
		timestamp, err := apply()
		if deadline := timestamp.Add(testTimeout); err == nil && write.CheckExpiration(deadline) == nil && len(violations) == 0 {
			violations <- fmt.Errorf("the write may be proposed until %v after its timeout", write.Expiration.Sub(deadline))
		}
		return timestamp, err
	})
	// A late clock sample, as on a busy machine, lowers a client's expirations.
	for attemptCount := 0; attemptCount < maxAttemptCount && len(violations) == 0; attemptCount++ {
		putKey(t, dialNode(t, cluster, 1), "a", "1")
	}
	var violation error
	if len(violations) > 0 {
		violation = <-violations
	}
	testkit.RequireKnownIssue(t, violation)
}
