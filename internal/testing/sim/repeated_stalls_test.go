package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// All clocks run during the stalls. A new system leader whose last answered heartbeat is a TTL behind the log cannot exclude
// that it has missed a step, and so steps the time itself. About a third of the seeds reach that state.
func TestKnownIssueRepeatedStallsOfAllNodesStepTheClusterTime(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const maxSeedCount, maxStallCount, staleness = 100, 100, 30 * time.Second
	const minStall, maxStall, maxGap = 800 * time.Millisecond, 1500 * time.Millisecond, 10 * time.Millisecond
	p := newParameters(3)
	p.regionLatency = time.Millisecond
	var violation error
	for seed := Seed(0); seed < maxSeedCount && violation == nil; seed++ {
		runScenarioSeed(t, seed, p, func(s *scenario) {
			readClock := s.follower.process.readClock
			isRefused := func() bool { return readClock().Time.Add(-staleness) < readClock().MinStalenessTimestamp }
			s.runFor(staleness)
			oracle.Require(!isRefused(), "%v refuses a staleness of %v before the stalls", s.follower, staleness)
			stepID, stallCount := readClock().StepID, 0
			for ; stallCount < maxStallCount && readClock().StepID == stepID; stallCount++ {
				duration := s.random.drawDuration(minStall, maxStall)
				for _, stalled := range s.listProcesses() {
					injectPause(s.simulation, stalled, duration)
				}
				s.runFor(duration + s.random.drawDuration(0, maxGap))
			}
			if s.requireProgress(); isRefused() {
				violation = fmt.Errorf("seed %d: the cluster has recovered from %d stalls, and %v refuses a staleness of %v", seed, stallCount, s.follower, staleness)
			}
		})
	}
	testkit.RequireKnownIssue(t, violation)
}
