package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sim/oracle"
)

func TestForwardClockStepLeavesNoTrace(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.setClockOffset(s.holder, 5*time.Hour)
		s.runFor(5 * time.Second)
		s.correctClock(s.holder)
		s.requireProgress()
	})
}

func TestForwardClockStepDoesNotShortenRetention(t *testing.T) {
	const retention = 2 * time.Second
	p := newParameters(3)
	p.node.Store.Retention = retention
	runScenario(t, p, func(s *scenario) {
		for range 20 {
			s.requirePut(s.holder)
			s.runFor(100 * time.Millisecond)
		}
		s.setClockOffset(s.holder, time.Hour)
		for range 100 {
			s.runFor(20 * time.Millisecond)
			read := meta.Read{Mode: meta.ReadExact, IsScan: true, Timestamp: s.readClusterTime().Add(-retention)}
			_, refusal := s.follower.process.node.Store.Read(&read, nil)
			oracle.Require(refusal == nil || refusal.Code != meta.CodeHistoryCollected, "%v: %v", s.follower, refusal)
		}
	})
}
