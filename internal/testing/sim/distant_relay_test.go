package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkLivenessBesideADistantRelay delays the system leader and cuts the link between the other two nodes.
// It returns an error if one of those lacks its liveness after the handover.
func checkLivenessBesideADistantRelay(t *testing.T, delay time.Duration) (violation error) {
	t.Helper()
	const handoverDuration, checkDuration = 10 * time.Second, 20 * time.Second
	p := newParameters(3)
	p.regionLatency = time.Millisecond
	runScenario(t, p, func(s *scenario) {
		relay := s.findSystemLeader().machine
		ends := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == relay })
		s.slowDownNetwork(relay, slowNetwork{delay: delay}, handoverDuration+checkDuration)
		s.cutBothWays(ends[0], ends[1], allChannels, handoverDuration+checkDuration)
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
func TestKnownIssueSystemGroupFailsBesideAVeryDistantRelay(t *testing.T) {
	t.Parallel()
	testkit.RequireKnownIssue(t, checkLivenessBesideADistantRelay(t, 600*time.Millisecond))
}
