package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkStalledHandover holds the leaseholder's Raft messages to both followers, but not its updates.
func checkStalledHandover(t *testing.T, machineCount int) (violation error) {
	t.Helper()
	p := newParameters(machineCount)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		s.holdOneWay(s.holder, s.follower, raftChannel, degradationDuration)
		s.holdOneWay(s.holder, s.otherFollower, raftChannel, degradationDuration)
		for end := s.now + nodeFailoverDuration - time.Second; s.now < end; s.runFor(50 * time.Millisecond) {
			s.startPut(s.holder, 0)
		}
		if w := s.startPut(s.getLeaseholder(0), 0); !s.waitUntil(time.Second, func() bool { return w.acknowledgedAt != 0 }) {
			violation = fmt.Errorf("writes have not resumed after %v", nodeFailoverDuration)
		}
	})
	return violation
}

func TestFollowersTakeOverAStalledHandover(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkStalledHandover(t, 5))
}

// Every node is a follower, so the predecessor's report needs the connection of its updates.
func TestFollowersTakeOverAStalledHandoverWithoutARelay(t *testing.T) {
	t.Parallel()
	testkit.RequireNoError(t, checkStalledHandover(t, 3))
}
