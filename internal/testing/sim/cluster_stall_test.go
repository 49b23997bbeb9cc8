package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// No node could take over during the stall. Every range then needs a new lease, which takes long on a node that is short of CPU time.
func TestKnownIssueStallOfAllDisksEndsEveryLease(t *testing.T) {
	t.Parallel()
	const stallDuration = 10 * time.Second
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		epoch := s.holder.getEpoch()
		for _, m := range s.machines {
			injectDiskStall(s.simulation, m.process, stallDuration)
		}
		s.runFor(stallDuration)
		s.requireProgress()
		if s.holder.getEpoch() != epoch {
			violation = errors.Join(violation, fmt.Errorf("the epoch of %v has ended", s.holder))
		}
	})
	testkit.RequireKnownIssue(t, violation)
}
