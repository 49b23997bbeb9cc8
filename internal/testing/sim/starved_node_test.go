package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// runWithSchedulingDelay gives m time slices of a millisecond, each after delay.
func (s *scenario) runWithSchedulingDelay(m *machine, duration, delay time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		if s.now >= m.pausedUntil+time.Millisecond {
			m.pausedUntil = s.now + delay
		}
	}
}

func TestKnownIssueBriefPauseEndsTheEpochOfAStarvedNode(t *testing.T) {
	t.Parallel()
	const pauseCount, pauseDuration, pauseInterval, delay = 10, 1500 * time.Millisecond, 6 * time.Second, 800 * time.Millisecond
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		m.pausedUntil = s.now + pauseDuration
		s.runFor(pauseInterval)
		s.runWithSchedulingDelay(m, 2*pauseInterval, delay)
		oracle.Require(m.getEpoch() == 1, "%v has lost its epoch to a pause or to scheduling delays alone", m)
		for range pauseCount {
			m.pausedUntil = max(m.pausedUntil, s.now) + pauseDuration
			s.runWithSchedulingDelay(m, pauseInterval, delay)
		}
		if epoch := m.getEpoch(); epoch != 1 {
			violation = fmt.Errorf("%v is in epoch %d after %d pauses of %v", m, epoch, pauseCount, pauseDuration)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
