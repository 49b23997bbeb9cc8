package server

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// Until the node has measured a queue, only its memory limits what it admits. The disk takes about one commit a second on any machine.
func TestKnownIssueBurstOfLargeCommitsTimesOut(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const callerCount, keyCount = 200, 10_000
	var request client.CommitRequest
	for index := range keyCount {
		request.Writes = append(request.Writes, client.CommitWrite{Key: fmt.Appendf(nil, "a%09d", index), Value: []byte("booked")})
	}
	testkit.SearchForKnownIssue(t, func() error {
		n := createCluster(t, 1)[0] // The node of an earlier trial has lowered its limit.
		db := requireValue(client.Dial(newContext(t), client.Config{Addresses: []string{n.config.ListenAddress}}))
		defer db.Close()
		n.expectHTTP("/v1/faults", `{"disk_bytes_per_second": 250000}`, http.StatusOK, "disk_bytes_per_second")
		defer n.expectHTTP("/v1/faults", `{}`, http.StatusOK, "")
		var unknownCount atomic.Int64
		var callers sync.WaitGroup
		for range callerCount {
			callers.Go(func() {
				_, err := db.Commit(t.Context(), request)
				if requestErr, isFailed := errors.AsType[*client.Error](err); isFailed && requestErr.Code == meta.CodeOutcomeUnknown {
					unknownCount.Add(1)
				}
			})
		}
		if callers.Wait(); unknownCount.Load() > 0 {
			return fmt.Errorf("%d of %d commits got outcome_unknown, expected success or overloaded", unknownCount.Load(), callerCount)
		}
		return nil
	})
}
