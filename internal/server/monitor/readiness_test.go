package monitor

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/peerhealth"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

func TestUnreadinessIsExplained(t *testing.T) {
	lagging := []store.LagSample{{Lag: time.Second, ReplicaCount: 9}, {Lag: 2 * time.Second, ReplicaCount: 1}}
	behind := []store.LagSample{{Lag: time.Second, ReplicaCount: 4}, {Lag: 4 * time.Second, ReplicaCount: 5}}
	slowDisk := &peerhealth.Degradation{Cause: peerhealth.CauseSync, Measured: time.Second}
	for _, test := range []struct {
		name         string
		status       store.Status
		isCacheCold  bool
		isCacheSmall bool
		liveDuration time.Duration
		expected     string
	}{
		{name: "caught up", status: store.Status{FollowerLags: lagging[:1]}},
		{name: "lagging", status: store.Status{FollowerLags: lagging}, expected: "is starting: its replicas are catching up"},
		{name: "lagging for long", status: store.Status{FollowerLags: lagging}, liveDuration: startupTimeout + 1},
		{name: "behind with all nodes", status: store.Status{FollowerLags: behind}, liveDuration: startupTimeout + 1},
		{name: "degraded", status: store.Status{FollowerLags: lagging, Degradation: slowDisk}, liveDuration: startupTimeout + 1},
		{
			name: "degraded and behind", status: store.Status{FollowerLags: behind, Degradation: slowDisk}, liveDuration: startupTimeout + 1,
			expected: "is degraded, and most of its replicas lag by over 3s: its log syncs take 1s, against 0s on its peers",
		},
		{
			name: "on probation and behind", liveDuration: startupTimeout + 1,
			status: store.Status{FollowerLags: behind, Degradation: &peerhealth.Degradation{Cause: peerhealth.CauseSync, HasEnded: true}},
		},
		{name: "cold", isCacheCold: true, liveDuration: startupTimeout + 1, expected: "is starting: it is loading its read cache"},
		{name: "cold snapshot", status: store.Status{Cache: mvcc.CacheStats{HasColdSpans: true}}, expected: "is starting: it is loading its read cache"},
		{name: "cold for long", isCacheCold: true, liveDuration: cacheLoadTimeout + 1},
		{name: "small and cold", isCacheCold: true, isCacheSmall: true, expected: "is starting: it is loading its read cache"},
		{name: "small and cold for long", isCacheCold: true, isCacheSmall: true, liveDuration: smallCacheLoadTimeout + 1},
		{name: "half of the peers cut off", status: store.Status{CutOffPeerCount: 3, LiveVotingPeerCount: 3}},
		{name: "only read-only peers reachable", status: store.Status{CutOffPeerCount: 2, LivePeerCount: 3}, expected: "cannot reach 2 of its 2 live peers"},
		{name: "most peers cut off", status: store.Status{CutOffPeerCount: 4, LiveVotingPeerCount: 2}, expected: "cannot reach 4 of its 6 live peers"},
	} {
		test.status.IsVerified = true
		condition := nodeCondition{
			status: &test.status, isLive: true, hasClusterFormed: true, isCacheLoaded: !test.isCacheCold, liveDuration: test.liveDuration, maxLag: time.Second,
			stallDuration: test.liveDuration, isCacheSmall: test.isCacheSmall,
		}
		if actual := condition.explainUnreadiness(condition.findStartupWork() == ""); actual != test.expected {
			t.Errorf("%s: the reason is %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestStartupTimeoutCountsFromTheLastProgress(t *testing.T) {
	newStatus := func(laggingCount, lagSeconds int) store.Status {
		return store.Status{FollowerLags: []store.LagSample{{Lag: time.Duration(lagSeconds) * time.Second, ReplicaCount: laggingCount}}}
	}
	const timeoutSeconds = int(startupTimeout / time.Second)
	for name, test := range map[string]struct {
		getStatus           func(second int) store.Status
		expectedReadySecond int
	}{
		"lag falls":                 {func(second int) store.Status { return newStatus(5, 91-second) }, 90},
		"unserved count falls":      {func(second int) store.Status { return store.Status{UnservedCount: 9 - second/10} }, 90},
		"lagging count falls to 1":  {func(second int) store.Status { return newStatus(max(10-second/10, 1), 5+second) }, 91 + timeoutSeconds},
		"lagging count is constant": {func(second int) store.Status { return newStatus(5, 5+second) }, 1 + timeoutSeconds},
		"count and lag oscillate":   {func(second int) store.Status { return newStatus(5+second%2, 5+second%3) }, 1 + timeoutSeconds},
	} {
		progress, second := newCatchUpProgress(time.Unix(0, 0)), 0
		for ; second <= test.expectedReadySecond; second++ {
			status, now := test.getStatus(second), time.Unix(int64(second), 0)
			status.IsVerified = true
			progress = progress.addSample(&status, time.Second, now)
			condition := nodeCondition{
				status: &status, isLive: true, hasClusterFormed: true, isCacheLoaded: true, maxLag: time.Second,
				liveDuration: now.Sub(progress.liveSince), stallDuration: now.Sub(progress.progressTime),
			}
			if condition.findStartupWork() == "" {
				break
			}
		}
		if second != test.expectedReadySecond {
			t.Errorf("%s: the node was unready for %d s, expected %d s", name, second, test.expectedReadySecond)
		}
	}
}
