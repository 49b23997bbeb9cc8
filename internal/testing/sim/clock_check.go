package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	timeCheckInterval = 50 * time.Millisecond
	// stalenessRateDivisor allows a staleness the monotonic rate error and the slew of the cluster time.
	stalenessRateDivisor = 25

	counterStalenessChecked    Counter = "staleness checked against real time"
	counterTimeStepped         Counter = "step of the running cluster time"
	counterTimeRestartedAhead  Counter = "cluster time restarted on fast wall clocks"
	counterTimeRestartedBehind Counter = "cluster time restarted on slow wall clocks"
)

// timeChecker compares the nodes' cluster time and collection thresholds with real time.
type timeChecker struct {
	timeline oracle.Timeline
	// eras holds those seen so far. offset is the newest era's time minus true time, as last seen.
	eras   map[hlc.Era]bool
	era    hlc.Era
	offset time.Duration
	// continuing holds the processes that were in era at the last check.
	continuing []*process
}

func (s *simulation) checkTimePeriodically() {
	s.scheduleEvent(timeCheckInterval, s.checkTimePeriodically)
	s.time.timeline.ObserveCommits(s.model, s.now)
	processes := slices.DeleteFunc(s.listProcesses(), func(p *process) bool { return p.node == nil })
	for _, p := range processes {
		p.observeClock()
	}
	for _, p := range processes {
		p.checkTime()
	}
	s.time.continuing = slices.DeleteFunc(processes, func(p *process) bool { return p.readClock().Era != s.time.era })
	if len(s.time.continuing) == 0 {
		// An era that committed no heartbeat can be followed by one that starts at the same time.
		delete(s.time.eras, s.time.era)
	}
}

// hasLeaderStepped reports whether a system leader that had the previous era has begun the given one.
func (c *timeChecker) hasLeaderStepped(era hlc.Era) bool {
	return slices.ContainsFunc(c.continuing, func(p *process) bool { return p.node.Member.GetLeader() == p.nodeID && p.readClock().Era == era })
}

// observeClock notices when the cluster time restarts. Only wall clocks can then tell how long it was down,
// and slow ones make the writes before the restart look younger.
func (p *process) observeClock() {
	s, reading := p.machine.simulation, p.readClock()
	c, offset := &s.time, reading.Time.Sub(s.readTrueTime())
	// A restarted leader can start at the same time as an earlier one that committed no heartbeat.
	isRepeated := reading.Era == c.era && p.node.Member.GetLeader() == p.nodeID && !slices.Contains(c.continuing, p)
	if reading.Era != 0 && (!c.eras[reading.Era] || isRepeated) {
		switch {
		case c.eras == nil:
			c.eras = map[hlc.Era]bool{}
		case (offset - c.offset).Abs() <= s.parameters.node.Store.MaxClockOffset/2:
		case c.hasLeaderStepped(reading.Era):
			s.counts[counterTimeStepped]++
		case offset > c.offset:
			s.counts[counterTimeRestartedAhead]++
		default:
			s.counts[counterTimeRestartedBehind]++
			c.timeline.ExcuseStaleness(s.now + s.parameters.node.System.LivenessTTL)
		}
		s.tracef("%v: the cluster time starts an era at true time %+v", p.machine, offset)
		c.eras[reading.Era], c.era, c.offset = true, reading.Era, offset
	}
	if reading.Era == c.era && reading.Notice > 0 && s.now >= p.machine.clock.unreliableUntil {
		c.offset = offset
	}
	// A clock that has stood still stays behind until it is synchronized. If its node leads before that, the others follow it.
	if clock, ttl := &p.machine.clock, s.parameters.node.System.LivenessTTL; clock.stoppedDuration > 0 && s.now < clock.unreliableUntil+ttl/10 && reading.Notice < 0 {
		clock.unreliableUntil = max(clock.unreliableUntil, s.now+ttl/10)
		if p.node.Member.GetLeader() == p.nodeID {
			c.timeline.ExcuseStaleness(s.now + ttl)
		}
	}
	if reading.Era != 0 {
		s.highestClusterOffset = max(s.highestClusterOffset, offset)
	}
	if p.node.IsLive() && s.now >= p.machine.clock.unreliableUntil {
		c.timeline.ObservePresent(reading.Time, s.now)
	}
}

func (p *process) checkTime() {
	s, name, reading := p.machine.simulation, p.machine.String(), p.readClock()
	config := &s.parameters.node.Store
	for _, staleness := range []time.Duration{max(-reading.Notice, 0), followerReadAge, 3 * followerReadAge} {
		if reading.CanMeasure(staleness) && staleness < s.now {
			// A write can be ahead of its leaseholder's clock by the bound, and that clock ahead of this one.
			tolerance := 2*config.MaxClockOffset + staleness/stalenessRateDivisor
			s.time.timeline.CheckStaleness(name, reading.Time.Add(-staleness), s.now-staleness-tolerance)
			s.counts[counterStalenessChecked]++
		}
	}
	p.node.Store.VisitViews(func(info meta.RangeInfo, _, threshold hlc.Timestamp) {
		s.time.timeline.CheckRetention(s.model, name, info.Descriptor.Span, threshold, s.now-config.Retention)
	})
}

// checkClusterTime checks that a node can measure staleness, and that its cluster time has caught up with the correct wall clocks.
func (p *process) checkClusterTime() error {
	s, reading := p.machine.simulation, p.readClock()
	lag := s.readTrueTime().Add(s.clusterClockOffset).Sub(reading.Time)
	if !reading.CanMeasure(0) || lag > 2*s.parameters.node.Store.MaxClockOffset {
		return fmt.Errorf("node %d has the cluster time %+v, which is %v behind the wall clocks", p.nodeID, reading, lag)
	}
	return nil
}
