package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const belowReserveFreeBytes = 1 << 30

func (s *scenario) setFreeBytesOfSurvivors(freeBytes int64) {
	for _, m := range s.machines {
		if m.process != nil {
			m.getStore().SetMinFreeBytes(belowReserveFreeBytes)
			m.disk.engine.SetFreeBytes(freeBytes)
		}
	}
}

func (s *scenario) countCopies(key oracle.KeyIndex) (copyCount int) {
	for _, m := range s.machines {
		if m.process != nil && m.hasReplica(key) {
			copyCount++
		}
	}
	return copyCount
}

// recoverFromTheHolder delays all snapshots by 20 s.
func (s *scenario) recoverFromTheHolder() {
	d := &disaster{simulation: s.simulation, suspended: map[*machine]*suspendedMachine{}}
	d.loseMachine(s.follower)
	d.loseMachine(s.otherFollower)
	s.isolateMachine(s.holder, snapshotChannel, 20*time.Second)
	err := d.runCommand(1)
	oracle.Require(err == nil, "the recovery has error %v", err)
}

// runBelowReserveRecoveryScenario recovers a range from one copy, on three survivors that have no space for further replicas.
func runBelowReserveRecoveryScenario(t *testing.T, script func(s *scenario)) {
	t.Helper()
	p := newParameters(5)
	p.node.Store.CheckpointBytes = 1000
	runScenario(t, p, func(s *scenario) {
		s.requirePut(s.holder)
		s.recoverFromTheHolder()
		s.runFor(time.Second)
		s.setFreeBytesOfSurvivors(belowReserveFreeBytes - 1)
		s.requireWritable(progressTimeout, s.listRanges())
		s.runFor(20 * time.Second)
		oracle.Require(s.countCopies(0) == 2, "the range has %d copies on scarce disks, expected 2", s.countCopies(0))
		script(s)
	})
}

func TestThirdCopyAfterARecoveryLeavesTheSpaceThatPutsNeed(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		s.setFreeBytesOfSurvivors(2 * belowReserveFreeBytes)
		s.requireEvent(5*time.Second, "the third copy", func() bool { return s.countCopies(0) == 3 })
	})
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		s.loseOtherReplica(true)
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}

func TestThirdCopiesWaitForAllSecondCopies(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.Store.SnapshotChunkBytes = 16
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(splitKey, 400_000)
		s.holder.startSplit(splitKey)
		s.requireEvent(time.Second, "the split", func() bool { return s.model.GetRange(0) != s.model.GetRange(splitKey) })
		s.runFor(200 * time.Millisecond)
		s.recoverFromTheHolder()
		s.requireEvent(10*time.Minute, "the third copy of the small range", func() bool { return s.countCopies(0) == 3 })
		s.requireEvent(100*time.Millisecond, "the second copy of the large range", func() bool { return s.countCopies(splitKey) >= 2 })
	})
}

func TestSlowLinkDelaysNoCopyToAnotherNode(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.Store.SnapshotChunkBytes = 4000
	for slowIndex := range 2 {
		runScenario(t, p, func(s *scenario) {
			s.holder.startSplit(splitKey)
			s.requireEvent(time.Second, "the split", func() bool { return s.model.GetRange(0) != s.model.GetRange(splitKey) })
			s.runFor(200 * time.Millisecond)
			s.requireWriteOfSize(splitKey, 1_000_000)
			targets := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process == nil || m.hasReplica(0) })
			s.recoverFromTheHolder()
			// The large range needs 50 s on this link.
			s.slowDownNetwork(targets[slowIndex], slowNetwork{timePerByte: 50 * time.Microsecond}, time.Minute+20*time.Second)
			s.requireEvent(35*time.Second, "the second copy of the large range", func() bool { return s.countCopies(splitKey) >= 2 })
			s.requireEvent(20*time.Second, "the third copy of the small range", func() bool { return s.countCopies(0) == 3 })
		})
	}
}

