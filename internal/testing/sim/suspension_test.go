package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// suspendWithWallClock suspends m so that none of its clocks shows the suspension.
func (s *scenario) suspendWithWallClock(m *machine, duration time.Duration) {
	s.suspendMachine(m, duration)
	s.setClockOffset(m, m.clock.offset-duration)
}

func (s *scenario) findSystemNonVoter() *machine {
	voters := s.listSystemVoters(s.findSystemLeader())
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !slices.Contains(voters, m.disk.nodeID) })]
}

// getClockLag returns how far the cluster time of m is behind that of the system group's leader.
func (s *scenario) getClockLag(m *machine) time.Duration {
	return s.findSystemLeader().readClock().Time.Sub(m.process.readClock().Time)
}

// requireResynchronization demands that m measures no staleness while it lags, and soon measures it again.
func (s *scenario) requireResynchronization(m *machine) {
	for end := s.now + 2*time.Second; s.now < end; s.runFor(5 * time.Millisecond) {
		lag := s.getClockLag(m)
		oracle.Require(lag < time.Second || !m.process.canMeasureStaleness(followerReadAge), "%v measures staleness with a lag of %v", m, lag)
	}
	oracle.Require(m.process.canMeasureStaleness(0), "%v does not measure staleness again", m)
}

func TestResumedNodeWhoseWallClockHasRunMeasuresNoStaleness(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		// The answer to a heartbeat from before the suspension arrives after it.
		s.holdOneWay(s.findSystemLeader().machine, m, 1<<meta.ChannelSystemReply, time.Second)
		s.runFor(500 * time.Millisecond)
		s.suspendMachine(m, 5*time.Second)
		s.runFor(5*time.Second + 5*time.Millisecond)
		s.requireResynchronization(m)
	})
}

// The leader answers a heartbeat in the middle of the suspension. That answer shows a part of the lag, and hides the rest.
func TestAnswerFromWithinASuspensionConfirmsNoClock(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		s.holdOneWay(m, s.findSystemLeader().machine, 1<<meta.ChannelSystemRequest, 2*time.Second)
		s.runFor(550 * time.Millisecond)
		s.suspendWithWallClock(m, 5*time.Second)
		s.runFor(5*time.Second + 5*time.Millisecond)
		s.requireResynchronization(m)
	})
}

func TestPeersRevealASuspensionThatNoClockShows(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		for _, other := range s.machines {
			s.holdOneWay(other, m, 1<<meta.ChannelSystemReply, 7*time.Second)
		}
		s.hidesPauses = true
		s.suspendWithWallClock(m, 5*time.Second)
		s.runFor(5*time.Second + s.parameters.node.Store.CloseInterval)
		oracle.Require(!m.process.readClock().IsTrusted(), "%v trusts its clock after the updates of its peers", m)
	})
}

// While the node lagged, it would stamp writes below the history that the others collect.
func TestResumedNodeFollowsAMissedStep(t *testing.T) {
	t.Parallel()
	const suspension = 30 * time.Second
	p := newParameters(4)
	p.node.Store.Retention, p.node.System.ClockStepDelay = time.Second, 0
	runScenario(t, p, func(s *scenario) {
		m := s.findSystemNonVoter()
		formerStepID, resumesAt := m.process.readClock().StepID, s.now+suspension
		s.hidesPauses = true
		s.suspendWithWallClock(m, suspension)
		s.runFor(suspension / 3)
		for _, other := range s.machines {
			if other != m {
				other.restartAfter(0)
			}
		}
		s.runFor(resumesAt - s.now)
		oracle.Require(s.findSystemLeader().readClock().StepID > formerStepID, "the cluster time has not stepped")
		s.runFor(1400 * time.Millisecond)
		oracle.Require(s.getClockLag(m) < time.Second, "%v lags by %v", m, s.getClockLag(m))
		s.runFor(10 * time.Second)
	})
}

// checkNoHiddenWrite reports a read with staleness that the process would serve below the last write of key 0.
func (p *process) checkNoHiddenWrite(staleness time.Duration) error {
	timestamp, written := p.readClock().Time.Add(-staleness), p.machine.simulation.model.GetVersionTimestamp(0)
	if timestamp < written && p.canMeasureStaleness(staleness) {
		return fmt.Errorf("%v would read with a staleness of %v at %v below an older write", p.machine, staleness, written.Sub(timestamp))
	}
	return nil
}

