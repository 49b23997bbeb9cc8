package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Between the step and the suspension, the node gets no sample and serves no read.
func TestBackwardStepDoesNotMaskALaterPause(t *testing.T) {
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
		err := m.process.checkNoHiddenWrite(5 * time.Second)
		oracle.Require(err == nil, "%v", err)
	})
}
