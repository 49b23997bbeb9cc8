package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// runReadOnlyScenario adds one read-only machine to the three of p.
func runReadOnlyScenario(t *testing.T, p parameters, script func(s *scenario, readOnly *machine)) {
	t.Helper()
	runScenario(t, p, func(s *scenario) {
		s.addReadOnlyRegion(1)
		s.requireProgress()
		script(s, s.machines[3])
	})
}

// measureLongestPut returns the highest latency of putCount puts.
func (s *scenario) measureLongestPut(putCount int) (longest time.Duration) {
	for range putCount {
		startedAt := s.now
		s.requirePut(s.holder)
		longest = max(longest, s.now-startedAt)
	}
	return longest
}

func TestReadOnlyRegionDelaysNoWrite(t *testing.T) {
	t.Parallel()
	const duration = 4 * time.Second
	p := newParameters(3)
	p.node.Store.RetainedLogBytes = 2000
	runReadOnlyScenario(t, p, func(s *scenario, readOnly *machine) {
		for i, injectFault := range []func(){
			func() {},
			func() { s.isolateMachine(readOnly, allChannels, duration) },
			func() { s.slowDownNetwork(readOnly, slowNetwork{delay: 700 * time.Millisecond}, duration) },
			func() { s.slowDownDisk(readOnly, time.Second, duration) },
		} {
			injectFault()
			longest := s.measureLongestPut(40)
			oracle.Require(longest < 3*p.regionLatency, "a put takes %v under fault %d, expected one round trip of %v", longest, i, 2*p.regionLatency)
			s.runFor(duration)
			s.requireProgress()
		}
	})
}

func TestNonVoterCompletesNoQuorum(t *testing.T) {
	t.Parallel()
	runReadOnlyScenario(t, newParameters(3), func(s *scenario, readOnly *machine) {
		s.runFor(time.Second)
		applied := readOnly.getReplicaStatus(0).AppliedIndex
		for _, follower := range []*machine{s.follower, s.otherFollower} {
			s.cutBothWays(s.holder, follower, allChannels, 6*time.Second)
			s.cutBothWays(readOnly, follower, allChannels, 6*time.Second)
		}
		w := s.startPut(s.holder, 0)
		s.runFor(5 * time.Second)
		oracle.Require(w.acknowledgedAt == 0 && readOnly.getReplicaStatus(0).AppliedIndex == applied, "a write without a second voter is acknowledged or applied")
		s.requireProgress()
	})
}

func TestNonVoterServesIdleRangeThroughATakeover(t *testing.T) {
	t.Parallel()
	runReadOnlyScenario(t, newParameters(3), func(s *scenario, readOnly *machine) {
		if s.findSystemLeader() == s.holder.process {
			s.holder.process.transferLease(0, s.follower.disk.nodeID)
			s.requireTakeover()
			s.holder = s.follower
		}
		s.runFor(time.Second)
		s.holder.crashProcess()
		for range 60 {
			s.runFor(100 * time.Millisecond)
			s.requireWithin(0, readOnly.process.checkFollowerReads)
		}
	})
}

func TestRangesAreIdleWhileTheirNonVoterIsCutOff(t *testing.T) {
	t.Parallel()
	runReadOnlyScenario(t, newParameters(3), func(s *scenario, readOnly *machine) {
		readOnly.crashProcess()
		s.requirePut(s.holder)
		s.holder.startSplit(splitKey)
		s.requireWithin(progressTimeout, s.checkIdleness)
		readOnly.startProcess()
		s.requireProgress()
	})
}

func TestAbsentNonVoterLeavesTheLogBudgetToVoters(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.RetainedLogBytes = 4000
	runReadOnlyScenario(t, p, func(s *scenario, readOnly *machine) {
		readOnly.crashProcess()
		s.runFor(2 * time.Second)
		before := s.follower.getStore().GetStatus().SnapshotCount
		for range 12 {
			s.cutOneWay(s.holder, s.follower, storeChannels, 500*time.Millisecond)
			s.measureLongestPut(6)
			s.runFor(2 * time.Second)
		}
		oracle.Require(s.follower.getStore().GetStatus().SnapshotCount == before, "a voter that missed six entries needs a snapshot")
	})
}

