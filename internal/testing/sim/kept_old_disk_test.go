package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestRestoreOfAllNodesFromStaggeredCopies(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 7} {
		t.Run(fmt.Sprintf("%d nodes", machineCount), func(t *testing.T) {
			p := newParameters(machineCount)
			p.initialRangeCount = 4
			runScenario(t, p, func(s *scenario) {
				// The system group's leader is copied last, so that the oracle can require every committed entry.
				var backups []*disk
				for _, m := range s.machines[1:] {
					backups = append(backups, m.copyDisk())
					s.runFor(time.Second)
				}
				s.machines[0].restartAfter(time.Second)
				for i, m := range s.machines[1:] {
					m.restoreDisk(backups[i], time.Second)
				}
				s.requireProgress()
			})
		})
	}
}

func TestOldDiskOfOneOfTwoVotersCatchesUp(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		second := s.machines[1]
		backup := second.copyDisk()
		s.requirePut(s.holder)
		s.runFor(2 * time.Second)
		second.restoreDisk(backup, 0)
		s.requireProgress()
	})
}
