package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/store"
)

// scenarioSeedCount varies the latencies of each scenario, and so the order of its events.
const scenarioSeedCount = 5

// scenario is an idle cluster, with the roles in the range of key 0.
type scenario struct {
	*simulation
	holder, follower, otherFollower *machine
}

// runScenario scripts a sequence of faults that random seeds reach too rarely. The oracle checks every step.
func runScenario(t *testing.T, p parameters, script func(s *scenario)) {
	t.Helper()
	for seed := range Seed(scenarioSeedCount) {
		s := &scenario{simulation: newSimulation(newRandom(seed), p, nil)}
		err := s.runScript(func() {
			s.runFor(p.node.System.LivenessTTL)
			s.requireProgress()
			s.holder = s.getLeaseholder(0)
			for _, member := range s.model.GetRange(0).Descriptor.Replicas {
				if m := s.machinesByNode[member.NodeID]; m != s.holder {
					s.follower, s.otherFollower = m, s.follower
				}
			}
			script(s)
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// newCompactingParameters makes every follower that misses an entry need a snapshot.
func newCompactingParameters() parameters {
	p := newParameters(3)
	p.node.Store.RetainedLogBytes = 0
	return p
}

func (s *scenario) requirePut(m *machine) {
	w := s.startPut(m, 0)
	oracle.Require(s.waitUntil(5*time.Second, func() bool { return w.acknowledgedAt != 0 }), "%v does not acknowledge a write", m)
}

func (s *scenario) requireRefusedStrongRead(m *machine) {
	isRefused := false
	m.process.startLeaseholderRead(meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}, func(refusal *meta.Error) { isRefused = refusal != nil })
	oracle.Require(s.waitUntil(progressTimeout, func() bool { return isRefused }), "%v does not refuse a strong read", m)
}

func (s *scenario) requireFailover() {
	s.runFor(s.parameters.node.System.LivenessTTL)
	s.requireWritable(availabilityTimeout, s.listRanges())
	oracle.Require(s.getLeaseholder(0) != s.holder, "%v keeps its lease", s.holder)
}

func (m *machine) getReplicaStatus(key oracle.KeyIndex) store.ReplicaStatus {
	status, _ := m.process.node.Store.GetReplicaStatus(key.GetKey())
	return status
}

func TestFollowersKeepServingWhenTheLeaseholderDies(t *testing.T) {
	p := newParameters(3)
	p.initialRangeCount = 6
	runScenario(t, p, func(s *scenario) {
		s.holder.crashProcess()
		s.requireContinuousFollowerReads()
	})
}

func TestFollowersKeepServingWhenTheLeaseholderDiesJustAfterARestart(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, m := range s.machines {
			m.restartAfter(0)
		}
		s.runFor(time.Millisecond)
		s.requireWritable(availabilityTimeout, s.listRanges())
		s.runFor(500 * time.Millisecond)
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
	runScenario(t, newParameters(3), func(s *scenario) {
		s.follower.crashProcess()
		s.requirePut(s.holder)
		s.requireWithin(availabilityTimeout, s.checkIdleness)
	})
}

func TestRangeDoesNotWaitOutItsBackoffWhenItsQuorumReturns(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.crashProcess()
		s.follower.crashProcess()
		s.runFor(20 * time.Second)
		s.follower.startProcess()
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
	runScenario(t, newParameters(3), func(s *scenario) {
		injectPause(s.simulation, s.holder.process, availabilityTimeout)
		s.isolateMachine(s.holder, allChannels, lastingFaultDuration)
		s.requireFailover()
		// Its wall clock says that its lease has not expired.
		s.setClockOffset(s.holder, -time.Hour)
		s.requireRefusedStrongRead(s.holder)
	})
}

func TestReplacedLeaseholderRefusesWithoutWaiting(t *testing.T) {
	for _, inject := range []func(s *scenario){
		func(s *scenario) { s.isolateMachine(s.holder, allChannels, lastingFaultDuration) },
		func(s *scenario) { injectDiskStall(s.simulation, s.holder.process, lastingFaultDuration) },
	} {
		runScenario(t, newParameters(3), func(s *scenario) {
			inject(s)
			s.requireFailover()
			start := s.now
			s.requireRefusedStrongRead(s.holder)
			oracle.Require(s.now-start < 100*time.Millisecond, "%v refuses a strong read only after %v", s.holder, s.now-start)
		})
	}
}

func TestUnsettledLeaseServesNoStrongRead(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		oracle.Require(s.waitUntil(availabilityTimeout, func() bool { return s.getLeaseholder(0) != s.holder }), "nobody takes the lease")
		s.runFor(500 * time.Millisecond)
		// The old holder's epoch has not ended, so it may still answer strong reads.
		s.requireRefusedStrongRead(s.getLeaseholder(0))
	})
}

func TestLeaseholderCutFromItsFollowersLosesItsLease(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, storeChannels, lastingFaultDuration)
		s.requireFailover()
	})
}

func TestLeaseholderThatGetsNoHeartbeatRepliesLosesItsLease(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		for _, other := range s.machines {
			s.cutOneWay(other, s.holder, systemChannels, lastingFaultDuration)
		}
		s.requireFailover()
	})
}