func TestRestartAfterARecoveryDoesNotFillTheSurvivingDisks(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		// A checkpoint keeps the restart from replaying the growth.
		s.requireWriteOfSize(0, 2000)
		s.runFor(5 * time.Second)
		for _, m := range s.machines {
			if m.process != nil && m.hasReplica(0) {
				m.restartAfter(time.Second)
			}
		}
		s.runFor(30 * time.Second)
		oracle.Require(s.countCopies(0) == 2, "the range has %d copies on scarce disks, expected 2", s.countCopies(0))
	})
}

func TestSplitAfterARecoveryDoesNotFillTheSurvivingDisks(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		s.getLeaseholder(0).startSplit(splitKey)
		s.requireEvent(time.Second, "the split", func() bool { return s.model.GetRange(0) != s.model.GetRange(splitKey) })
		s.runFor(30 * time.Second)
		oracle.Require(s.countCopies(splitKey) == 2, "the right half has %d copies on scarce disks, expected 2", s.countCopies(splitKey))
	})
}

func TestDiskBelowReserveTakesTheRightHalfOfAMissedSplit(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.Store.RetainedLogBytes = 0
	runScenario(t, p, func(s *scenario) {
		s.recoverFromTheHolder()
		s.runFor(40 * time.Second)
		s.setFreeBytesOfSurvivors(belowReserveFreeBytes - 1)
		holder, lagging := s.findHolderAndFollower()
		s.writeWithout(holder, lagging, 0)
		holder.startSplit(splitKey)
		s.runFor(verifierOutage + 10*time.Second)
		right := lagging.getReplicaStatus(splitKey)
		oracle.Require(right.AppliedIndex != 0 && len(right.Range.Descriptor.Span.Start) > 0, "%v has no replica of the right half", lagging)
	})
}

// findHolderAndFollower expects three running machines.
func (s *scenario) findHolderAndFollower() (holder, follower *machine) {
	holder = s.getLeaseholder(0)
	return holder, s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m != holder && m.process != nil })]
}

// regainsRightHalfAfterRestart restarts a follower on a scarce disk between the snapshots of the two halves of a missed split.
func (s *scenario) regainsRightHalfAfterRestart() bool {
	holder, lagging := s.findHolderAndFollower()
	s.writeWithout(holder, lagging, 0)
	s.isolateMachine(lagging, raftChannel|snapshotChannel, verifierOutage)
	s.requireWriteOfSize(splitKey, 200_000)
	holder.startSplit(splitKey)
	s.requireEvent(2*verifierOutage, "the snapshot of the left half", func() bool { return !lagging.hasReplica(splitKey) })
	// A checkpoint keeps the restart from replaying the snapshot.
	s.isolateMachine(lagging, snapshotChannel, 5*time.Second)
	s.requireWriteOfSize(0, 2000)
	s.runFor(4 * time.Second)
	lagging.restartAfter(time.Second)
	s.requireEvent(2*time.Second, "the restart", func() bool { return lagging.process != nil })
	s.setFreeBytesOfSurvivors(belowReserveFreeBytes - 1)
	oracle.Require(!lagging.hasReplica(splitKey), "%v has got the right half before its restart", lagging)
	return s.waitUntil(30*time.Second, func() bool { return lagging.hasReplica(splitKey) })
}

func TestRestartedDiskBelowReserveTakesTheRightHalfOfAMissedSplit(t *testing.T) {
	t.Parallel()
	p := newCompactingParameters()
	p.node.Store.SnapshotChunkBytes, p.node.Store.CheckpointBytes = 2000, 200
	runScenario(t, p, func(s *scenario) {
		oracle.Require(s.regainsRightHalfAfterRestart(), "the follower has no replica of the right half")
	})
}

func TestRestartedDiskBelowReserveTakesARightHalfAfterARecovery(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.Store.RetainedLogBytes, p.node.Store.SnapshotChunkBytes, p.node.Store.CheckpointBytes = 0, 2000, 200
	runScenario(t, p, func(s *scenario) {
		s.recoverFromTheHolder()
		s.runFor(40 * time.Second)
		oracle.Require(s.regainsRightHalfAfterRestart(), "the follower has no replica of the right half")
	})
}
