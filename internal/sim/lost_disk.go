package sim

import "time"

func injectEmptyDisk(s *simulation, p *process, duration time.Duration) {
	if s.canLoseNode && p.machine != s.soleVoter {
		s.loseDisk(p.machine, duration)
	}
}

// loseDisk restarts a running machine on an empty disk.
func (s *simulation) loseDisk(m *machine, downtime time.Duration) {
	s.tracef("%v: loses its disk", m)
	s.canLoseNode = false
	s.counts[CounterEmptyDisk]++
	m.restartAfter(downtime)
	m.disk = newDisk()
}
