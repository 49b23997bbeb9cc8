package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func newPromotionParameters() parameters {
	p := newParameters(9)
	p.node.System.PlanInterval = time.Hour
	return p
}

// moveOffSystemVoters assigns the roles of s to machines whose disks and links the system group does not need. It returns a fourth.
func (s *scenario) moveOffSystemVoters() (spare *machine) {
	voters := s.listSystemVoters(s.findSystemLeader())
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(voters, m.disk.nodeID) })
	oracle.Require(len(others) == 4, "%d machines are no system voters, expected 4", len(others))
	s.moveRange(0, others[:3]...)
	s.holder = s.getLeaseholder(0)
	followers := slices.DeleteFunc(slices.Clone(others[:3]), func(m *machine) bool { return m == s.holder })
	s.follower, s.otherFollower = followers[0], followers[1]
	return others[3]
}

func (s *scenario) isVoter(m *machine) bool {
	member, isMember := s.model.GetRange(0).Descriptor.FindNode(m.disk.nodeID)
	return isMember && member.IsVoter()
}

// Neither the third voter nor the directory learns of the promotion, and only the promoted replica keeps the put.
func TestTwoOldDisksFromBeforeAnUnlistedPromotionKeepAPut(t *testing.T) {
	t.Parallel()
	runScenario(t, newPromotionParameters(), func(s *scenario) {
		const listingTime = 400 * time.Millisecond
		keeper := s.moveOffSystemVoters()
		leader, outgoing, lagging := s.holder, s.otherFollower, s.follower
		leaderBackup, outgoingBackup := leader.copyDisk(), outgoing.copyDisk()
		s.cutOneWay(leader, lagging, raftChannel|snapshotChannel, verifierOutage)
		s.cutBothWays(keeper, lagging, storeChannels, verifierOutage)
		s.holdOneWay(keeper, leader, raftChannel, listingTime)
		s.assignMachines(leader, lagging, keeper)
		s.runFor(listingTime)
		s.isolateMachine(leader, systemChannels, 3*time.Second)
		s.requireEvent(2*time.Second, "the promotion", func() bool { return s.isVoter(keeper) })
		put := s.startPut(leader, 0)
		s.requireEvent(time.Second, "an acknowledgement", func() bool { return put.acknowledgedAt != 0 })

		leader.restoreUndetectably(leaderBackup)
		outgoing.restoreUndetectably(outgoingBackup)
		s.isolateMachine(keeper, storeChannels, verifierOutage)
		s.runFor(verifierOutage)
		s.requireProgress()
	})
}

func TestPromotionWaitsUntilTheDirectoryListsTheLearner(t *testing.T) {
	t.Parallel()
	runScenario(t, newPromotionParameters(), func(s *scenario) {
		const outage = 1500 * time.Millisecond
		spare := s.moveOffSystemVoters()
		s.isolateMachine(s.holder, systemChannels, outage)
		s.assignMachines(s.holder, s.follower, spare)
		s.runFor(outage)
		oracle.Require(spare.hasReplica(0) && !s.isVoter(spare), "%v is no learner with a replica in %v", spare, s.model.GetRange(0).Descriptor)
		s.requireEvent(availabilityTimeout, "the promotion", func() bool { return s.isVoter(spare) })
	})
}
