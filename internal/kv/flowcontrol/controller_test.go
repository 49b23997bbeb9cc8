package flowcontrol

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func admitWrite(c *Controller, sizeBytes int64) bool {
	return c.Admit(Request{Class: ClassWrite, SizeBytes: sizeBytes}) == nil
}

func TestWriteLimitFollowsThroughputOnlyAfterAQueueGrows(t *testing.T) {
	const interval, maxBytes, acknowledgedBytes = 200 * time.Millisecond, 64 << 20, 4 << 20
	var a Controller
	var now hlc.Instant
	expectLimit := func(expected int64, elapsed time.Duration, latencies ...time.Duration) {
		t.Helper()
		for _, latency := range latencies {
			a.RecordAcknowledgement(acknowledgedBytes*int64(elapsed/interval)/int64(len(latencies)), latency)
		}
		now = now.Add(elapsed)
		if a.UpdateLimits(now, maxBytes, 0); a.classes[ClassWrite].limitBytes.Load() != expected {
			t.Fatalf("after latencies %v the limit is %d, expected %d", latencies, a.classes[ClassWrite].limitBytes.Load(), expected)
		}
	}
	a.writes.acknowledged.averageBytes = 2 * acknowledgedBytes
	expectLimit(maxBytes, interval, 10*time.Second, 70*time.Millisecond)
	// The queue that a pause has left shrinks.
	expectLimit(maxBytes, interval, 900*time.Millisecond)
	expectLimit(maxBytes, interval, 600*time.Millisecond)
	expectLimit(maxBytes, interval, 300*time.Millisecond)
	expectLimit(maxBytes, interval, 450*time.Millisecond)
	expectLimit(2*acknowledgedBytes, interval, time.Second, 500*time.Millisecond)
	// Neither a long interval nor one without a rejection raises the limit.
	expectLimit(2*acknowledgedBytes, 5*interval, 70*time.Millisecond)
	if admitWrite(&a, 2*acknowledgedBytes+1) || !admitWrite(&a, 2*acknowledgedBytes) {
		t.Fatal("the limit is not enforced exactly")
	}
	expectLimit(2*acknowledgedBytes, interval, 70*time.Millisecond)
	expectLimit(2*acknowledgedBytes, limitHoldTime-interval, 70*time.Millisecond)
	expectLimit(maxBytes, interval, 70*time.Millisecond)
}

