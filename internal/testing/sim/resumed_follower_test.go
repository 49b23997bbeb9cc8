package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkReadsAfterPause pauses m under writes, and returns an error if it refuses over 1% of the follower reads of the next 10 s.
// That share exceeds one round trip to the leaseholders.
func (s *scenario) checkReadsAfterPause(m *machine, pauseDuration time.Duration) error {
	const measuredDuration, readInterval = 10 * time.Second, 5 * time.Millisecond
	injectPause(s.simulation, m.process, pauseDuration)
	s.runWithWrites(pauseDuration, nil)
	readCount, refusedCount := int(measuredDuration/readInterval), 0
	for index := range readCount {
		s.scheduleEvent(time.Duration(index+1)*readInterval, func() {
			key := oracle.KeyIndex(index % degradedRangeCount)
			read := meta.Read{Mode: meta.ReadExact, Timestamp: s.readClusterTime().Add(-followerReadAge), Keys: [][]byte{key.GetKey()}}
			if m.process.serveRead(s.model.BeginRead(read), read) != nil {
				refusedCount++
			}
		})
	}
	s.runWithWrites(measuredDuration, nil)
	if refusedCount > readCount/100 {
		return fmt.Errorf("%v has refused %d of %d reads in the %v after a pause of %v", m, refusedCount, readCount, measuredDuration, pauseDuration)
	}
	return nil
}

// Each region has one node, so a client sends every refused read to another region.
func TestKnownIssueResumedNodeRefusesReadsOfItsRegion(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newManyRangeParameters(3), func(s *scenario) {
		m := s.findSystemFollower()
		testkit.RequireNoError(t, s.checkReadsAfterPause(m, followerReadAge/3))
		if err := s.checkReadsAfterPause(m, 2*followerReadAge); err != nil {
			violation = err
		}
		s.requireProgress()
	})
	testkit.RequireKnownIssue(t, violation)
}
