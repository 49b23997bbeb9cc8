package sim

import "time"

func injectEmptyDisk(s *simulation, p *process, duration time.Duration) {
	if s.canLoseNode {
		s.loseDisk(p.machine, duration)
	}
}

// loseDisk restarts a running machine on an empty disk.
func (s *simulation) loseDisk(m *machine, downtime time.Duration) {
	s.tracef("%v: loses its disk", m)
	s.canLoseNode = false
	s.counts[CounterEmptyDisk]++
	if s.updateGrowth(); !s.growth.isComplete {
		s.growth.lostNodeID = m.disk.nodeID
		s.counts[CounterEmptyDiskWhileGrowing]++
	}
	m.restartAfter(downtime)
	m.disk = newDisk()
}
