package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The node does not compare its clocks between the step and the suspension, so it sees only their sum.
func TestKnownIssueBackwardStepMasksALaterPause(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		s.requirePut(s.holder)
		s.isolateMachine(m, allChannels, lastingFaultDuration)
		s.runFor(500 * time.Millisecond)
		s.setClockOffset(m, m.clock.offset-time.Hour)
		s.runFor(time.Second)
		s.suspendMachine(m, 10*time.Second)
		s.runFor(10*time.Second + 5*time.Millisecond)
		testkit.RequireKnownIssue(t, m.process.checkNoHiddenWrite(5*time.Second))
	})
}
