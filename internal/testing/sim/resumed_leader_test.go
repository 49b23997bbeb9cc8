package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The other voters are down during the leader's pause, so it stays the leader. It answers one of them,
// which is then cut off, before it steps to the time of a node that has kept running. The oracle checks every staleness.
func TestResumedLeaderPromisesNoNoticeBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) { s.resumeLeaderBeforeReport(4*time.Second, 600*time.Millisecond) })
}

// The leader promises a notice again one TTL after its pause, but still steps to the time of a node that was synchronized within two.
func TestKnownIssueLateReportBreaksTheNoticeOfAResumedLeader(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(4), func(s *scenario) {
		defer func() {
			failure := recover()
			if err, isViolation := failure.(oracle.ViolationError); isViolation && strings.Contains(err.Error(), "would read with a staleness") {
				violation = err
			} else if failure != nil {
				panic(failure)
			}
		}()
		s.resumeLeaderBeforeReport(2*time.Second, 3200*time.Millisecond)
	})
	testkit.RequireKnownIssue(t, violation)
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
