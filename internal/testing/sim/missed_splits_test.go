package sim

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestRangeSurvivesMissedSplitsAndALostDisk(t *testing.T) {
	t.Parallel()
	const splitCount = missedSplitsKeyCount - 2
	p := newCompactingParameters()
	p.keyCount = missedSplitsKeyCount
	runScenario(t, p, func(s *scenario) {
		s.canLoseNode = true
		missedCount := s.injectMissedSplits(splitCount)
		oracle.Require(missedCount == splitCount, "the leader has missed %d splits, expected %d", missedCount, splitCount)
		s.removeFaults()
		s.requireProgress()
	})
}
