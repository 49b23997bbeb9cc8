package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestLowDiskTakesNoThirdCopyAfterARecovery(t *testing.T) {
	t.Parallel()
	runBelowReserveRecoveryScenario(t, func(s *scenario) {
		for _, m := range s.machines {
			if m.process != nil && !m.hasReplica(0) {
				m.process.node.Store.SetDiskLow(true)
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
