package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The raised disk counters stand for a restart, after which a kept old disk is undetectable.
func TestKnownIssueRestartedOldDisksOfAllFormerVotersFormAQuorum(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		restored := []*machine{s.holder, s.follower, s.otherFollower}
		backups := []*disk{s.holder.copyDisk(), s.follower.copyDisk(), s.otherFollower.copyDisk()}
		spare := s.startReplicaMove()
		s.requireEvent(availabilityTimeout, "the move", func() bool { return !s.otherFollower.hasReplica(0) })
		s.requirePut(s.getLeaseholder(0))
		s.runFor(2 * time.Second)
		for i, m := range restored {
			m.restoreUndetectably(backups[i])
		}
		s.isolateMachine(spare, storeChannels, witnessOutage)
		testkit.RequireKnownIssue(t, s.findOverwrittenEntry(witnessOutage))
	})
}

// findOverwrittenEntry runs the simulation for duration, and returns the oracle's report of a replaced committed entry, or nil.
func (s *scenario) findOverwrittenEntry(duration time.Duration) (violation error) {
	defer func() {
		failure := recover()
		if err, isViolation := failure.(oracle.ViolationError); isViolation && strings.HasSuffix(err.Error(), "is committed") {
			violation = err
		} else if failure != nil {
			panic(failure)
		}
	}()
	s.runFor(duration)
	return nil
}
