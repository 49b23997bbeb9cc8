package sim

import (
	"testing"
	"time"
)

// The other voters are down during the leader's pause, so it stays the leader. It answers one of them,
// which is then cut off, before it steps to the time of a node that has kept running. The oracle checks every staleness.
func TestResumedLeaderPromisesNoNoticeBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) { s.resumeLeaderBeforeReport(4*time.Second, 600*time.Millisecond) })
}

// The running node's last report expires after one TTL, but the leader steps to the time of a node that was synchronized within two.
func TestLateReportKeepsTheNoticeOfAResumedLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) { s.resumeLeaderBeforeReport(2*time.Second, 3200*time.Millisecond) })
}

// resumeLeaderBeforeReport suspends the system leader for pause. The only node that keeps running reaches it reportDelay after that.
func (s *scenario) resumeLeaderBeforeReport(pause, reportDelay time.Duration) {
	leader, follower, running := s.findSystemLeader().machine, s.findSystemFollower(), s.findSystemNonVoter()
	s.suspendMachine(leader, pause)
	s.isolateMachine(running, allChannels, pause+reportDelay)
	for _, m := range s.machines {
		if m != leader && m != running {
			m.restartAfter(pause - 200*time.Millisecond)
		}
	}
	s.runFor(pause + reportDelay)
	s.isolateMachine(follower, allChannels, 4*time.Second)
	s.runFor(5 * time.Second)
}
