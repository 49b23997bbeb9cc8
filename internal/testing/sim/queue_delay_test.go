package sim

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestPostponedTimersViolateNoGuarantee(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	batch := Batch{FirstSeed: 1, SeedCount: 10, WorkerCount: 1, MaxFailureCount: 1, HasQueueDelays: true}
	summary := RunBatch(batch)
	for _, failure := range summary.Failures {
		t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -queue-delays -seed %[1]d", failure.Seed, failure.Err)
	}
	if summary.Counts[CounterQueueDelay] == 0 {
		t.Errorf("no seed has reached %q", CounterQueueDelay)
	}
}
