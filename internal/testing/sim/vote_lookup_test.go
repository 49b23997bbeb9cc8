package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Each new leaseholder starts the inquiry again, and none of the voters that the vote names has the other range any more.
func TestVoteOfAMovedParticipantIsDeletedDespiteLeaseTransfers(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		near, far := s.machines[:3], s.machines[3:]
		s.moveRange(firstKey, near...)
		s.moveRange(secondKey, far...)
		s.requireCommit(s.newPutTransactor(firstKey, secondKey), 2*time.Second)
		s.moveRange(secondKey, near...)
		for round := range 4 {
			s.requireLease(firstKey, near[round%len(near)])
			s.runFor(15 * time.Second)
		}
		_, voteCount := s.countParts()
		oracle.Require(voteCount == 0, "%d votes remain a minute after their commit", voteCount)
	})
}
