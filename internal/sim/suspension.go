package sim

import "time"

// injectSuspension pauses a machine as a hypervisor does: its monotonic clock stands still too.
// Its wall clock is either set forward when it resumes, or corrected later.
func injectSuspension(s *simulation, p *process, duration time.Duration) {
	m := p.machine
	if !s.parameters.hasSuspensions || s.now < m.pausedUntil {
		return
	}
	s.tracef("%v: is suspended for %v", m, duration)
	m.pausedUntil = s.now + duration
	m.clock.stoppedDuration += duration
	if !s.parameters.hasOneBadClock && s.random.drawChance(50) {
		s.setClockOffset(m, m.clock.offset-duration)
		s.scheduleEvent(2*duration, func() { s.correctClock(m) })
		s.recordFault(2 * duration)
	}
}

// drawLeaseTrust chooses whether a strong read trusts the lease. That option assumes running monotonic clocks,
// so it is used only in runs whose machines are never suspended.
func (s *simulation) drawLeaseTrust() bool {
	return !s.parameters.hasSuspensions && s.random.drawChance(50)
}
