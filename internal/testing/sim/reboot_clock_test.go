package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestClocksThatAreWrongAtTheirRestartDoNotMoveTheClusterTime(t *testing.T) {
	t.Parallel()
	// After 1 s one clock is wrong at a time, and after 30 s two are, for less than a minute.
	for _, correctionDelay := range []time.Duration{time.Second, 30 * time.Second} {
		runScenario(t, newParameters(3), func(s *scenario) {
			for _, m := range s.machines[:2] {
				s.setClockOffset(m, time.Hour)
				m.restartAfter(0)
				s.scheduleEvent(correctionDelay, func() { s.correctClock(m) })
				s.runFor(10 * time.Second)
			}
			s.runFor(time.Minute)
			s.requireClusterOffset(0)
		})
	}
}

// requireNoHiddenWrite demands that every running node sees the last write of key 0 with staleness, or refuses the read.
func (s *scenario) requireNoHiddenWrite(staleness time.Duration) {
	for _, p := range s.listProcesses() {
		s.requireEvent(progressTimeout, "a live node", p.node.IsLive)
		err := p.checkNoHiddenWrite(staleness)
		oracle.Require(err == nil, "%v", err)
	}
}

// requireBoundAboveLastWrite is requireNoHiddenWrite for a max_staleness, on nodes that are live.
func (s *scenario) requireBoundAboveLastWrite(maxStaleness time.Duration) {
	for _, p := range s.listProcesses() {
		reading, written := p.readClock(), s.model.GetVersionTimestamp(0)
		bound := max(reading.Time.Add(-maxStaleness), reading.MinStalenessTimestamp)
		oracle.Require(bound >= written, "%v would bound a max_staleness of %v at %v below an older write", p.machine, maxStaleness, written.Sub(bound))
	}
}

func TestRebootWithAllClocksSetBackHidesNoWrite(t *testing.T) {
	t.Parallel()
	const downtime = time.Minute
	runScenario(t, newParameters(3), func(s *scenario) {
		s.requirePut(s.holder)
		s.stepAllClocks(-time.Hour)
		s.restartAll(downtime)
		s.requireNoHiddenWrite(downtime)
		s.requireBoundAboveLastWrite(downtime)
		s.runFor(downtime + hlc.GetMaxClockError(downtime))
		oracle.Require(s.holder.process.canMeasureStaleness(downtime), "%v refuses a staleness that has elapsed since the reboot", s.holder)
	})
}

// Two of four clocks are slow, which is most of those that run.
func TestRebootOfAMajorityWithHalfOfTheClocksSlowHidesNoWrite(t *testing.T) {
	t.Parallel()
	const downtime = time.Minute
	for _, lag := range []time.Duration{downtime / 2, time.Hour} {
		runScenario(t, newParameters(4), func(s *scenario) {
			s.requirePut(s.holder)
			s.findSystemNonVoter().crashProcess()
			s.runFor(10 * time.Second)
			for i, p := range s.listProcesses() {
				if p.machine.restartAfter(downtime); i > 0 {
					s.setClockOffset(p.machine, -lag)
				}
			}
			s.runFor(downtime + time.Millisecond)
			s.requireNoHiddenWrite(downtime)
			s.requireBoundAboveLastWrite(downtime)
			offset := s.readClusterTime().Sub(s.readTrueTime())
			oracle.Require(offset < -downtime/3, "the cluster time is true time %v, so it has followed a minority of the clocks", offset)
		})
	}
}

func TestRebootOnClocksThatLostTheDowntimeHidesNoWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.requirePut(s.holder)
		s.stepAllClocks(-time.Minute)
		s.restartAll(time.Minute)
		s.requireAllLive()
		s.requireNoHiddenWrite(30 * time.Second)
		s.requireBoundAboveLastWrite(30 * time.Second)
		s.runFor(6 * time.Second)
		oracle.Require(s.holder.process.canMeasureStaleness(followerReadAge), "%v refuses a staleness that has elapsed since the reboot", s.holder)
	})
}

func TestRebootedNodeWithoutAMajorityBoundsNoStaleness(t *testing.T) {
	t.Parallel()
	const downtime, maxStaleness = time.Minute, 30 * time.Second
	runScenario(t, newParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		s.requirePut(s.holder)
		s.isolateMachine(m, allChannels, 2*downtime)
		m.restartAfter(downtime)
		s.setClockOffset(m, -downtime)
		s.runFor(downtime + 5*time.Second)
		reading := m.process.readClock()
		oracle.Require(!reading.CanMeasure(maxStaleness) || reading.Time.Add(-maxStaleness) >= s.model.GetVersionTimestamp(0),
			"%v would serve a max_staleness of %v below a write from before a downtime of %v", m, maxStaleness, downtime)
	})
}

// A skew ends with its process, so the oracle must allow for the slow samples that the next one takes.
func TestRestartEndsASkewOfTheClusterTime(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.rebootPercent = 0
	runScenario(t, p, func(s *scenario) {
		m := s.findSystemFollower()
		s.skewClusterTime(m, time.Millisecond, lastingFaultDuration)
		s.runFor(timeAnchorInterval + timeCheckInterval)
		s.slowDownNetwork(s.findSystemLeader().machine, slowNetwork{delay: time.Second}, lastingFaultDuration)
		m.restartAfter(0)
		s.runFor(10 * time.Second)
		oracle.Require(s.counts[counterClockRestored] == 1, "%d clocks were restored, expected 1", s.counts[counterClockRestored])
	})
}
