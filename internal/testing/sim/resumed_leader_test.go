package sim

import (
	"testing"
	"time"
)

// The other voters are down during the leader's pause, so it stays the leader. It answers one of them,
// which is then cut off, before it steps to the time of a node that has kept running. The oracle checks every staleness.
func TestResumedLeaderPromisesNoNoticeBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	const pause = 4 * time.Second
	runScenario(t, newParameters(4), func(s *scenario) {
		leader, follower, running := s.findSystemLeader().machine, s.findSystemFollower(), s.findSystemNonVoter()
		s.suspendMachine(leader, pause)
		s.isolateMachine(running, allChannels, pause+600*time.Millisecond)
		for _, m := range s.machines {
			if m != leader && m != running {
				m.restartAfter(pause - 200*time.Millisecond)
			}
		}
		s.runFor(pause + 600*time.Millisecond)
		s.isolateMachine(follower, allChannels, 4*time.Second)
		s.runFor(5 * time.Second)
	})
}
