package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// startTimestamp is the true time at the start of a run. Its digits keep traces readable.
	startTimestamp hlc.Timestamp = 1_000_000_000_000_000_000
	// maxRateErrorPPM keeps any two monotonic clocks within the margin that liveness allows, 100 ms in 3 s.
	maxRateErrorPPM = 15_000
	million         = 1_000_000
)

// clock is one machine's hlc.Source.
type clock struct {
	scheduler *scheduler
	// offset is the wall clock minus true time.
	offset time.Duration
	// origin is the monotonic clock at the start of the run. It differs between processes.
	origin       hlc.Instant
	rateErrorPPM time.Duration
	// stoppedDuration is the total time for which the monotonic clock has stood still.
	stoppedDuration time.Duration
	// Until unreliableUntil, a fault may have put the machine's copy of the cluster time off.
	unreliableUntil time.Duration
}

func (c *clock) ReadWall() hlc.Timestamp { return startTimestamp.Add(c.scheduler.now + c.offset) }

func (c *clock) ReadMonotonic() hlc.Instant {
	return c.origin.Add((c.scheduler.now - c.stoppedDuration) * (million + c.rateErrorPPM) / million)
}

// getDelay returns the true time until the monotonic clock reaches instant, at most one minute.
func (c *clock) getDelay(instant hlc.Instant) time.Duration {
	remaining := min(max(instant.Sub(c.ReadMonotonic()), 0), time.Minute)
	return remaining*million/(million+c.rateErrorPPM) + time.Microsecond
}

// setClockOffset steps a machine's wall clock.
func (s *simulation) setClockOffset(m *machine, offset time.Duration) {
	s.tracef("%v: clock offset %v", m, offset)
	m.clock.offset = offset
}

// correctClock gives a machine the cluster's time, with an ordinary skew.
func (s *simulation) correctClock(m *machine) {
	skew := s.parameters.clockSkew
	s.setClockOffset(m, s.clusterClockOffset+s.random.drawDuration(-skew, skew))
}

func (s *simulation) readTrueTime() hlc.Timestamp { return startTimestamp.Add(s.now) }

// readClusterTime returns the time of a client, which follows the node with the most recent knowledge.
func (s *simulation) readClusterTime() hlc.Timestamp {
	best := hlc.Reading{Time: startTimestamp.Add(s.now + s.clusterClockOffset)}
	for _, m := range s.machines {
		if p := m.getRunningProcess(); p != nil && p.node != nil {
			if reading := p.readClock(); reading.Era != 0 && (best.Era == 0 || reading.Notice > best.Notice) {
				best = reading
			}
		}
	}
	return best.Time
}

func (p *process) readClock() hlc.Reading {
	return p.node.Clock.GetReading(p.machine.clock.ReadMonotonic())
}

// getClockLimit returns a timestamp that no node may have written or closed yet.
func (s *simulation) getClockLimit() hlc.Timestamp {
	for _, m := range s.machines {
		if p := m.process; p != nil && p.node != nil {
			if reading := p.readClock(); reading.Quality == hlc.QualitySynchronized {
				s.highestClusterOffset = max(s.highestClusterOffset, reading.Time.Sub(s.readTrueTime()))
			}
		}
	}
	return s.readTrueTime().Add(s.highestClusterOffset + s.parameters.node.Store.MaxClockOffset + 10*time.Millisecond)
}
