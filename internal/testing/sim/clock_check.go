package sim

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	timeCheckInterval = 50 * time.Millisecond
	// maxSlewPPM is the documented rate at which the cluster time approaches the wall clocks.
	maxSlewPPM = 20_000

	counterStalenessChecked Counter = "staleness checked against real time"
	counterWrongStaleness   Counter = "wrong staleness after a pause that no clock shows"
)

func (s *simulation) newClockModel() *oracle.ClockModel {
	config := &s.parameters.node.System
	return oracle.NewClockModel(oracle.ClockConfig{
		Origin: startTimestamp, MaxRateErrorPPM: maxRateErrorPPM, MaxSlewPPM: maxSlewPPM, MaxOffset: config.MaxClockOffset, TTL: config.LivenessTTL,
	}, func() time.Duration { return s.now })
}

// observeReply takes a message that the process sends on ChannelSystemReply.
func (p *process) observeReply(payload []byte) {
	if answer, isAnswer := system.DecodeTimeAnswer(payload); isAnswer && answer.Leader == p.nodeID {
		var destination *oracle.ClockChecker
		if other := p.machine.simulation.findProcess(answer.Destination); other != nil {
			destination = other.clockChecker
		}
		p.clockChecker.ObserveAnswer(answer, destination)
	}
}

// observeClock runs after each iteration of a thread, with the reading from before it.
func (p *process) observeClock(before hlc.Reading) {
	s, clock, after := p.machine.simulation, &p.machine.clock, p.readClock()
	if after.Era != before.Era {
		s.tracef("%v: enters an era of the cluster time at true time %+v", p.machine, after.Time.Sub(s.readTrueTime()))
	}
	s.recordClockReading(before)
	s.recordClockReading(after)
	p.clockChecker.ObserveStep(before, after, clock.ReadMonotonic(), clock.ReadWall(), p.node.Member.GetLeader() == p.nodeID)
}

func (s *simulation) checkTimePeriodically() {
	s.scheduleEvent(timeCheckInterval, s.checkTimePeriodically)
	for _, p := range s.listProcesses() {
		if p.node != nil {
			p.checkTime()
		}
	}
}

func (p *process) checkTime() {
	s, reading := p.machine.simulation, p.readClock()
	var totalStopped time.Duration
	for _, m := range s.machines {
		totalStopped += m.clock.getStoppedDuration()
	}
	for _, staleness := range []time.Duration{max(-reading.Notice, 0), followerReadAge, 3 * followerReadAge} {
		if reading.CanMeasure(staleness) && reading.Time.Add(-staleness) >= reading.Era.GetStalenessFloor() {
			p.checkStaleness(reading, staleness, totalStopped)
			s.counts[counterStalenessChecked]++
		}
	}
	if p.node.IsLive() && p.machine.mayTrustLease() {
		s.timeline.ObservePresent(reading.Time, s.now)
	}
	p.node.Store.VisitViews(func(info meta.RangeInfo, _, threshold hlc.Timestamp) {
		s.timeline.CheckRetention(s.model, p.machine.String(), info.Descriptor.Span, threshold, s.now)
	})
}

// checkStaleness lets a clock lag by totalStopped, the time for which any monotonic clock has stood still, only if the process would refuse the read.
func (p *process) checkStaleness(reading hlc.Reading, staleness, totalStopped time.Duration) {
	s, err := p.machine.simulation, p.clockChecker.CheckStaleness(reading, staleness, 0)
	if err == nil {
		return
	}
	if s.now >= p.machine.clock.stoppedUntil && p.canMeasureStaleness(staleness) {
		oracle.Require(s.hidesPauses, "%v", err)
		s.counts[counterWrongStaleness]++
	}
	err = p.clockChecker.CheckStaleness(reading, staleness, totalStopped)
	oracle.Require(err == nil, "%v", err)
}

// checkClusterTime checks that a node can measure staleness, and that its cluster time is no longer a step behind the correct wall clocks.
func (p *process) checkClusterTime() error {
	s, reading := p.machine.simulation, p.readClock()
	lag := s.readTrueTime().Add(s.clusterClockOffset).Sub(reading.Time)
	// checkTime omits the reads below the staleness floor, so that floor must not last.
	isBelowFloor := reading.Time.Add(-followerReadAge) < reading.Era.GetStalenessFloor()
	if !reading.CanMeasure(0) || isBelowFloor || lag > s.parameters.node.Store.MaxClockOffset+s.parameters.clockSkew+p.clockChecker.GetMaxLag() {
		return fmt.Errorf("node %d has the cluster time %+v, which is %v behind the wall clocks", p.nodeID, reading, lag)
	}
	return nil
}
