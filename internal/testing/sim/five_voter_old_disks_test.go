package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// expandWithAllVotersRunning returns the leaseholder of key 0 and the four other voters, in the period before the range shrinks again.
func (s *scenario) expandWithAllVotersRunning() (leader *machine, followers []*machine) {
	absent := s.stopRegion(s.holder.region)
	s.requireVoterCount(expandedVoterCount)
	startProcesses(absent)
	s.runFor(4 * time.Second)
	s.requireVoterCount(expandedVoterCount)
	leader = s.getLeaseholder(0)
	for _, member := range s.model.GetRange(0).Descriptor.Replicas {
		followers = append(followers, s.machinesByNode[member.NodeID])
	}
	return leader, slices.DeleteFunc(followers, func(m *machine) bool { return m == leader })
}

// loseEntryOnTwoOfFiveVoters has the keeper answer the first old disk before it gets an entry, and the leader after losing the entry.
// It reports whether the answers came in that order.
func (s *scenario) loseEntryOnTwoOfFiveVoters(key oracle.KeyIndex, leader *machine, followers []*machine, leaderBackup *disk, reachesKeeper bool) bool {
	restored, keeper := followers[0], followers[1]
	backup := restored.copyDisk()
	for _, lagging := range followers[2:] {
		s.cutOneWay(leader, lagging, raftChannel|snapshotChannel, verifierOutage)
		s.cutBothWays(keeper, lagging, storeChannels, verifierOutage)
	}
	s.holdOneWay(leader, keeper, raftChannel, 900*time.Millisecond)
	index := leader.getReplicaStatus(key).AppliedIndex
	s.startPut(leader, key)
	s.runFor(100 * time.Millisecond)
	restored.restoreUndetectably(backup)
	s.cutBothWays(restored, leader, raftChannel|snapshotChannel, 1500*time.Millisecond)
	hasOtherAnswers := s.waitUntil(750*time.Millisecond, func() bool {
		return restored.process != nil && slices.Equal(restored.getStore().GetStatus().AwaitedNodes, []meta.NodeID{leader.disk.nodeID})
	})
	if !hasOtherAnswers {
		return false // The first epoch has taken too long.
	}
	s.cutBothWays(restored, keeper, storeChannels, verifierOutage)
	s.requireEvent(2*time.Second, "the commit", func() bool { return leader.getReplicaStatus(key).AppliedIndex > index })
	if leader.restoreUndetectably(leaderBackup); !reachesKeeper {
		s.isolateMachine(keeper, storeChannels, verifierOutage)
	}
	s.runFor(verifierOutage)
	s.requireProgress()
	return true
}

func TestTwoOldDisksAmongFiveVotersKeepACommittedEntry(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for name, reachesKeeper := range map[string]bool{"the leader does not reach the keeper": false, "only its check does": true} {
		reachedCount := 0
		runScenario(t, newOutageParameters(6), func(s *scenario) {
			leader, followers := s.expandWithAllVotersRunning()
			if s.loseEntryOnTwoOfFiveVoters(0, leader, followers, leader.copyDisk(), reachesKeeper) {
				reachedCount++
			}
		})
		if reachedCount == 0 {
			t.Errorf("%s: no seed has got the keeper's answer before the entry", name)
		}
	}
}

// The leader's old disk lacks the right half of a split, so it has no restart check that could find the keeper's entry.
func TestOldDiskWithoutItsReplicaAsksTheKeeperAmongFiveVoters(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for name, reachesKeeper := range map[string]bool{"the leader does not reach the keeper": false, "only its requests do": true} {
		reachedCount := 0
		runScenario(t, newOutageParameters(6), func(s *scenario) {
			const key = 1
			leader, followers := s.expandWithAllVotersRunning()
			leaderBackup := leader.copyDisk()
			leader.startSplit(key)
			s.runFor(time.Second)
			if s.model.GetRange(key) == s.model.GetRange(0) || s.getLeaseholder(key) != leader {
				return
			}
			if s.loseEntryOnTwoOfFiveVoters(key, leader, followers, leaderBackup, reachesKeeper) {
				reachedCount++
			}
		})
		if reachedCount == 0 {
			t.Errorf("%s: no seed has got the keeper's answer before the entry", name)
		}
	}
}
