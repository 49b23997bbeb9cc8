package sim

import "time"

// longOutagePercent is the share of runs in which the other faults meet catch-up queues and their streams.
const longOutagePercent = 10

// favorLongOutage makes a machine miss many writes, which reach it in small chunks. Frequent faults would leave the writes no majority.
func (p *parameters) favorLongOutage(r random) {
	if p.missedSplitCount > 0 {
		return
	}
	p.hasLongOutage, p.machineCount, p.regionLatency = true, max(p.machineCount, 3), min(p.regionLatency, 33*time.Millisecond)
	p.faultPhase, p.writeInterval = r.drawDuration(10*time.Second, 14*time.Second), 30*time.Millisecond
	p.faultInterval, p.maxFaultDuration = drawElement(r, 2*time.Second, 4*time.Second), 2*time.Second
	p.changeFaultPercent, p.storageCrashPercent, p.syncWindowPercent = 0, 0, min(p.syncWindowPercent, 5)
	p.node.Store.RetainedLogBytes, p.node.System.DeadNodeTimeout = drawElement[int64](r, 200, 2000, 1<<20), 5*time.Minute
}

// startLongOutage leaves the last third of the fault phase to the catch-up.
func (s *simulation) startLongOutage() {
	if s.parameters.hasLongOutage {
		s.requireWithin(progressTimeout, s.checkSystemGroup)
		if target := s.drawFaultTarget(); target != nil {
			target.machine.restartAfter(s.parameters.faultPhase * 2 / 3)
		}
	}
}