func TestStalledDiskEndsTheEpoch(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		injectDiskStall(s.simulation, s.holder.process, lastingFaultDuration)
		s.runFor(s.parameters.node.System.LivenessTTL + 500*time.Millisecond)
		oracle.Require(!s.holder.process.node.IsLive(), "%v is live without a synced write", s.holder)
		s.requireFailover()
	})
}

func TestForwardClockStepLeavesNoTrace(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.setClockOffset(s.holder, 5*time.Hour)
		s.requireFailover()
		s.correctClock(s.holder)
		s.requireProgress()
	})
}

func TestForwardClockStepDoesNotShortenRetention(t *testing.T) {
	const retention = 2 * time.Second
	p := newParameters(3)
	p.node.Store.Retention = retention
	runScenario(t, p, func(s *scenario) {
		for range 20 {
			s.requirePut(s.holder)
			s.runFor(100 * time.Millisecond)
		}
		s.setClockOffset(s.holder, time.Hour)
		for range 100 {
			s.runFor(20 * time.Millisecond)
			read := meta.Read{Mode: meta.ReadExact, IsScan: true, Timestamp: s.readClusterTime().Add(-retention)}
			_, refusal := s.follower.process.node.Store.Read(&read, nil)
			oracle.Require(refusal == nil || refusal.Code != meta.CodeHistoryCollected, "%v: %v", s.follower, refusal)
		}
	})
}

func TestLeaseDoesNotMoveToAReplicaThatNeedsASnapshot(t *testing.T) {
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.cutOneWay(s.holder, s.follower, raftChannel|snapshotChannel, lastingFaultDuration)
		s.requirePut(s.holder)
		s.requirePut(s.holder)
		before := s.model.GetRange(0)
		s.holder.process.transferLease(0, s.follower.disk.nodeID)
		s.runFor(time.Second)
		oracle.Require(s.model.GetRange(0) == before, "the lease has moved")
	})
}

func TestOldDiskNeitherVotesNorAcknowledges(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		backup := s.follower.disk.cloneDisk()
		backup.losePower(s.random)
		s.requirePut(s.holder)
		s.runFor(2 * time.Second)
		// Only Raft messages reach it, which say nothing about its disk.
		s.isolateMachine(s.follower, allChannels&^raftChannel, 2*time.Second)
		s.follower.restartAfter(0)
		s.follower.disk, s.follower.hasOldDisk = backup, true
		s.requirePut(s.holder)
		s.requireProgress()
	})
}

func TestOldDiskIsDetectedAfterRunningCutOff(t *testing.T) {
	runScenario(t, newParameters(4), func(s *scenario) {
		// The system group has three voters, so only its heartbeats can reveal this node's old disk.
		m := s.machines[3]
		backup := m.disk.cloneDisk()
		backup.losePower(s.random)
		s.runFor(3 * time.Second)
		s.isolateMachine(m, allChannels, 20*time.Second)
		m.restartAfter(0)
		m.disk, m.hasOldDisk = backup, true
		s.runFor(19 * time.Second)
		m.restartAfter(time.Second)
		s.requireProgress()
	})
}

func TestReplicasConvergeAfterLossWithoutAnotherWrite(t *testing.T) {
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

func TestFollowerThatNeedsNoSnapshotCountsForTheQuorum(t *testing.T) {
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		// The follower applies the write, and the leader compacts it without having received that report.
		s.cutOneWay(s.follower, s.holder, storeChannels, 1500*time.Millisecond)
		s.requirePut(s.holder)
		s.runFor(3 * time.Second)
		s.isolateMachine(s.otherFollower, storeChannels, lastingFaultDuration)
		s.requirePut(s.holder)
	})
}

func TestFailedNodeUsesNoFurtherPromise(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		s.runFor(time.Second)
		log := s.follower.disk.storeLog
		s.waitUntil(time.Second, func() bool { return log.GetPendingSyncCount() > 0 })
		log.FailSyncs(errInjectedSync)
		s.waitUntil(time.Second, func() bool { return log.GetPendingSyncCount() == 0 })
		// The updates queue up behind the failure, and are handled before the process exits.
		s.follower.process.storeThread.hasFailedSync = true
		injectPause(s.simulation, s.follower.process, 800*time.Millisecond)
		s.requirePut(s.holder)
		s.requireProgress()
	})
}

func TestSnapshotDoesNotEraseALoggedSplit(t *testing.T) {
	const splitKey oracle.KeyIndex = 4
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.holder.process.node.Store.Split(splitKey.GetKey(), func(*meta.Error) {})
		// The followers commit early. The leader has the entry, and never learns that it is committed.
		s.waitUntil(time.Second, func() bool { return s.model.GetRange(splitKey).Descriptor.Generation > 1 })
		s.holder.crashProcess()
		s.requireFailover()
		s.getLeaseholder(0).process.node.Store.Split((splitKey / 2).GetKey(), func(*meta.Error) {})
		s.runFor(time.Second)
		s.holder.startProcess()
		hasSplit := s.waitUntil(availabilityTimeout, func() bool { return s.holder.getReplicaStatus(0).Range.Descriptor.Generation > 1 })
		oracle.Require(hasSplit && s.holder.getReplicaStatus(splitKey).AppliedIndex != 0, "%v has lost its copy of the right half", s.holder)
	})
}

