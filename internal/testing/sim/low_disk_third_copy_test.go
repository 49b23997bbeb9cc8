package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestLowDiskTakesNoThirdCopyAfterARecovery(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		for _, m := range s.machines {
			if m.process != nil && !m.hasReplica(0) {
				m.getStore().SetDiskLow(true)
			}
		}
		s.runFor(30 * time.Second)
		oracle.Require(s.countCopies(0) == 2, "the range has %d copies beside a low disk, expected 2", s.countCopies(0))
		s.requireWriteOfSize(0, 100)

		// The majority now needs the copy, for deletes.
		s.loseOtherReplica(true)
		s.requireWriteOfSize(0, 0)
	})
}

// The scratch space of a merge can make a scarce disk full for a moment.
func TestFullDiskNeedsAThirdCopyOnlyForAWithheldPut(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		for _, m := range s.machines {
			if m.process != nil && m.hasReplica(0) && m != s.getLeaseholder(0) {
				m.process.setDiskFull(true)
			}
		}
		s.runFor(30 * time.Second)
		oracle.Require(s.countCopies(0) == 2, "the range has %d copies without a withheld put, expected 2", s.countCopies(0))
		s.requireWriteOfSize(0, 100)
		oracle.Require(s.countCopies(0) == 3, "the range has %d copies after a put, expected 3", s.countCopies(0))
	})
}

// Otherwise two of three survivors can become low while the third has space.
func TestSecondCopyPrefersADiskAboveItsReserve(t *testing.T) {
	t.Parallel()
	for scarceIndex := range 2 {
		runScenario(t, newParameters(5), func(s *scenario) {
			s.requirePut(s.holder)
			targets := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process == nil || m.hasReplica(0) })
			s.recoverFromTheHolder()
			s.runFor(time.Second)
			s.setFreeBytesOfSurvivors(2 * belowReserveFreeBytes)
			targets[scarceIndex].disk.engine.SetFreeBytes(belowReserveFreeBytes - 1)
			s.runFor(40 * time.Second)
			oracle.Require(!targets[scarceIndex].hasReplica(0), "the scarce disk has taken the second copy, although another survivor has space")
			s.requireWriteOfSize(0, 100)
		})
	}
}

// The first link to offer the range again must not get its second copy.
func TestSecondCopyPrefersMoreFreeSpaceBelowTheReserve(t *testing.T) {
	t.Parallel()
	runUnequalTargetsScenario(t, func(s *scenario, fuller, _ *machine) {
		s.runFor(40 * time.Second)
		oracle.Require(!fuller.hasReplica(0), "the fuller disk has taken the second copy")
		s.requireWriteOfSize(0, 100)
	})
}

func TestSecondCopyGoesToTheFullerDiskIfTheOtherStopsAnswering(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{19250 * time.Millisecond, 20250 * time.Millisecond, 20500 * time.Millisecond} {
		runUnequalTargetsScenario(t, func(s *scenario, _, emptier *machine) {
			s.runFor(delay)
			s.cutBothWays(s.holder, emptier, snapshotChannel, time.Hour)
			s.runFor(40 * time.Second)
			s.requireWriteOfSize(0, 100)
		})
	}
}

// runUnequalTargetsScenario recovers a range from one copy. Both targets of its second copy are below their reserve.
func runUnequalTargetsScenario(t *testing.T, script func(s *scenario, fuller, emptier *machine)) {
	t.Helper()
	for fullerIndex := range 2 {
		runScenario(t, newParameters(5), func(s *scenario) {
			s.requirePut(s.holder)
			targets := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process == nil || m.hasReplica(0) })
			s.recoverFromTheHolder()
			s.runFor(time.Second)
			s.setFreeBytesOfSurvivors(belowReserveFreeBytes - 1)
			targets[fullerIndex].disk.engine.SetFreeBytes(belowReserveFreeBytes * 3 / 4)
			script(s, targets[fullerIndex], targets[1-fullerIndex])
		})
	}
}
