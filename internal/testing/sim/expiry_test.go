package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func (s *scenario) requireExpiringPut(ttl time.Duration) {
	write := s.makePut(0)
	write.TTL = ttl
	s.requireAcknowledgement(s.newWriter(0, write))
}

func (s *scenario) isStorageEmpty() bool {
	for _, p := range s.listProcesses() {
		key, err := p.getStore().GetData().FindFirstKey(meta.Span{})
		if key != nil || err != nil || p.getStore().GetHistory().GetStats().SortedRunCount > 0 {
			return false
		}
	}
	return true
}

func TestExpiredAndDeletedRowsLeaveStorageWithoutFurtherWrites(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = 2 * time.Second
	runScenario(t, p, func(s *scenario) {
		s.requireExpiringPut(30 * time.Second)
		s.runFor(30 * time.Second)
		oracle.Require(!s.isStorageEmpty(), "the row is removed within the retention after its expiry")
		s.requireEvent(15*time.Second, "the removal of the expired row", s.isStorageEmpty)

		s.requirePut(s.holder)
		s.runFor(15 * time.Second)
		write := s.makePut(0)
		write.Value, write.IsDelete, write.IsRangeDelete = nil, true, true
		s.requireAcknowledgement(s.newWriter(0, write))
		s.requireEvent(15*time.Second, "the removal of the deleted row", s.isStorageEmpty)
	})
}

func TestClockStepKeepsARowUntilItsTTLHasElapsed(t *testing.T) {
	t.Parallel()
	const ttl = 90 * time.Second
	p := newParameters(3)
	p.startsOnPreviousRelease = true // Later, the step waits for an operator.
	p.node.Store.Retention, p.node.System.ClockStepDelay = 2*time.Second, 5*time.Second
	for _, restartsAll := range []bool{false, true} {
		runScenario(t, p, func(s *scenario) {
			s.requireExpiringPut(ttl)
			elapsesAt, expiresAt := s.now+ttl, s.model.GetVersionTimestamp(0).Add(ttl)
			s.stepAllClocks(365 * 24 * time.Hour)
			for _, p := range s.listProcesses() {
				if restartsAll {
					p.machine.restartAfter(time.Second)
				}
			}
			s.runFor(elapsesAt - s.now - time.Second)
			s.requireClusterOffset(365 * 24 * time.Hour)
			s.requireReadable(expiresAt - 1)
			s.requireEvent(15*time.Second, "the removal of the expired row", s.isStorageEmpty)
		})
	}
}

func TestRecoveryWithWrongClocksKeepsARowUntilItsTTLHasElapsed(t *testing.T) {
	t.Parallel()
	const ttl, clockStep = 90 * time.Second, 365 * 24 * time.Hour
	p := newParameters(3)
	p.node.Store.Retention = 2 * time.Second
	for name, recoverCluster := range map[string]func(s *scenario){
		"a restore from copies": func(s *scenario) {
			s.isRestoring = true
			for _, m := range s.machines {
				backup := m.copyDisk()
				backup.isCopy = true
				m.restoreDisk(backup, 0)
			}
			s.stepAllClocks(clockStep)
			d := &disaster{simulation: s.simulation, suspended: map[*machine]*suspendedMachine{}}
			d.loseMachines(0)
			d.recoverCluster()
			s.isRestoring = false
		},
		"a recovery from a minority": func(s *scenario) {
			s.machines[0].restartAfter(time.Second)
			s.stepAllClocks(clockStep)
			s.recoverWith(s.machines[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, p, func(s *scenario) {
				s.requireExpiringPut(ttl)
				elapsesAt, expiresAt := s.now+ttl, s.model.GetVersionTimestamp(0).Add(ttl)
				s.runFor(time.Second)
				recoverCluster(s)
				s.runFor(elapsesAt - s.now - time.Second)
				oracle.Require(s.readClusterTime() > expiresAt.Add(clockStep/2), "the cluster time has not followed the wall clocks")
				s.requireReadable(expiresAt - 1)
				s.requireEvent(time.Minute, "the removal of the expired row", s.isStorageEmpty)
			})
		})
	}
}

func TestClockStepKeepsARowThatOutlivesItUntilItsTTLHasElapsed(t *testing.T) {
	t.Parallel()
	const ttl, clockStep = 100 * time.Second, 30 * time.Second
	p := newParameters(3)
	p.startsOnPreviousRelease = true // Later, the step waits for an operator.
	p.node.Store.Retention, p.node.System.ClockStepDelay = 2*time.Second, 5*time.Second
	runScenario(t, p, func(s *scenario) {
		s.requireExpiringPut(ttl)
		elapsesAt, expiresAt := s.now+ttl, s.model.GetVersionTimestamp(0).Add(ttl)
		s.stepAllClocks(clockStep)
		s.runFor(elapsesAt - s.now - time.Second)
		s.requireClusterOffset(clockStep)
		s.requireReadable(expiresAt - 1)
		s.requireEvent(15*time.Second, "the removal of the expired row", s.isStorageEmpty)
	})
}

// Only one follower has logged the commit of the row's entry. The other replicas apply it once their range has a leader.
func TestClockStepKeepsARowFromJustBeforeAPowerLoss(t *testing.T) {
	t.Parallel()
	const ttl, clockStep = 90 * time.Second, 24 * time.Hour
	p := newParameters(3)
	p.startsOnPreviousRelease = true // Later, the step waits for an operator.
	p.node.Store.Retention = 2 * time.Second
	for lateIndex := range 3 {
		runScenario(t, p, func(s *scenario) {
			s.requireExpiringPut(20 * time.Second)
			s.runFor(5 * time.Second)
			s.requireExpiringPut(ttl)
			elapsesAt, expiresAt := s.now+ttl, s.model.GetVersionTimestamp(0).Add(ttl)
			s.stepAllClocks(clockStep)
			for i, m := range s.machines {
				downtime := time.Second
				if i == lateIndex {
					downtime = 10 * time.Second
				}
				m.restartAfter(downtime)
			}
			s.runFor(elapsesAt - s.now - time.Second)
			s.requireClusterOffset(clockStep)
			s.requireReadable(expiresAt - 1)
			s.requireEvent(time.Minute, "the removal of the expired row", s.isStorageEmpty)
		})
	}
}