func TestSnapshotDoesNotAcknowledgeAWriteToTheRightHalf(t *testing.T) {
	const splitKey oracle.KeyIndex = 4
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		// One follower commits the entries without applying them, and the other skips them.
		s.follower.process.node.Store.SetFaults(store.Faults{ApplyDelay: time.Minute})
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, 300*time.Millisecond)
		w := s.startPut(s.holder, splitKey)
		s.runFor(20 * time.Millisecond)
		s.holder.process.node.Store.Split(splitKey.GetKey(), func(*meta.Error) {})
		s.runFor(3 * time.Second)
		oracle.Require(s.otherFollower.getReplicaStatus(0).Range.Descriptor.Generation > 1, "no snapshot has arrived")
		oracle.Require(w.acknowledgedAt == 0, "the write is acknowledged")
	})
}

func TestRemovalDoesNotEraseALoggedSplit(t *testing.T) {
	const splitKey oracle.KeyIndex = 4
	for _, isRestarted := range []bool{false, true} {
		runScenario(t, newParameters(4), func(s *scenario) {
			spare := s.findNonMember()
			s.holder.process.node.Store.Split(splitKey.GetKey(), func(*meta.Error) {})
			// The followers commit early. The leader has the entry, and never learns that it is committed.
			s.waitUntil(time.Second, func() bool { return s.model.GetRange(splitKey).Descriptor.Generation > 1 })
			s.isolateMachine(s.holder, storeChannels, 30*time.Second)
			if isRestarted {
				s.holder.restartAfter(0)
			}
			s.requireFailover()
			s.requireWithin(availabilityTimeout, func() error {
				if _, isMember := s.model.GetRange(0).Descriptor.FindNode(s.holder.disk.nodeID); !isMember {
					return nil
				}
				s.getLeaseholder(0).process.orderMove(0, s.follower.disk.nodeID, s.otherFollower.disk.nodeID, spare.disk.nodeID)
				return errors.New("the left half has not moved")
			})
			// No snapshot can give it the right half again.
			s.isolateMachine(s.holder, snapshotChannel, lastingFaultDuration)
			hasLeft := s.waitUntil(progressTimeout, func() bool { return s.holder.getReplicaStatus(0).AppliedIndex == 0 })
			oracle.Require(hasLeft, "%v keeps its removed replica", s.holder)
			oracle.Require(s.holder.getReplicaStatus(splitKey).AppliedIndex != 0, "%v has lost its copy of the right half", s.holder)
		})
	}
}

// findNonMember returns a machine that holds no replica of the first range.
func (s *scenario) findNonMember() *machine {
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
		_, isMember := s.model.GetRange(0).Descriptor.FindNode(m.disk.nodeID)
		return !isMember
	})]
}

func TestPromotedReplicaWithTheLongestLogLearnsThatItVotes(t *testing.T) {
	p := newParameters(4)
	p.node.System.PlanInterval = time.Hour // The planner would order the range back.
	runScenario(t, p, func(s *scenario) {
		spare, followers := s.findNonMember(), []*machine{s.follower, s.otherFollower}
		s.holder.process.orderMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID, spare.disk.nodeID)
		s.waitUntil(availabilityTimeout, func() bool { return len(s.holder.getReplicaStatus(0).Range.Descriptor.Replicas) == 4 })
		// All replicas get the promotion. Only the new one gets the next entry, and only the others get the commit index.
		for _, m := range followers {
			s.holdOneWay(m, s.holder, raftChannel, 1200*time.Millisecond)
		}
		s.runFor(time.Second)
		for _, m := range followers {
			s.cutOneWay(m, s.holder, raftChannel, lastingFaultDuration)
			s.cutOneWay(s.holder, m, raftChannel, 100*time.Millisecond)
		}
		s.startPut(s.holder, 0)
		s.runFor(100 * time.Millisecond)
		s.cutOneWay(s.holder, spare, raftChannel, lastingFaultDuration)
		isJoint := func(m *machine) bool { return m.getReplicaStatus(0).Range.Descriptor.IsJoint() }
		isInformed := s.waitUntil(availabilityTimeout, func() bool { return isJoint(s.follower) && isJoint(s.otherFollower) })
		oracle.Require(isInformed && !isJoint(spare), "expected only the old followers to apply the promotion")
		s.holder.crashProcess()
		s.requireFailover()
	})
}

func TestNewLeaderServesNothingBeforeItsFirstEntryApplies(t *testing.T) {
	runScenario(t, newParameters(3), func(s *scenario) {
		// The transfer reaches nobody in its term. The holder has the longest log, and is elected again.
		term := s.holder.getReplicaStatus(0).Term
		s.isolateMachine(s.holder, raftChannel, 1200*time.Millisecond)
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
