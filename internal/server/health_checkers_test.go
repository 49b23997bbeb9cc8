package server

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestStopWaitsForPeriodicHealthChecks(t *testing.T) {
	const step = 10 * time.Millisecond
	for name, test := range map[string]struct {
		interval         time.Duration
		checkCount       int
		continuesChecks  bool
		minWait, maxWait time.Duration
	}{
		"one request":          {time.Second, 1, false, 0, 0},
		"two distant requests": {10 * time.Second, 2, false, 0, 0},
		"a loop that ended":    {200 * time.Millisecond, 20, false, 0, time.Second / 2},
		"a new HAProxy":        {2 * time.Second, 2, true, 6 * time.Second, 7 * time.Second},
		"two backends":         {time.Second, 20, true, 6 * time.Second, 7 * time.Second},
		"every 5 s":            {5 * time.Second, 20, true, 15 * time.Second, 17 * time.Second},
	} {
		var checkers healthCheckers
		now := time.Now()
		for range test.checkCount {
			now = now.Add(test.interval)
			checkers.recordCheck("127.0.0.1:1", "", now)
		}
		for range 2 * maxIntervalCount {
			checkers.recordCheck("127.0.0.1:2", "curl", now)
		}
		checkers.recordStop(now)
		var wait time.Duration
		for ; checkers.hasPendingChecker(now.Add(wait)); wait += step {
			if test.continuesChecks && wait%test.interval == 0 {
				checkers.recordCheck("127.0.0.1:3", "", now.Add(wait))
			}
		}
		if wait < test.minWait || wait > max(test.maxWait, checkDelayAllowance) {
			t.Errorf("%s: the stop waits for %s, expected %s to %s", name, wait, test.minWait, test.maxWait)
		}
	}
}

// The node cannot tell the first check of a load balancer from a request by hand.
func TestKnownIssueStopIgnoresTheFirstCheckOfALoadBalancer(t *testing.T) {
	var checkers healthCheckers
	now := time.Now()
	checkers.recordCheck("127.0.0.1:1", "", now)
	checkers.recordStop(now)
	var violation error
	if !checkers.hasPendingChecker(now) {
		violation = errors.New("the node stops before a caller that has seen it ready can check again")
	}
	testkit.RequireKnownIssue(t, violation)
}
