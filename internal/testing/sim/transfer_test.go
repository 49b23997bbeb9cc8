package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestTransferAcrossAFailedLinkIsReversed(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.cutBothWays(s.holder, s.follower, storeChannels, lastingFaultDuration)
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.requireEvent(time.Second, "the commit of the transfer", func() bool { return s.getLeaseholder(0) == s.follower })
		s.requireWritable(time.Second, s.listRanges())
		oracle.Require(s.getLeaseholder(0) == s.holder, "%v has not reclaimed its lease", s.holder)
	})
}

func TestTargetOfAReversedTransferRefusesWithoutWaiting(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.runFor(5 * time.Millisecond)
		s.cutOneWay(s.follower, s.holder, storeChannels, lastingFaultDuration)
		s.requireEvent(time.Second, "the target's lease", func() bool { return s.follower.getReplicaStatus(0).Range.Leaseholder == s.follower.disk.nodeID })
		s.cutOneWay(s.holder, s.follower, storeChannels, lastingFaultDuration)
		s.runFor(700 * time.Millisecond)
		s.requireImmediateError(s.follower)
	})
}

// The link fails at each point of the transfer, also after the target has begun to serve with a fast clock.
func TestLinkFailsDuringATransfer(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 10 * time.Millisecond {
		runScenario(t, newParameters(3), func(s *scenario) {
			s.skewClusterTime(s.follower, 400*time.Millisecond, lastingFaultDuration)
			s.holder.process.transferLease(0, s.follower.disk.nodeID)
			s.runFor(delay)
			s.cutBothWays(s.holder, s.follower, storeChannels, lastingFaultDuration)
			s.runFor(time.Second)
			s.requireWritable(500*time.Millisecond, s.listRanges())
		})
	}
}

func TestLeaseDoesNotMoveToAnUnresponsiveNode(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.crashProcess()
		s.runFor(600 * time.Millisecond)
		before := s.model.GetRange(0)
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.runFor(time.Second)
		oracle.Require(s.model.GetRange(0) == before, "the lease has moved")
	})
}

// The holder is offered the leadership only between its return and its suspicion of its own Raft channel, so the outage varies.
func TestLeaseOfAnEarlierTermIsNotReclaimed(t *testing.T) {
	t.Parallel()
	for outageDuration := 2 * time.Second; outageDuration < 3600*time.Millisecond; outageDuration += 100 * time.Millisecond {
		checkTakeoverAfterAMissedElection(t, outageDuration)
	}
}

func checkTakeoverAfterAMissedElection(t *testing.T, outageDuration time.Duration) {
	t.Helper()
	runScenario(t, newParameters(3), func(s *scenario) {
		// The holder misses an election, and goes on closing timestamps ahead of the other clocks.
		s.skewClusterTime(s.holder, 450*time.Millisecond, lastingFaultDuration)
		// The new leader applies its first entry only once the holder's failure is no longer recent, and so offers it the leadership.
		for _, m := range []*machine{s.follower, s.otherFollower} {
			m.getStore().SetFaults(store.Faults{ApplyDelay: 3500 * time.Millisecond})
		}
		s.startPut(s.holder, 0) // An unapplied entry keeps the new leader from proposing a lease at once.
		s.runFor(200 * time.Millisecond)
		s.isolateMachine(s.holder, raftChannel, lastingFaultDuration)
		s.isolateMachine(s.holder, storeChannels, outageDuration)
		before := s.holder.getReplicaStatus(0).AppliedIndex
		s.requireEvent(7*time.Second, "an election", func() bool { return s.follower.getReplicaStatus(0).AppliedIndex > before })
		oracle.Require(s.getLeaseholder(0) == s.holder, "%v has lost its lease", s.holder)
		for _, m := range []*machine{s.follower, s.otherFollower} {
			m.getStore().SetFaults(store.Faults{})
		}
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		s.requireTakeover()
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}
