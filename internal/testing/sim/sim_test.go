package sim

import (
	"bytes"
	"flag"
	"runtime"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var seedCount = flag.Int("seeds", 1500, "number of seeds that TestRandomSeeds runs")

func TestRandomSeeds(t *testing.T) { runRandomSeeds(t, false) }

// The wrong staleness is the subject of TestKnownIssuePauseThatNoClockShowsHidesWrites.
func TestHiddenPausesBreakOnlyStaleness(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	runRandomSeeds(t, true)
}

// runRandomSeeds also requires the seeds to reach every rare path, since a check that never runs cannot fail.
func runRandomSeeds(t *testing.T, hidesPauses bool) {
	t.Helper()
	batch := Batch{FirstSeed: 1, SeedCount: *seedCount, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, HidesPauses: hidesPauses}
	if testing.Short() {
		batch.SeedCount /= 50
	}
	expected := []Counter{
		CounterAcknowledgedWrite, CounterAmbiguousWrite, CounterFollowerRead, CounterStrongRead, CounterOnDemandRead,
		CounterReadAcrossDeletion, CounterReadInvalidated, CounterElection, CounterTakeover, CounterTransfer, CounterSplit,
		CounterRangeDelete, CounterExpiringPut, CounterWatchedChange, CounterWatchedExpiration, CounterWatchRelease, CounterWatchCatchUp,
		CounterSnapshot, CounterFullUpdate, CounterDeletion, CounterExcision, CounterCheckpoint, CounterFailedSync, CounterEmptyDisk,
		CounterOldDiskDetected, CounterDecommission, CounterAvailableRange, CounterKeptClosedTimestamp, CounterSyncWindowCrash,
		CounterHistoryHold, CounterNonVoter, CounterSingleRangeCommit, CounterCrossRangeCommit, CounterRepeatedAttempt, CounterConflict,
		CounterCoordinatorCrash, CounterPartRecovery, CounterIncrement, CounterAddition, CounterConfirmation,
		CounterMerge, CounterAbortedMerge, CounterStreamedEntry,
		CounterRollback, CounterFinalization, CounterMissedFinalization, CounterTwoRegionWrite,
	}
	for _, code := range []meta.Code{
		meta.CodeConditionFailed, meta.CodeTimestampRefused, meta.CodeNotClosed, meta.CodeNoLocalReplica, meta.CodeHistoryCollected,
		meta.CodeUnavailable, meta.CodeOverloaded, meta.CodeOutcomeUnknown, meta.CodeNotLeaseholder, meta.CodeRangeMismatch,
		meta.CodeWriteExpired, meta.CodeRequestIDExpired,
	} {
		expected = append(expected, getErrorCounter(code))
	}
	// Any change of the protocol changes which seeds reach a rare path, so a few more run if one is missing.
	const extraSeedCount, maxExtraBatchCount = 10, 49
	for extraCount := 0; len(expected) > 0 && extraCount <= maxExtraBatchCount; extraCount++ {
		summary := RunBatch(batch)
		for _, failure := range summary.ExpectedFailures {
			t.Logf("seed %d: expected failure: %v", failure.Seed, failure.Err)
		}
		for _, failure := range summary.Failures {
			t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -hide-pauses=%t -seed %d", failure.Seed, failure.Err, hidesPauses, failure.Seed)
		}
		expected = slices.DeleteFunc(expected, func(counter Counter) bool { return summary.Counts[counter] > 0 })
		batch.FirstSeed, batch.SeedCount = batch.FirstSeed+Seed(batch.SeedCount), extraSeedCount
	}
	t.Logf("%d seeds have run", batch.FirstSeed-1)
	if len(expected) > 0 {
		t.Errorf("no seed has reached %q", expected)
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	fingerprints := map[uint32]bool{}
	const replayCount = 10
	for seed := range Seed(replayCount) {
		var firstTrace, secondTrace bytes.Buffer
		untraced, first, second := Run(seed, nil), Run(seed, &firstTrace), Run(seed, &secondTrace)
		if first.Fingerprint != untraced.Fingerprint || second.Fingerprint != untraced.Fingerprint {
			t.Errorf("seed %d has the fingerprints %x, %x and %x", seed, untraced.Fingerprint, first.Fingerprint, second.Fingerprint)
		}
		if !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
			t.Errorf("seed %d has two traces, of %d and %d bytes", seed, firstTrace.Len(), secondTrace.Len())
		}
		fingerprints[untraced.Fingerprint] = true
	}
	if len(fingerprints) != replayCount {
		t.Errorf("%d seeds have %d distinct fingerprints", replayCount, len(fingerprints))
	}
}
