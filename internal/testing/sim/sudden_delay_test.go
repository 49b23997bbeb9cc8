package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The node's epoch lapses before the first delayed reply arrives. A gateway fails its requests early unless its node is connected.
func TestSuddenDelayDoesNotLookLikeAPartition(t *testing.T) {
	t.Parallel()
	runScenario(t, newDistantRegionParameters(newParameters(3)), func(s *scenario) {
		const delay, duration, interval = 2 * time.Second, 10 * time.Second, 10 * time.Millisecond
		delayed := s.follower
		if delayed == s.findSystemLeader().machine {
			delayed = s.otherFollower
		}
		oracle.Require(delayed.process.node.IsConnected(), "%v is not connected before the delay", delayed)
		s.slowDownNetwork(delayed, slowNetwork{delay: delay}, duration)
		var disconnectedDuration time.Duration
		for end := s.now + duration; s.now < end; s.runFor(interval) {
			if !delayed.process.node.IsConnected() {
				disconnectedDuration += interval
			}
		}
		oracle.Require(disconnectedDuration == 0, "IsConnected is false for %v on a node whose messages all arrive after %v", disconnectedDuration, delay)
	})
}
