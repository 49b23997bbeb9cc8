package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestFollowersKeepServingWhenTheLeaseholderDies(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.initialRangeCount = 6
	runScenario(t, p, func(s *scenario) {
		s.holder.crashProcess()
		s.requireContinuousFollowerReads()
	})
}

func TestFollowersKeepServingWhenTheLeaseholderDiesJustAfterARestart(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, m := range s.machines {
			m.restartAfter(0)
		}
		s.runFor(time.Millisecond)
		s.requireWritable(availabilityTimeout, s.listRanges())
		oracle.Require(s.getLeaseholder(0) == s.holder, "%v has not regained its lease", s.holder)
		s.holder.crashProcess()
		s.requireContinuousFollowerReads()
	})
}

func (s *scenario) requireContinuousFollowerReads() {
	for range 100 {
		s.runFor(50 * time.Millisecond)
		err := errors.Join(s.follower.process.checkFollowerReads(), s.otherFollower.process.checkFollowerReads())
		oracle.Require(err == nil, "%v", err)
	}
}

func TestDeadNodeKeepsNoRangeAwake(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.crashProcess()
		s.requirePut(s.holder)
		s.requireWithin(availabilityTimeout, s.checkIdleness)
	})
}

func TestRangeDoesNotWaitOutItsBackoffWhenItsQuorumReturns(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.crashProcess()
		s.isolateMachine(s.follower, allChannels, 20*time.Second) // After a restart it would wait for the holder.
		s.runFor(20 * time.Second)
		s.requireWithin(availabilityTimeout, func() error {
			if !s.follower.process.node.IsLive() || !s.otherFollower.process.node.IsLive() {
				return errors.New("the system group has not recovered")
			}
			return nil
		})
		oracle.Require(s.waitUntil(1500*time.Millisecond, func() bool { return s.getLeaseholder(0) != s.holder }), "nobody takes the lease")
	})
}

func TestReplacedLeaseholderServesNoStrongRead(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		injectPause(s.simulation, s.holder.process, availabilityTimeout)
		s.isolateMachine(s.holder, allChannels, lastingFaultDuration)
		s.requireFailover()
		// Its clock says that its lease has not expired.
		s.skewClusterTime(s.holder, -time.Hour, lastingFaultDuration)
		s.requireRefusedStrongRead(s.holder)
	})
}

func TestReplacedLeaseholderRefusesWithoutWaiting(t *testing.T) {
	t.Parallel()
	for _, inject := range []func(s *scenario){
		func(s *scenario) { s.isolateMachine(s.holder, allChannels, lastingFaultDuration) },
		func(s *scenario) { injectDiskStall(s.simulation, s.holder.process, lastingFaultDuration) },
	} {
		runScenario(t, newParameters(3), func(s *scenario) {
			inject(s)
			s.requireFailover()
			s.requireImmediateError(s.holder)
		})
	}
}

// The transfer ends the holder's announcements at once, but it counts as failed only when it has noticed the stall.
func TestOneFollowerCampaignsAfterAHolderStallsInATransfer(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		countElections := func() uint64 {
			return s.follower.getStore().GetStatus().ElectionCount + s.otherFollower.getStore().GetStatus().ElectionCount
		}
		// Both followers have just started, so neither campaigns against a live holder.
		s.follower.restartAfter(0)
		s.otherFollower.restartAfter(0)
		s.runFor(2 * time.Second)
		injectDiskStall(s.simulation, s.holder.process, lastingFaultDuration)
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.requireTakeover()
		oracle.Require(countElections() == 1, "the followers have started %d campaigns, expected 1", countElections())
	})
}

func TestUnsettledLeaseServesNoStrongRead(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		s.requireTakeover()
		s.runFor(500 * time.Millisecond)
		// The old holder's epoch has not ended, so it may still answer strong reads.
		s.requireRefusedStrongRead(s.getLeaseholder(0))
	})
}

func TestLeaseholderCutFromItsFollowersLosesItsLease(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		s.requireFailover()
	})
}

func TestLeaseholderThatGetsNoHeartbeatRepliesLosesItsLease(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, other := range s.machines {
			s.cutOneWay(other, s.holder, systemChannels, lastingFaultDuration)
		}
		s.requireFailover()
	})
}

func TestReplicasConvergeAfterLossWithoutAnotherWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.otherFollower.crashProcess()
		for range 100 {
			s.noise.lossPercent = 40
			s.startPut(s.getLeaseholder(0), 0)
			s.startPut(s.getLeaseholder(0), 1)
			s.runFor(600 * time.Millisecond)
			s.noise.lossPercent = 0
			s.requireWithin(availabilityTimeout, func() error {
				if s.holder.getReplicaStatus(0).AppliedIndex != s.follower.getReplicaStatus(0).AppliedIndex {
					return errors.New("the applied indexes differ")
				}
				return s.checkIdleness()
			})
		}
	})
}

func TestNewLeaderServesNothingBeforeItsFirstEntryApplies(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		// The transfer reaches nobody in its term. The holder has the longest log, and is elected again.
		term := s.holder.getReplicaStatus(0).Term
		s.isolateMachine(s.holder, raftChannel, 1200*time.Millisecond)
		s.cutBothWays(s.follower, s.otherFollower, raftChannel, 3*time.Second) // They would take over the stalled transfer.
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		isElected := s.waitUntil(availabilityTimeout, func() bool {
			status := s.holder.getReplicaStatus(0)
			return status.IsLeader && status.Term > term
		})
		oracle.Require(isElected && s.getLeaseholder(0) == s.holder, "expected %v to lead a new term with its transfer unapplied", s.holder)
		s.isolateMachine(s.holder, raftChannel, 500*time.Millisecond)
		s.runFor(400 * time.Millisecond)
		oracle.Require(!s.holder.getReplicaStatus(0).IsServing, "%v serves although its transfer may still commit", s.holder)
		s.requireProgress()
	})
}
