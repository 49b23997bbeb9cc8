package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Of four voters, the outgoing and the incoming one are usually in one region, whose loss would stop the range.
func TestReplacingTheLeaseholderNeverNeedsThreeOfFourVoters(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(4), func(s *scenario) {
		var targets []meta.NodeID
		for _, m := range s.machines {
			if m != s.holder {
				targets = append(targets, m.disk.nodeID)
			}
		}
		isMoved := false
		for step := 0; step < 2000 && !isMoved; step++ {
			// The planner prefers the initial placement, so this assignment must replace those of the planner.
			s.getLeaseholder(0).process.assignMove(0, targets...)
			s.runFor(5 * time.Millisecond)
			descriptor := s.model.GetRange(0).Descriptor
			oracle.Require(descriptor.IsJoint() || descriptor.CountVoters() == oracle.VoterCount, "the replicas are %v", descriptor.Replicas)
			_, hasHolder := descriptor.FindNode(s.holder.disk.nodeID)
			isMoved = !hasHolder
		}
		oracle.Require(isMoved, "%v keeps its replica", s.holder)
	})
}

// The former holder's descriptor has a majority of live nodes, but neither of its peers can tell it the new term.
func TestDeposedLeaderGrantsThePreVoteOfALaterTerm(t *testing.T) {
	t.Parallel()
	const isolationDuration = 20 * time.Second
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		spare := s.findNonMember()
		injectPause(s.simulation, s.holder.process, isolationDuration)
		s.isolateMachine(s.holder, allChannels, isolationDuration)
		s.requireFailover()
		successor := s.getLeaseholder(0)
		successor.process.assignMove(0, s.holder.disk.nodeID, successor.disk.nodeID, spare.disk.nodeID)
		hasMoved := s.waitUntil(availabilityTimeout, func() bool {
			descriptor := spare.getReplicaStatus(0).Range.Descriptor
			return descriptor != nil && descriptor.CountVoters() == 3 && len(descriptor.Replicas) == 3
		})
		oracle.Require(hasMoved, "the range has not moved to %v", spare)
		s.runFor(time.Second)
		successor.crashProcess()
		s.runFor(isolationDuration)
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}

// The old followers are a quorum of the outgoing voters, and need the incoming voter for the other quorum.
func TestLeaderWithoutAJointQuorumReleasesTheVoterThatItReaches(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		s.startReplicaMove()
		s.requireEvent(availabilityTimeout, "the joint configuration", s.holder.hasJointConfiguration)
		// The commit index of the joint configuration has left, and the entry that ends it waits for its sync.
		s.runFor(s.parameters.syncLatency / 4)
		s.cutBothWays(s.holder, s.follower, storeChannels, lastingFaultDuration)
		s.cutBothWays(s.holder, s.otherFollower, storeChannels, lastingFaultDuration)
		s.runFor(500 * time.Millisecond)
		oracle.Require(s.follower.hasJointConfiguration() && s.otherFollower.hasJointConfiguration(), "expected the old followers to apply the joint configuration")
		s.requireFailover()
	})
}

func TestPromotedReplicaWithTheLongestLogLearnsThatItVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		spare, followers := s.startReplicaMove(), []*machine{s.follower, s.otherFollower}
		s.requireEvent(availabilityTimeout, "the learner", func() bool { return len(s.holder.getReplicaStatus(0).Range.Descriptor.Replicas) == 4 })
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
		isInformed := s.waitUntil(availabilityTimeout, func() bool { return s.follower.hasJointConfiguration() && s.otherFollower.hasJointConfiguration() })
		oracle.Require(isInformed && !spare.hasJointConfiguration(), "expected only the old followers to apply the promotion")
		s.holder.crashProcess()
		s.requireFailover()
	})
}

func TestRemovedReplicaNamesItsReplacement(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		spare := s.startReplicaMove()
		s.requireEvent(availabilityTimeout, "the removal", func() bool { return !s.otherFollower.hasReplica(0) })
		_, requestErr := s.otherFollower.getStore().Read(&meta.Read{RangeID: s.model.GetRange(0).Descriptor.RangeID, IsScan: true}, nil)
		oracle.Require(requestErr != nil && len(requestErr.Ranges) == 1, "the error is %v, expected one with a location", requestErr)
		replacement, isMember := requestErr.Ranges[0].Descriptor.FindNode(spare.disk.nodeID)
		oracle.Require(isMember && replacement.IsVoter(), "the error names the replicas %v", requestErr.Ranges[0].Descriptor.Replicas)
	})
}

func TestMoveOfSeveralReplicasKeepsAVoterInEachRegion(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.machineCount = 6
	for firstIndex := range 3 {
		runScenario(t, p, func(s *scenario) {
			var targets []meta.NodeID
			for _, m := range s.machines {
				if !m.hasReplica(0) {
					targets = append(targets, m.disk.nodeID)
				}
			}
			// The order of the targets decides which learner is promoted first.
			s.holder.process.assignMove(0, slices.Concat(targets[firstIndex:], targets[:firstIndex])...)
			s.requireEvent(availabilityTimeout, "the move", func() bool {
				descriptor, regions := s.model.GetRange(0).Descriptor, map[meta.Region]bool{}
				for _, member := range descriptor.Replicas {
					if member.IsVoter() {
						regions[s.machinesByNode[member.NodeID].region] = true
					}
				}
				oracle.Require(len(regions) == 3, "the replicas %v have voters in %d regions", descriptor.Replicas, len(regions))
				return !slices.ContainsFunc(descriptor.Replicas, func(member meta.Replica) bool { return !slices.Contains(targets, member.NodeID) })
			})
		})
	}
}
