package frontend

import (
	"testing"
	"time"
)

func TestStopWaitsForPeriodicHealthChecks(t *testing.T) {
	const step = 10 * time.Millisecond
	for name, test := range map[string]struct {
		userAgent        string
		interval         time.Duration
		checkCount       int
		continuesChecks  bool
		minWait, maxWait time.Duration
	}{
		"one request":                {"curl/8.5.0", time.Second, 1, false, 0, 0},
		"two requests":               {"curl/8.5.0", 4 * time.Second, 2, false, 0, 0},
		"one check without a second": {"", time.Second, 1, false, 5 * time.Second, 6 * time.Second},
		"two distant requests":       {"", 10 * time.Second, 2, false, 0, 0},
		"a loop that ended":          {"", 200 * time.Millisecond, 20, false, 0, time.Second / 2},
		"a new HAProxy":              {"", 2 * time.Second, 2, true, 6 * time.Second, 7 * time.Second},
		"two backends":               {"", time.Second, 20, true, 6 * time.Second, 7 * time.Second},
		"every 5 s":                  {"", 5 * time.Second, 20, true, 15 * time.Second, 17 * time.Second},
	} {
		var checkers healthCheckers
		now := time.Now()
		for range test.checkCount {
			now = now.Add(test.interval)
			checkers.recordCheck("127.0.0.1:1", test.userAgent, now)
		}
		for range 2 * maxIntervalCount {
			checkers.recordCheck("127.0.0.2:2", "curl", now)
		}
		checkers.recordStop(now)
		var wait time.Duration
		for ; checkers.hasPendingChecker(now.Add(wait)); wait += step {
			if test.continuesChecks && wait%test.interval == 0 {
				checkers.recordCheck("127.0.0.1:3", test.userAgent, now.Add(wait))
			}
		}
		if wait < test.minWait || wait > max(test.maxWait, checkDelayAllowance) {
			t.Errorf("%s: the stop waits for %s, expected %s to %s", name, wait, test.minWait, test.maxWait)
		}
	}
}

// A new load balancer has sent too few checks to show that they are periodic.
func TestStopWaitsForANewLoadBalancer(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 2 * time.Second, maxDocumentedInterval} {
		for checkCount := 1; checkCount <= 2; checkCount++ {
			var checkers healthCheckers
			now := time.Now()
			for range checkCount {
				now = now.Add(interval)
				checkers.recordCheck("127.0.0.1:1", "", now)
			}
			checkers.recordStop(now)
			for failedCount := range failedCheckCount {
				if now = now.Add(interval); !checkers.hasPendingChecker(now) {
					t.Errorf("after %d checks every %v, the node stops when only %d have failed", checkCount, interval, failedCount)
				}
				checkers.recordCheck("127.0.0.1:1", "", now)
			}
			if checkers.hasPendingChecker(now.Add(2 * usualInterval)) {
				t.Errorf("after %d checks every %v, the node waits although %d have failed", checkCount, interval, failedCheckCount)
			}
		}
	}
}

func TestStopIgnoresACallerThatHasNotCheckedBefore(t *testing.T) {
	var checkers healthCheckers
	now := time.Now()
	checkers.recordStop(now)
	if checkers.recordCheck("127.0.0.1:1", "", now); checkers.hasPendingChecker(now) {
		t.Error("the stop waits for a caller whose first check has failed")
	}
}
