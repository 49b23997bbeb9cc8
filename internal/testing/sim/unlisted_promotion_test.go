package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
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

// unlistedPromotion is one of which neither the third voter nor the directory has learned. The copies precede the keeper's addition.
type unlistedPromotion struct {
	leader, outgoing, keeper     *machine
	leaderBackup, outgoingBackup *disk
}

// writeAfterUnlistedPromotion returns once the leader and the promoted replica have committed a put.
func (s *scenario) writeAfterUnlistedPromotion() unlistedPromotion {
	const listingTime = 400 * time.Millisecond
	keeper := s.moveOffSystemVoters()
	leader, outgoing, lagging := s.holder, s.otherFollower, s.follower
	promotion := unlistedPromotion{leader, outgoing, keeper, leader.copyDisk(), outgoing.copyDisk()}
	s.cutOneWay(leader, lagging, raftChannel|snapshotChannel, verifierOutage)
	s.cutBothWays(keeper, lagging, storeChannels, verifierOutage)
	s.holdOneWay(keeper, leader, raftChannel, listingTime)
	s.assignMachines(leader, lagging, keeper)
	s.runFor(listingTime)
	s.isolateMachine(leader, systemChannels, 3*time.Second)
	s.requireEvent(2*time.Second, "the promotion", func() bool { return s.isVoter(keeper) })
	put := s.startPut(leader, 0)
	s.requireEvent(time.Second, "an acknowledgement", func() bool { return put.acknowledgedAt != 0 })
	return promotion
}

func TestTwoOldDisksFromBeforeAnUnlistedPromotionKeepAPut(t *testing.T) {
	t.Parallel()
	runScenario(t, newPromotionParameters(), func(s *scenario) {
		p := s.writeAfterUnlistedPromotion()
		p.leader.restoreUndetectably(p.leaderBackup)
		p.outgoing.restoreUndetectably(p.outgoingBackup)
		s.isolateMachine(p.keeper, storeChannels, verifierOutage)
		s.runFor(verifierOutage)
		s.requireProgress()
	})
}

func TestOldDiskBesideADecommissionedVoterKeepsAPutAfterAnUnlistedPromotion(t *testing.T) {
	t.Parallel()
	runScenario(t, newPromotionParameters(), func(s *scenario) {
		p := s.writeAfterUnlistedPromotion()
		lostID := p.outgoing.disk.nodeID
		p.leader.restoreUndetectably(p.leaderBackup)
		p.outgoing.crashProcess()
		p.outgoing.isRetired = true
		s.isolateMachine(p.keeper, storeChannels|systemChannels, verifierOutage)
		s.runFor(verifierOutage / 4)
		s.decommissionLostNode(p.leader.process, lostID)
		s.runFor(verifierOutage)
		s.requireWritable(progressTimeout, s.listRanges())
	})
}

// A check asks no replica in a read-only region. A fourth region joins, so that the keeper's may become read-only.
func TestKnownIssueOldDisksIgnoreAPromotedReplicaWhoseRegionBecomesReadOnly(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newPromotionParameters(), func(s *scenario) {
		p := s.writeAfterUnlistedPromotion()
		p.leader.restoreUndetectably(p.leaderBackup)
		p.outgoing.restoreUndetectably(p.outgoingBackup)
		s.isolateMachine(p.keeper, storeChannels, time.Hour)
		added := s.addMachine()
		added.region = "added"
		added.startProcess()
		s.runFor(verifierOutage)
		violation = s.catchViolation(" is committed", func() {
			s.findSystemLeader().node.Member.SetReadOnlyRegion(p.keeper.region, true, func(err error) {
				oracle.Require(err == nil, "region %s does not become read-only: %v", p.keeper.region, err)
			})
			s.runFor(verifierOutage)
		})
	})
	testkit.RequireKnownIssue(t, violation)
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
