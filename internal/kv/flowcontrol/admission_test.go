package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestAdmissionFollowsThroughputOnlyAfterAQueueGrows(t *testing.T) {
	const interval, maxBytes, acknowledgedBytes = 200 * time.Millisecond, 64 << 20, 4 << 20
	var a Admission
	var now hlc.Instant
	expectLimit := func(expected int64, elapsed time.Duration, latencies ...time.Duration) {
		t.Helper()
		for _, latency := range latencies {
			a.RecordAcknowledgement(acknowledgedBytes*int64(elapsed/interval)/int64(len(latencies)), latency)
		}
		now = now.Add(elapsed)
		if a.UpdateLimit(now, maxBytes); a.limitBytes.Load() != expected {
			t.Fatalf("after latencies %v the limit is %d, expected %d", latencies, a.limitBytes.Load(), expected)
		}
	}
	a.acknowledged.averageBytes = 2 * acknowledgedBytes
	expectLimit(maxBytes, interval, 10*time.Second, 70*time.Millisecond)
	// The queue that a pause has left shrinks.
	expectLimit(maxBytes, interval, 900*time.Millisecond)
	expectLimit(maxBytes, interval, 600*time.Millisecond)
	expectLimit(maxBytes, interval, 300*time.Millisecond)
	expectLimit(maxBytes, interval, 450*time.Millisecond)
	expectLimit(2*acknowledgedBytes, interval, time.Second, 500*time.Millisecond)
	// Neither a long interval nor one without a rejection raises the limit.
	expectLimit(2*acknowledgedBytes, 5*interval, 70*time.Millisecond)
	if a.ReserveBytes(2*acknowledgedBytes+1) || !a.ReserveBytes(2*acknowledgedBytes) {
		t.Fatal("the limit is not enforced exactly")
	}
	expectLimit(2*acknowledgedBytes, interval, 70*time.Millisecond)
	expectLimit(2*acknowledgedBytes, limitHoldTime-interval, 70*time.Millisecond)
	expectLimit(maxBytes, interval, 70*time.Millisecond)
}

func TestLargeRequestsLeaveAPartOfTheLimitToSmallOnes(t *testing.T) {
	const largeBytes, smallBytes = 1 << 20, 1 << 10
	var a Admission
	countAdmitted := func(sizeBytes int64) (count int) {
		for a.ReserveBytes(sizeBytes) {
			count++
		}
		return count
	}
	a.SetLimit(16 << 20)
	largeCount := countAdmitted(largeBytes)
	a.SetLimit(2 << 20)
	if smallCount := countAdmitted(smallBytes); largeCount != 16 || smallCount != 128 {
		t.Fatalf("%d large and %d small requests are admitted, expected 16 and 128", largeCount, smallCount)
	}
	for range largeCount {
		a.ReleaseBytes(largeBytes)
	}
	if smallCount := countAdmitted(smallBytes); smallCount != 2048-128 {
		t.Fatalf("%d more small requests are admitted, expected them to stop at the limit", smallCount)
	}
}

func TestReleaseAllEndsSmallAndLargeReservations(t *testing.T) {
	var a Admission
	var reservations Reservations
	a.SetLimit(1 << 30)
	for _, sizeBytes := range []int64{1, maxSmallRequestBytes + 1} {
		a.ReserveBytes(sizeBytes)
		reservations.AddRequest(sizeBytes)
	}
	if a.ReleaseAll(reservations); a.GetPendingBytes() != 0 || a.largeBytes.Load() != 0 {
		t.Errorf("%d bytes stay reserved, %d of them in large requests; expected none", a.GetPendingBytes(), a.largeBytes.Load())
	}
}

func TestSlowNodeRefusesWritesBeforeTheyWouldTimeOut(t *testing.T) {
	t.Run("large writes at 1 MB/s", func(t *testing.T) { checkLatencyUnderOverload(t, 100_000, 3, 2) })
	t.Run("small writes at 300 KB/s", func(t *testing.T) { checkLatencyUnderOverload(t, 1500, 60, 40) })
}

// checkLatencyUnderOverload takes the counts of writes per interval.
func checkLatencyUnderOverload(t *testing.T, sizeBytes int64, offeredCount, acknowledgedCount int) {
	t.Helper()
	const interval = 200 * time.Millisecond
	var a Admission
	var admittedAt []hlc.Instant
	for now := hlc.Instant(interval); now.Sub(0) < time.Minute; now = now.Add(interval) {
		a.UpdateLimit(now, 64<<20)
		for range offeredCount {
			if a.ReserveBytes(sizeBytes) {
				admittedAt = append(admittedAt, now)
			}
		}
		if latency := now.Sub(admittedAt[0]); latency > 3*time.Second {
			t.Fatalf("a write is acknowledged after %s, expected a refusal", latency)
		}
		for range acknowledgedCount {
			a.RecordAcknowledgement(sizeBytes, now.Sub(admittedAt[0]))
			a.ReleaseBytes(sizeBytes)
			admittedAt = admittedAt[1:]
		}
	}
}

func TestRisingLatencyWithinOneBatchLowersNoLimit(t *testing.T) {
	const interval, sizeBytes, batchLength, maxBytes = 200 * time.Millisecond, 1 << 20, 15, 64 << 20
	var a Admission
	var now hlc.Instant
	a.SetLimit(maxBytes)
	for batchIndex := range 3 {
		startedAt := now
		for range batchLength {
			if !a.ReserveBytes(sizeBytes) {
				t.Fatalf("a write of batch %d is refused", batchIndex)
			}
		}
		for range batchLength {
			now = now.Add(interval)
			a.RecordAcknowledgement(sizeBytes, now.Sub(startedAt))
			a.ReleaseBytes(sizeBytes)
			a.UpdateLimit(now, maxBytes)
		}
	}
}