func TestLargeRequestsLeaveAPartOfTheLimitToSmallOnes(t *testing.T) {
	const largeBytes, smallBytes = 1 << 20, 1 << 10
	var a Controller
	countAdmitted := func(sizeBytes int64) (count int) {
		for admitWrite(&a, sizeBytes) {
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
		a.Release(ClassWrite, largeBytes)
	}
	if smallCount := countAdmitted(smallBytes); smallCount != 2048-128 {
		t.Fatalf("%d more small requests are admitted, expected them to stop at the limit", smallCount)
	}
}

func TestReleaseAllEndsSmallAndLargeReservations(t *testing.T) {
	var a Controller
	var reservations Reservations
	a.SetLimit(1 << 30)
	for _, sizeBytes := range []int64{1, maxSmallRequestBytes + 1} {
		admitWrite(&a, sizeBytes)
		reservations.AddRequest(sizeBytes)
	}
	if a.ReleaseAll(reservations); a.GetPendingBytes() != 0 || a.classes[ClassWrite].largeBytes.Load() != 0 {
		t.Errorf("%d bytes stay reserved, %d of them in large requests; expected none", a.GetPendingBytes(), a.classes[ClassWrite].largeBytes.Load())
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
	var a Controller
	var admittedAt []hlc.Instant
	for now := hlc.Instant(interval); now.Sub(0) < time.Minute; now = now.Add(interval) {
		a.UpdateLimits(now, 64<<20, 0)
		for range offeredCount {
			if admitWrite(&a, sizeBytes) {
				admittedAt = append(admittedAt, now)
			}
		}
		if latency := now.Sub(admittedAt[0]); latency > 3*time.Second {
			t.Fatalf("a write is acknowledged after %s, expected a refusal", latency)
		}
		for range acknowledgedCount {
			a.RecordAcknowledgement(sizeBytes, now.Sub(admittedAt[0]))
			a.Release(ClassWrite, sizeBytes)
			admittedAt = admittedAt[1:]
		}
	}
}

func TestRisingLatencyWithinOneBatchLowersNoLimit(t *testing.T) {
	const interval, sizeBytes, batchLength, maxBytes = 200 * time.Millisecond, 1 << 20, 15, 64 << 20
	var a Controller
	var now hlc.Instant
	a.SetLimit(maxBytes)
	for batchIndex := range 3 {
		startedAt := now
		for range batchLength {
			if !admitWrite(&a, sizeBytes) {
				t.Fatalf("a write of batch %d is refused", batchIndex)
			}
		}
		for range batchLength {
			now = now.Add(interval)
			a.RecordAcknowledgement(sizeBytes, now.Sub(startedAt))
			a.Release(ClassWrite, sizeBytes)
			a.UpdateLimits(now, maxBytes, 0)
		}
	}
}

func TestRefusalNamesTheTimeInWhichItsClassDrains(t *testing.T) {
	var c Controller
	for now := hlc.Instant(testInterval); now.Sub(0) < 10*time.Second; now = now.Add(testInterval) {
		c.RecordAcknowledgement(1<<20, time.Millisecond)
		c.UpdateLimits(now, 10<<20, 0)
	}
	for admitWrite(&c, 1<<20) {
	}
	refusal := c.Admit(Request{Class: ClassWrite, SizeBytes: 1 << 20})
	if refusal.Reason != meta.ReasonWrites || (refusal.RetryAfter-2*time.Second).Abs() > 10*time.Millisecond {
		t.Errorf("10 MiB at 5 MiB/s are refused with reason %s and retry_after %v, expected writes and 2s", refusal.Reason, refusal.RetryAfter)
	}
	if refusal := c.Admit(Request{Class: ClassLeaseRead, SizeBytes: 1 << 20}); refusal != nil {
		t.Errorf("a read is refused beside the writes: %v", refusal)
	}
}

func TestNodeAdmitsAllPartsOfAWideTransactionOrNone(t *testing.T) {
	const partCount, partBytes = 20, 256 << 10
	var c Controller
	c.SetLimit(2 << 20)
	for _, test := range []struct {
		priority      hlc.Timestamp
		expectedCount int
	}{{10, partCount}, {20, partCount}, {30, 0}, {15, partCount}} {
		admittedCount := 0
		for range partCount {
			if c.Admit(Request{Class: ClassWrite, SizeBytes: partBytes, Priority: test.priority}) == nil {
				admittedCount++
			}
		}
		if admittedCount != test.expectedCount {
			t.Errorf("%d parts with priority %d are admitted, expected %d", admittedCount, test.priority, test.expectedCount)
		}
	}
	for c.Admit(Request{Class: ClassWrite, SizeBytes: partBytes, Priority: 1}) == nil {
		if c.GetPendingBytes() > 3*meta.MaxTransactionBytes {
			t.Fatalf("old transactions hold %d bytes, expected a bound", c.GetPendingBytes())
		}
	}
}

func TestPriorityFromAFastClockLeavesLaterTransactionsLimited(t *testing.T) {
	var c Controller
	c.SetLimit(2 << 20)
	admitPart := func(priority, expiration hlc.Timestamp) *meta.Error {
		step := meta.Step{Priority: priority, Participants: make([]meta.Participant, maxNarrowPartCount+1)}
		step.ID.Attempt.Expiration = expiration
		return c.Admit(Request{Class: ClassWrite, SizeBytes: meta.MaxTransactionBytes, Priority: GetPriority(&step)})
	}
	if refusal := admitPart(hlc.MaxTimestamp, 15); refusal != nil {
		t.Fatalf("an idle node refuses a part with %v", refusal)
	}
	if admitPart(20, 25) == nil {
		t.Error("a full node admits the first part of a later transaction, expected a refusal")
	}
}
