package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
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

// The keeper answers the first old disk before it gets the entry, and the leader answers it after losing the entry.
func TestTwoOldDisksAmongFiveVotersKeepACommittedEntry(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	for name, reachesKeeper := range map[string]bool{"the leader does not reach the keeper": false, "only its check does": true} {
		reachedCount := 0
		runScenario(t, newOutageParameters(6), func(s *scenario) {
			leader, followers := s.expandWithAllVotersRunning()
			restored, keeper := followers[0], followers[1]
			leaderBackup, backup := leader.copyDisk(), restored.copyDisk()
			for _, lagging := range followers[2:] {
				s.cutOneWay(leader, lagging, raftChannel|snapshotChannel, verifierOutage)
				s.cutBothWays(keeper, lagging, storeChannels, verifierOutage)
			}
			s.holdOneWay(leader, keeper, raftChannel, 900*time.Millisecond)
			index := leader.getReplicaStatus(0).AppliedIndex
			s.startPut(leader, 0)
			s.runFor(100 * time.Millisecond)
			restored.restoreUndetectably(backup)
			s.cutBothWays(restored, leader, raftChannel|snapshotChannel, 1500*time.Millisecond)
			hasOtherAnswers := s.waitUntil(750*time.Millisecond, func() bool {
				return restored.process != nil && slices.Equal(restored.getStore().GetStatus().AwaitedNodes, []meta.NodeID{leader.disk.nodeID})
			})
			if !hasOtherAnswers {
				return // The first epoch has taken too long.
			}
			reachedCount++
			s.cutBothWays(restored, keeper, storeChannels, verifierOutage)
			s.requireEvent(2*time.Second, "the commit", func() bool { return leader.getReplicaStatus(0).AppliedIndex > index })
			if leader.restoreUndetectably(leaderBackup); !reachesKeeper {
				s.isolateMachine(keeper, storeChannels, verifierOutage)
			}
			s.runFor(verifierOutage)
			s.requireProgress()
		})
		if reachedCount == 0 {
			t.Errorf("%s: no seed has got the keeper's answer before the entry", name)
		}
	}
}
