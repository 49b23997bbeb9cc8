package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runDistantRelayScenario delays the system leader and cuts the link between the other two nodes, the ends, for duration.
func runDistantRelayScenario(t *testing.T, delay, duration time.Duration, script func(s *scenario, ends []*machine)) {
	t.Helper()
	p := newParameters(3)
	p.regionLatency = time.Millisecond
	runScenario(t, p, func(s *scenario) {
		relay := s.findSystemLeader().machine
		ends := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == relay })
		s.slowDownNetwork(relay, slowNetwork{delay: delay}, duration)
		s.cutBothWays(ends[0], ends[1], allChannels, duration)
		script(s, ends)
	})
}

// checkLivenessBesideADistantRelay returns an error if an end of the failed link lacks its liveness after the handover.
func checkLivenessBesideADistantRelay(t *testing.T, delay time.Duration) (violation error) {
	t.Helper()
	const handoverDuration, checkDuration = 10 * time.Second, 20 * time.Second
	runDistantRelayScenario(t, delay, handoverDuration+checkDuration, func(s *scenario, ends []*machine) {
		s.runFor(handoverDuration)
		if s.waitUntil(checkDuration, func() bool { return !ends[0].process.node.IsLive() || !ends[1].process.node.IsLive() }) {
			violation = errors.Join(violation, fmt.Errorf("one of %v has no liveness at %v", ends, s.now))
		}
	})
	return violation
}

// The successor needs the former leader's vote, which it loses if that leader resumes its proposals first.
func TestDistantRelayHandsOverTheSystemGroup(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkLivenessBesideADistantRelay(t, 500*time.Millisecond))
}

// The round trip of every majority exceeds the election timeout.
func TestSystemGroupKeepsALeaderBesideAVeryDistantRelay(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkLivenessBesideADistantRelay(t, 600*time.Millisecond))
}

// One end of the link may lack its liveness at these delays, but the other nodes form a majority.
func TestMajorityStaysLiveBesideAVeryDistantRelay(t *testing.T) {
	t.Parallel()
	const handoverDuration, checkDuration = 10 * time.Second, 20 * time.Second
	for _, delay := range []time.Duration{700 * time.Millisecond, 900 * time.Millisecond, 1100 * time.Millisecond} {
		runDistantRelayScenario(t, delay, handoverDuration+checkDuration, func(s *scenario, ends []*machine) {
			s.runFor(handoverDuration)
			isStopped := s.waitUntil(checkDuration, func() bool { return !ends[0].process.node.IsLive() && !ends[1].process.node.IsLive() })
			oracle.Require(!isStopped, "neither of %v is live beside a relay with a delay of %v", ends, delay)
		})
	}
}

// A relayed heartbeat, its commit and its answer each have the delay, so the previous heartbeat expires first.
func TestKnownIssueRelayedHeartbeatsOutlastTheLivenessTTL(t *testing.T) {
	t.Parallel()
	testkit.RequireKnownIssue(t, checkLivenessBesideADistantRelay(t, 800*time.Millisecond))
}
