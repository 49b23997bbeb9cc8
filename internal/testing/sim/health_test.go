package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// getSummary returns what tidemark status would show. It waits for a leader of the system group.
func (s *scenario) getSummary() system.Summary {
	s.requireEvent(availabilityTimeout, "a leader of the system group", func() bool { return s.findSystemLeader() != nil })
	return s.findSystemLeader().getSummary()
}

// requireHealthCounts checks the counts of tidemark status throughout duration.
func (s *scenario) requireHealthCounts(duration time.Duration, underReplicatedCount, unavailableCount int) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(20 * time.Millisecond) {
		summary := s.getSummary()
		oracle.Require(summary.UnderReplicatedCount == underReplicatedCount && summary.UnavailableCount == unavailableCount,
			"%d ranges count as under-replicated and %d as unavailable, expected %d and %d",
			summary.UnderReplicatedCount, summary.UnavailableCount, underReplicatedCount, unavailableCount)
	}
}

// requireHealthyCounts ends the faults. Progress includes that both counts return to zero.
func (s *scenario) requireHealthyCounts() {
	s.removeFaults()
	s.requireProgress()
}

func TestStatusDoesNotCountAReplacedDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(7), func(s *scenario) {
		replaced := s.follower
		if replaced.process == s.findSystemLeader() {
			replaced = s.otherFollower
		}
		formerID := replaced.disk.nodeID
		s.loseDisk(replaced, 0)
		s.requireEvent(availabilityTimeout, "the join", func() bool { return replaced.disk.nodeID != 0 })
		for deadline := s.now + availabilityTimeout; s.now < deadline; s.runFor(20 * time.Millisecond) {
			member, isMember := s.model.GetRange(0).Descriptor.FindNode(formerID)
			oracle.Require(!isMember || !member.IsVoter() || s.getSummary().UnderReplicatedCount == 1, "the range counts as replicated while the lost node %d votes in it", formerID)
		}
		s.requireHealthyCounts()
	})
}

func TestStatusDoesNotCountAVoterThatLacksTheData(t *testing.T) {
	t.Parallel()
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.writeWithout(s.holder, s.otherFollower, 0)
		s.holder.startSplit(splitKey)
		s.runFor(4 * time.Second)
		s.requireHealthCounts(5*time.Second, 2, 0)
		s.follower.restartAfter(verifierOutage)
		s.runFor(6 * time.Second)
		s.requireHealthCounts(2*time.Second, 2, 2)
		s.requireHealthyCounts()
	})
}

func TestStatusCountsALostSystemVoter(t *testing.T) {
	t.Parallel()
	p := newParameters(6)
	p.node.System.DeadNodeTimeout, p.node.System.VoterTimeout = time.Hour, time.Hour
	runScenario(t, p, func(s *scenario) {
		nodes := s.getSummary().Nodes
		index := slices.IndexFunc(nodes, func(node system.NodeSummary) bool { return node.IsSystemVoter && node.Counts.ReplicaCount == 0 })
		s.machinesByNode[nodes[index].Record.ID].restartAfter(verifierOutage)
		s.runFor(6 * time.Second)
		s.requireHealthCounts(5*time.Second, 1, 0)
		s.requireHealthyCounts()
	})
}

func TestStatusCountsARangeThatWaitsForAVerifier(t *testing.T) {
	t.Parallel()
	for name, chooseRestarted := range map[string]func(*scenario) *machine{
		"leader":   func(s *scenario) *machine { return s.holder },
		"follower": func(s *scenario) *machine { return s.follower },
	} {
		t.Run(name, func(t *testing.T) {
			p := newParameters(7)
			p.node.System.DeadNodeTimeout = time.Hour
			runScenario(t, p, func(s *scenario) {
				s.requirePut(s.holder)
				s.otherFollower.restartAfter(verifierOutage)
				chooseRestarted(s).restartAfter(0)
				s.runFor(8 * time.Second)
				s.requireHealthCounts(5*time.Second, 1, 1)
				s.requireHealthyCounts()
			})
		})
	}
}

func TestStatusDoesNotCountAServedRangeAsUnavailable(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		for i := range 20 {
			s.getLeaseholder(0).process.transferLease(0, s.machines[i%len(s.machines)].disk.nodeID)
			s.runFor(470 * time.Millisecond)
			oracle.Require(s.getSummary().UnavailableCount == 0, "the range counts as unavailable during lease transfer %d", i)
		}
		s.isolateMachine(s.getLeaseholder(0), storeChannels, verifierOutage)
		s.runFor(12 * time.Second)
		s.requireHealthCounts(5*time.Second, 1, 0)
		s.requireHealthyCounts()
	})
}

func TestStatusDoesNotCountAFullFollowerThatLacksAPut(t *testing.T) {
	t.Parallel()
	runFullDiskScenario(t, newParameters(3), func(s *scenario) {
		s.requireWriteOfSize(0, 5000)
		s.runFor(2 * time.Second)
		s.requireHealthCounts(15*time.Second, 1, 0)
		s.follower.process.setDiskFull(false)
		s.requireHealthyCounts()
	})
}

func TestStatusShowsTheLagOfAFullFollower(t *testing.T) {
	t.Parallel()
	runFullDiskScenario(t, newParameters(3), func(s *scenario) {
		s.requireWriteOfSize(0, 5000)
		s.runFor(15 * time.Second)
		for range 50 {
			lags := s.follower.getStoreStatus().FollowerLags
			oracle.Require(len(lags) == 1 && lags[0].Lag > 14*time.Second, "the lags are %+v, expected one above 14s", lags)
			s.runFor(100 * time.Millisecond)
		}
	})
}