// The node has no input that shows the pause. This also shows that the oracle's check can fail.
func TestKnownIssuePauseThatNoClockShowsHidesWrites(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		s.requirePut(s.holder)
		s.isolateMachine(m, allChannels, lastingFaultDuration)
		s.hidesPauses = true
		s.suspendWithWallClock(m, 10*time.Second)
		s.runFor(10*time.Second + 2*timeCheckInterval)
		if count := s.counts[counterWrongStaleness]; count > 0 {
			violation = fmt.Errorf("%d reads with a staleness would miss a write", count)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

func TestPauseOfAllMachinesHidesNoWrite(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{1, 3, 5} {
		runScenario(t, newParameters(machineCount), func(s *scenario) {
			s.requirePut(s.holder)
			for _, m := range s.machines {
				s.suspendMachine(m, time.Minute)
			}
			s.runFor(time.Minute + time.Millisecond)
			// The loop ends after the step of the cluster time.
			for resumedAt := s.now; s.now < resumedAt+70*time.Second; s.runFor(20 * time.Millisecond) {
				for _, p := range s.listProcesses() {
					err := errors.Join(p.checkNoHiddenWrite(followerReadAge), p.checkNoHiddenWrite(30*time.Second))
					oracle.Require(err == nil, "%v", err)
					oracle.Require(s.now < resumedAt+7*time.Second || p.canMeasureStaleness(followerReadAge), "%v refuses a staleness that has elapsed since the pause", p.machine)
				}
			}
			lag := s.readTrueTime().Sub(s.readClusterTime())
			oracle.Require(lag < 2*time.Second, "the cluster time is %v behind the wall clocks after the step", lag)
		})
	}
}

func TestStepOfTheSystemLeadersClockIsNoPauseOfAllMachines(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		leader := s.findSystemLeader()
		s.setClockOffset(leader.machine, time.Hour)
		for steppedAt := s.now; s.now < steppedAt+5*time.Second; s.runFor(20 * time.Millisecond) {
			for _, p := range s.listProcesses() {
				oracle.Require(p.canMeasureStaleness(time.Minute) || p == leader && s.now < steppedAt+1500*time.Millisecond, "%v refuses a staleness", p.machine)
			}
		}
	})
}

func TestStepAndReturnOfAllClocksInterruptsReadsForTwoTTLs(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		runScenario(t, newParameters(3), func(s *scenario) {
			s.stepAllClocks(step)
			s.runFor(5 * time.Second)
			s.stepAllClocks(-step)
			s.runFor(7 * time.Second)
			for _, p := range s.listProcesses() {
				oracle.Require(p.canMeasureStaleness(followerReadAge), "%v refuses a staleness after the return from a step of %v", p.machine, step)
			}
		})
	}
}

// No step follows this pause, so the refusal must outlast the step delay.
func TestPauseOfAllMachinesWithSlowClocksHidesNoWrite(t *testing.T) {
	t.Parallel()
	const pause = 30 * time.Second
	p := newParameters(3)
	p.node.System.ClockStepDelay = 5 * time.Second
	// After 2 s the time has not begun to slew back.
	for _, slowDuration := range []time.Duration{2 * time.Second, 10 * time.Second} {
		runScenario(t, p, func(s *scenario) {
			s.stepAllClocks(-time.Hour)
			s.runFor(slowDuration)
			s.requirePut(s.holder)
			for _, m := range s.machines {
				s.suspendMachine(m, pause)
			}
			s.runFor(pause + time.Millisecond)
			for end := s.now + 15*time.Second; s.now < end; s.runFor(20 * time.Millisecond) {
				s.requireNoHiddenWrite(20 * time.Second)
			}
			oracle.Require(s.holder.process.canMeasureStaleness(10*time.Second), "%v refuses a staleness that has elapsed since the pause", s.holder)
			s.findSystemLeader().machine.restartAfter(5 * time.Second)
			s.runFor(10 * time.Second)
			s.requireNoHiddenWrite(40 * time.Second)
		})
	}
}

func TestNewSystemLeaderDoesNotRaiseTheMinStalenessTimestamp(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.stepAllClocks(time.Hour)
		s.runFor(20 * time.Second)
		s.findSystemLeader().machine.restartAfter(5 * time.Second)
		s.runFor(10 * time.Second)
		for _, p := range s.listProcesses() {
			oracle.Require(p.canMeasureStaleness(20*time.Second), "%v refuses a staleness that has elapsed since the step", p.machine)
		}
	})
}

func TestPauseWithSlowClocksIsDetectedWithoutTheFormerLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.stepAllClocks(-time.Hour)
		s.runFor(2 * time.Second)
		s.requirePut(s.holder)
		s.findSystemLeader().machine.restartAfter(40 * time.Second)
		for _, m := range s.machines {
			s.suspendMachine(m, 30*time.Second)
		}
		s.runFor(35 * time.Second)
		s.requireNoHiddenWrite(20 * time.Second)
	})
}
