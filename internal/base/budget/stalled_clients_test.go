package budget

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// reserveBesideStalledClients uses the pool of a --memory of 256 MiB. Each stalled client has requested as many values as it may, and reads none.
func reserveBesideStalledClients(t *testing.T, stalledCount int) error {
	t.Helper()
	const poolBytes = 48 * mebibyte
	pool := NewPool(poolBytes)
	for range stalledCount {
		fillShare(pool.NewShare(), mebibyte, false)
	}
	isAdmitted := newReservation(pool.NewShare()).Reserve(mebibyte)
	if oversizedBytes := pool.oversizedBytes.Load(); oversizedBytes > poolBytes/4*3 {
		t.Fatalf("the oversized requests hold %d bytes, expected at most three quarters of %d", oversizedBytes, poolBytes)
	}
	if !isAdmitted {
		return fmt.Errorf("a connection's only reply is refused, while %d others hold %d bytes", stalledCount, pool.GetUsedBytes())
	}
	return nil
}

func TestStalledClientsLeaveMemoryForAnotherClientsLargeRequest(t *testing.T) {
	for stalledCount := range 41 {
		testkit.RequireNoError(t, reserveBesideStalledClients(t, stalledCount))
	}
}

func TestKnownIssueStalledClientsGetLargeRequestsRefused(t *testing.T) {
	testkit.RequireKnownIssue(t, reserveBesideStalledClients(t, 100))
}
