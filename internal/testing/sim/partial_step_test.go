package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestStepThatAddsOnlyAPartOfAPauseHidesNoWrite(t *testing.T) {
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
		s.requireNoHiddenWrite(time.Minute)
		for _, p := range s.listProcesses() {
			oracle.Require(p.readClock().Pause.Floor == 0, "%v still suspects a pause after the step", p.machine)
			oracle.Require(p.canMeasureStaleness(15*time.Second), "%v refuses a staleness that reads above the pause", p.machine)
		}
		// The step after a second pause adds only that one.
		for _, m := range s.machines {
			s.suspendMachine(m, 5*time.Second)
		}
		s.runFor(15 * time.Second)
		s.requireNoHiddenWrite(time.Minute)
	})
}

// The clocks are 2 s behind after the pause, and the cluster time meets them within four minutes.
func TestKnownIssueSlewEndsTheSuspicionOfAPause(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.System.ClockStepDelay = time.Second
	runScenario(t, p, func(s *scenario) {
		s.stepAllClocks(-62 * time.Second)
		s.runFor(5 * time.Second)
		s.requirePut(s.holder)
		for _, m := range s.machines {
			s.suspendMachine(m, time.Minute)
		}
		s.runFor(5 * time.Minute)
		testkit.RequireKnownIssue(t, s.holder.process.checkNoHiddenWrite(270*time.Second))
	})
}
