package store

import (
	"testing"
	"time"
)

func TestAdmissionFollowsThroughputOnlyWhileAQueueStands(t *testing.T) {
	const interval, maxBytes, acknowledgedBytes = 200 * time.Millisecond, 64 << 20, 4 << 20
	var a admission
	expectLimit := func(expected int64, latencies ...time.Duration) {
		t.Helper()
		for _, latency := range latencies {
			a.noteAcknowledgement(acknowledgedBytes/int64(len(latencies)), latency)
		}
		if a.updateLimit(interval, maxBytes); a.limitBytes.Load() != expected {
			t.Fatalf("after latencies %v the limit is %d, expected %d", latencies, a.limitBytes.Load(), expected)
		}
	}
	expectLimit(maxBytes)
	expectLimit(maxBytes, 10*time.Second, 70*time.Millisecond)
	expectLimit(2*acknowledgedBytes, time.Second, 500*time.Millisecond)
	if !a.admit(2*acknowledgedBytes) || a.admit(1) {
		t.Fatal("the limit is not enforced exactly")
	}
	expectLimit(2*acknowledgedBytes, 70*time.Millisecond)
	expectLimit(maxBytes, 70*time.Millisecond)
}
