package budget

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The pool is that of a --memory of 256 MiB. Each stalled client has requested as many values as it may, and reads none.
func TestKnownIssueStalledClientsGetLargeRequestsRefused(t *testing.T) {
	const poolBytes, stalledCount, replyBytes = 48 << 20, 24, 1 << 20
	pool := NewPool(poolBytes)
	reserveReply := func(share *Share) bool {
		reservation := share.NewReservation()
		return reservation.Reserve(replyBytes)
	}
	if !reserveReply(NewPool(poolBytes).NewShare()) {
		t.Fatal("an empty pool refuses the reply")
	}
	for range stalledCount {
		share := pool.NewShare()
		for range poolBytes / replyBytes {
			reserveReply(share)
		}
	}
	var violation error
	if !reserveReply(pool.NewShare()) {
		violation = fmt.Errorf("a connection's only reply is refused, while %d others hold %d bytes", stalledCount, pool.GetUsedBytes())
	}
	testkit.RequireKnownIssue(t, violation)
}
