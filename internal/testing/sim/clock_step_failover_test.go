package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkEpochsAfterLeaderFailure steps all wall clocks by wallOffset, and stops the system leader 2 s later.
// It returns an error if another node loses its epoch.
func (s *scenario) checkEpochsAfterLeaderFailure(wallOffset time.Duration) error {
	for _, m := range s.machines {
		s.setClockOffset(m, wallOffset)
	}
	s.runFor(2 * time.Second)
	leader := s.findSystemLeader().machine
	leader.restartAfter(lastingFaultDuration)
	s.runFor(10 * time.Second)
	for _, m := range s.machines {
		if m != leader && m.getEpoch() != 1 {
			return fmt.Errorf("%v is in epoch %d after a clock step of %v and the failure of %v", m, m.getEpoch(), wallOffset, leader)
		}
	}
	return nil
}

func TestKnownIssueLeaderFailureAfterAClockStepEndsOtherEpochs(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) { testkit.RequireNoError(t, s.checkEpochsAfterLeaderFailure(0)) })
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		if err := s.checkEpochsAfterLeaderFailure(2 * time.Second); err != nil {
			violation = err
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
