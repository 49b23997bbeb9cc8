package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestStalledDiskEndsTheEpoch(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		injectDiskStall(s.simulation, s.holder.process, lastingFaultDuration)
		s.runFor(s.parameters.node.System.LivenessTTL + 500*time.Millisecond)
		oracle.Require(!s.holder.process.node.IsLive(), "%v is live without a synced write", s.holder)
		s.requireFailover()
	})
}

func TestOldDiskNeitherVotesNorAcknowledges(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		backup := s.follower.disk.cloneDisk()
		backup.losePower(s.random)
		s.requirePut(s.holder)
		s.runFor(2 * time.Second)
		// Only Raft messages reach it, which say nothing about its disk.
		s.isolateMachine(s.follower, allChannels&^raftChannel, 2*time.Second)
		s.follower.restartAfter(0)
		s.follower.disk, s.follower.hasOldDisk = backup, true
		s.requirePut(s.holder)
		s.requireProgress()
	})
}

func TestOldDiskIsDetectedAfterRunningCutOff(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) {
		// The system group has three voters, so only its heartbeats can reveal this node's old disk.
		m := s.machines[3]
		backup := m.disk.cloneDisk()
		backup.losePower(s.random)
		s.runFor(3 * time.Second)
		s.isolateMachine(m, allChannels, 20*time.Second)
		m.restartAfter(0)
		m.disk, m.hasOldDisk = backup, true
		s.runFor(19 * time.Second)
		m.restartAfter(time.Second)
		s.requireProgress()
	})
}

func TestFailedNodeUsesNoFurtherPromise(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.runFor(time.Second)
		log := s.follower.disk.storeLog
		s.requireEvent(time.Second, "a sync", func() bool { return log.GetPendingSyncCount() > 0 })
		log.FailSyncs(errInjectedSync)
		s.requireEvent(time.Second, "the failure of the sync", func() bool { return log.GetPendingSyncCount() == 0 })
		// The updates queue up behind the failure, and are handled before the process exits.
		s.follower.process.storeThread.hasFailedSync = true
		injectPause(s.simulation, s.follower.process, 800*time.Millisecond)
		s.requirePut(s.holder)
		s.requireProgress()
	})
}
