package store

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

func TestAdmissionFollowsThroughputOnlyAfterAQueueGrows(t *testing.T) {
	const interval, maxBytes, acknowledgedBytes = 200 * time.Millisecond, 64 << 20, 4 << 20
	var a admission
	var now hlc.Instant
	expectLimit := func(expected int64, elapsed time.Duration, latencies ...time.Duration) {
		t.Helper()
		for _, latency := range latencies {
			a.recordAcknowledgement(acknowledgedBytes*int64(elapsed/interval)/int64(len(latencies)), latency)
		}
		now = now.Add(elapsed)
		if a.updateLimit(now, maxBytes); a.limitBytes.Load() != expected {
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
	if a.reserveBytes(2*acknowledgedBytes+1) || !a.reserveBytes(2*acknowledgedBytes) {
		t.Fatal("the limit is not enforced exactly")
	}
	expectLimit(2*acknowledgedBytes, interval, 70*time.Millisecond)
	expectLimit(2*acknowledgedBytes, limitHoldTime-interval, 70*time.Millisecond)
	expectLimit(maxBytes, interval, 70*time.Millisecond)
}
