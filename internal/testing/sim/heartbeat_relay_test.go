package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The repetitions vary the order in which relays are tried, and the age of the last heartbeat.
func TestNodeKeepsItsEpochThroughItsLastRelay(t *testing.T) {
	t.Parallel()
	p := newParameters(6)
	p.regionLatency = 70 * time.Millisecond
	runScenario(t, p, func(s *scenario) {
		leader := s.findSystemLeader()
		voters := s.listSystemVoters(leader)
		isVoter := func(m *machine) bool { return slices.Contains(voters, m.disk.nodeID) }
		relay := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return isVoter(m) && m.region != leader.machine.region })]
		isolated := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return !isVoter(m) })]
		epoch := isolated.getEpoch()
		for range 30 {
			for _, m := range s.machines {
				if m != relay {
					s.cutBothWays(isolated, m, systemChannels, 4*time.Second)
				}
			}
			s.runFor(5*time.Second + s.random.drawDuration(0, time.Second))
			oracle.Require(isolated.getEpoch() == epoch, "the epoch of %v has ended", isolated)
		}
	})
}