func TestSlowLeaseholderLeavesWhileANonVoterIsDown(t *testing.T) {
	t.Parallel()
	runReadOnlyScenario(t, newParameters(3), func(s *scenario, readOnly *machine) {
		readOnly.crashProcess()
		s.runFor(2 * time.Second)
		s.holder.getStore().SetDiskLow(true)
		s.requireTakeover()
	})
}

func TestVoterIsReplacedWhileANewNonVoterIsDown(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		targets := s.listNodesExcept(s.otherFollower)
		s.addReadOnlyRegion(1)
		readOnly, p := s.machines[4], s.holder.process
		readOnly.crashProcess()
		assignment := meta.Assignment{RangeID: 1, Replicas: targets, NonVoters: []meta.NodeID{readOnly.disk.nodeID}}
		p.storeThread.Post(func() { p.getStore().HandleAssignment(assignment) })
		s.requireEvent(10*time.Second, "the move", func() bool { return !s.otherFollower.hasReplica(0) })
		s.runFor(time.Second)
		oracle.Require(len(s.model.GetRange(0).Descriptor.ListNonVoters()) == 0, "a node without the data is listed as a non-voter")
		readOnly.startProcess()
		s.requireEvent(10*time.Second, "the non-voter", func() bool {
			member, _ := s.model.GetRange(0).Descriptor.FindNode(readOnly.disk.nodeID)
			oracle.Require(!member.IsVoter(), "the read-only node votes")
			return member.IsNonVoter()
		})
	})
}

func TestVoterLeavesTheRegionOfANewNonVoter(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		voters := s.model.GetRange(0).Descriptor.GetVoterSet().ListNodes()
		s.addReadOnlyRegion(2)
		leaving, nonVoter, p := s.machines[4], s.machines[5], s.holder.process
		p.assignMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID, leaving.disk.nodeID)
		s.requireEvent(10*time.Second, "the move into the region", func() bool { return !s.otherFollower.hasReplica(0) })
		assignment := meta.Assignment{RangeID: 1, Replicas: voters, NonVoters: []meta.NodeID{nonVoter.disk.nodeID}}
		nonVoter.crashProcess()
		p.assignMove(0, s.holder.disk.nodeID, s.follower.disk.nodeID, nonVoter.disk.nodeID)
		s.requireEvent(10*time.Second, "the learner", func() bool { return len(s.model.GetRange(0).Descriptor.Replicas) == 4 })
		p.storeThread.Post(func() { p.getStore().HandleAssignment(assignment) })
		s.requireEvent(10*time.Second, "the move out of the region", func() bool { return !leaving.hasReplica(0) })
	})
}

func TestLeasePreferenceInsideARangeTakesEffect(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for i, m := range []*machine{s.follower, s.otherFollower} {
			preference := placement.LeasePreference{Prefix: (splitKey + oracle.KeyIndex(i)).GetKey(), Region: m.region}
			s.findSystemLeader().node.Member.SetLeasePreference(preference, func(error) {})
		}
		s.requireEvent(progressTimeout, "the preferred leases", func() bool {
			return s.getLeaseholder(splitKey) == s.follower && s.getLeaseholder(splitKey+1) == s.otherFollower && len(s.listRanges()) == 4
		})
	})
}

// The cluster refuses to decommission the only voter of a region, so the simulation must not wait for that.
func TestNodeMayVoteOnceARecoveryHasPromotedItsRegion(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.readOnlyMachineCount = 1
	runScenario(t, p, func(s *scenario) {
		m := s.machines[3]
		oracle.Require(!m.mayVote(), "%v may vote in a read-only region", m)
		s.recoverFromLoss(100)
		oracle.Require(m.mayVote(), "%v may not vote after the recovery", m)
	})
}
