package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestKnownIssueStepAddsOnlyAPartOfAPause(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.System.ClockStepDelay = time.Second
	runScenario(t, p, func(s *scenario) {
		s.stepAllClocks(-50 * time.Second)
		s.runFor(5 * time.Second)
		s.requirePut(s.holder)
		for _, m := range s.machines {
			s.suspendMachine(m, time.Minute)
		}
		s.runFor(time.Minute + 10*time.Second)
		testkit.RequireKnownIssue(t, s.holder.process.checkNoHiddenWrite(time.Minute))
	})
}
