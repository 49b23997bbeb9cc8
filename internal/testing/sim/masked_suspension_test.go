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

// Each suspension is within the tolerance of one comparison of the two clocks, and their sum exceeds that of a staleness.
func TestRepeatedShortPausesHideNoWrite(t *testing.T) {
	t.Parallel()
	const pauseCount, pauseDuration, pauseInterval = 5, 400 * time.Millisecond, time.Second
	for _, isLeaderPaused := range []bool{false, true} {
		runScenario(t, newParameters(3), func(s *scenario) {
			m := s.findSystemFollower()
			if isLeaderPaused {
				m = s.findSystemLeader().machine
			}
			s.isolateMachine(m, allChannels, lastingFaultDuration)
			for range pauseCount {
				s.suspendMachine(m, pauseDuration)
				s.runFor(pauseInterval)
			}
			oracle.Require(!m.process.canMeasureStaleness(time.Minute), "%v measures staleness after %d pauses of %v", m, pauseCount, pauseDuration)
		})
	}
}
