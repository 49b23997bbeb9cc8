package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The limits are those of TestStepOfTheSystemLeadersClockIsNoPauseOfAllMachines, in which all nodes run.
func TestKnownIssueClockStepAfterAFailureRefusesAStaleness(t *testing.T) {
	t.Parallel()
	var violation error
	for _, delay := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
		runScenario(t, newParameters(3), func(s *scenario) {
			leader := s.findSystemLeader()
			s.findSystemFollower().restartAfter(lastingFaultDuration)
			s.runFor(delay)
			s.setClockOffset(leader.machine, time.Second)
			steppedAt := s.now
			for s.runFor(1500 * time.Millisecond); s.now < steppedAt+8*time.Second; s.runFor(20 * time.Millisecond) {
				if !leader.canMeasureStaleness(followerReadAge) {
					violation = fmt.Errorf("%v refuses a staleness %v after a step that followed the failure by %v", leader.machine, s.now-steppedAt, delay)
				}
			}
		})
	}
	testkit.RequireKnownIssue(t, violation)
}

// Until the late node reports, the leader has the same evidence as in the test above, and must refuse.
func TestLateReportAndOneStoppedWallClockHideNoPauseFromTheLeader(t *testing.T) {
	t.Parallel()
	const reportDelay = 2 * time.Second
	runScenario(t, newParameters(3), func(s *scenario) {
		leader, late := s.findSystemLeader(), s.findSystemFollower()
		s.requirePut(s.holder)
		s.hidesPauses = true
		for _, m := range s.machines {
			switch m {
			case leader.machine:
				s.suspendMachine(m, time.Minute)
			case late:
				s.suspendMachine(m, time.Minute+reportDelay)
			default:
				s.suspendWithWallClock(m, time.Minute)
			}
		}
		s.runFor(time.Minute + time.Millisecond)
		for end := s.now + 2*reportDelay; s.now < end; s.runFor(20 * time.Millisecond) {
			testkit.RequireNoError(t, leader.checkNoHiddenWrite(30*time.Second))
		}
	})
}
