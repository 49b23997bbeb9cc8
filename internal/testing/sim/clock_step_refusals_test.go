package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The voters cannot tell the step from a pause of their machines. A gateway serves an exact staleness only under both conditions below.
func TestKnownIssueForwardClockStepRefusesRecentReads(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		const step, interval = 2 * time.Second, 50 * time.Millisecond
		s.runFor(5 * time.Second)
		for _, m := range s.machines {
			s.setClockOffset(m, step)
		}
		var refusedDuration time.Duration
		for end := s.now + 15*time.Second; s.now < end; s.runFor(interval) {
			reading := s.follower.process.readClock()
			if !reading.CanMeasure(followerReadAge) || reading.Time.Add(-followerReadAge) < reading.MinStalenessTimestamp {
				refusedDuration += interval
			}
		}
		if refusedDuration > 2*step {
			violation = fmt.Errorf("a staleness of %v was refused for %v after a step of %v", followerReadAge, refusedDuration, step)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

// A gateway fails its requests early unless its node is connected.
func TestNodesStayConnectedWhileTheClusterTimeIsStopped(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.runFor(5 * time.Second)
		for _, m := range s.machines {
			s.setClockOffset(m, 2*time.Second)
		}
		hasLapsed := false
		for end := s.now + 6*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
			for _, m := range s.machines {
				hasLapsed = hasLapsed || !m.process.node.IsLive()
				oracle.Require(m.process.node.IsConnected(), "%v reaches the system leader, but IsConnected is false", m)
			}
		}
		oracle.Require(hasLapsed, "all nodes have stayed live during the step")
	})
}
