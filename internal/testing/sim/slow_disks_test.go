package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkPutsOnSlowDisks makes one put after another for a minute, while the logs of each node share operationsPerSecond syncs.
func (s *scenario) checkPutsOnSlowDisks(operationsPerSecond float64) error {
	const timeout = 8 * time.Second
	end := s.now + time.Minute
	for nodeID := meta.NodeID(1); nodeID <= 3; nodeID++ {
		s.machinesByNode[nodeID].slowDisk = slowDisk{until: end, syncLatency: time.Duration(float64(time.Second) / operationsPerSecond), isSerial: true}
	}
	var violation error
	for violation == nil && s.now < end {
		if w := s.startPut(s.holder, 0); !s.waitUntil(timeout, func() bool { return w.acknowledgedAt != 0 }) {
			violation = fmt.Errorf("a put is not acknowledged within %v", timeout)
		}
	}
	s.runFor(max(end-s.now, 0))
	s.requireWritable(progressTimeout, s.listRanges())
	return violation
}

// The tests of package raftlog check that a sync is one operation.
func TestWritesSucceedWhileAllDisksDoFourOperationsASecond(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) { testkit.RequireNoError(t, s.checkPutsOnSlowDisks(4)) })
}

// Only some seeds fail, so the test ends at the first of those.
func TestKnownIssueWritesFailWhileAllDisksAreVerySlow(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const maxSeedCount = 200
	var violation error
	for seed := Seed(0); violation == nil && seed < maxSeedCount; seed++ {
		runScenarioSeed(t, seed, newParameters(3), func(s *scenario) { violation = s.checkPutsOnSlowDisks(2) })
	}
	testkit.RequireKnownIssue(t, violation)
}
