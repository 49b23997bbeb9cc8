package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const fullDiskRetention = 20 * time.Second

// runFullDiskScenario gives every key a value of 1 KB in the base, and fills the disk of the follower.
func runFullDiskScenario(t *testing.T, p parameters, script func(s *scenario)) {
	t.Helper()
	p.node.Store.Retention = fullDiskRetention
	runScenario(t, p, func(s *scenario) {
		for key := range oracle.KeyIndex(p.keyCount) {
			s.requireWriteOfSize(key, 1000)
		}
		s.runFor(3 * fullDiskRetention)
		s.follower.process.setDiskFull(true)
		s.runFor(time.Second)
		script(s)
	})
}

// requireWriteOfSize deletes key if valueBytes is zero.
func (s *scenario) requireWriteOfSize(key oracle.KeyIndex, valueBytes int) {
	write := s.makePut(key)
	if write.Value = append(write.Value, bytes.Repeat([]byte{'x'}, valueBytes)...); valueBytes == 0 {
		write.Value, write.IsDelete = nil, true
	}
	w := s.newWriter(key, write)
	version := s.model.GetRange(key).Descriptor.Version
	w.sendAttempt(s.getLeaseholder(key), 0, func() {
		if w.acknowledgedAt == 0 && s.model.GetRange(key).Descriptor.Version != version { // A split by size has preceded the write.
			w.sendAttempt(s.getLeaseholder(key), 0, func() {})
		}
	})
	s.requireEvent(5*time.Second, "the acknowledgement of a write", func() bool { return w.acknowledgedAt != 0 })
}

func (s *scenario) hasFollowerCaughtUp() bool {
	return s.follower.getReplicaStatus(0).AppliedIndex >= s.getLeaseholder(0).getReplicaStatus(0).AppliedIndex
}

func TestFullFollowerGetsDeletesButNoPutUntilItHasSpace(t *testing.T) {
	t.Parallel()
	for _, p := range []parameters{newParameters(3), newCompactingParameters()} {
		runFullDiskScenario(t, p, func(s *scenario) {
			s.requireWriteOfSize(1, 0)
			s.requireEvent(time.Second, "the deletion on the follower", s.hasFollowerCaughtUp)
			expectedIndex := s.follower.getReplicaStatus(0).AppliedIndex
			s.requireWriteOfSize(0, 5000)
			s.runFor(time.Second)
			messageCount := s.rangeMessageCount
			s.runFor(fullDiskRetention)
			index := s.follower.getReplicaStatus(0).AppliedIndex
			oracle.Require(index == expectedIndex, "%v has applied index %d on a full disk, expected %d", s.follower, index, expectedIndex)
			oracle.Require(s.rangeMessageCount-messageCount <= 30, "the range sent %d messages, expected at most 30", s.rangeMessageCount-messageCount)
			s.follower.process.setDiskFull(false)
			s.requireEvent(2*time.Second, "the put on the follower", s.hasFollowerCaughtUp)
		})
	}
}

func TestFullFollowerFreesRowsThatAreDeletedAfterAWithheldPut(t *testing.T) {
	t.Parallel()
	for _, p := range []parameters{newParameters(3), newCompactingParameters()} {
		runFullDiskScenario(t, p, func(s *scenario) {
			s.requireWriteOfSize(0, 2000)
			for key := oracle.KeyIndex(1); int(key) < p.keyCount; key++ {
				s.requireWriteOfSize(key, 0)
			}
			s.requireEvent(fullDiskRetention*5/2, "the snapshot of the smaller range", s.hasFollowerCaughtUp)
		})
	}
}

func TestFullFollowerCatchesUpWhenTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	for _, p := range []parameters{newParameters(3), newCompactingParameters()} {
		for _, isHolderLost := range []bool{false, true} {
			runFullDiskScenario(t, p, func(s *scenario) {
				s.requireWriteOfSize(0, 5000)
				s.runFor(5 * time.Second)
				s.loseOtherReplica(isHolderLost)
				s.requireWriteOfSize(1, 0)
			})
		}
	}
}

func TestReplicaLeavesAFullFollowerThatLacksPuts(t *testing.T) {
	t.Parallel()
	runFullDiskScenario(t, newManualMoveParameters(), func(s *scenario) {
		s.requireWriteOfSize(0, 5000)
		spare := s.findNonMember()
		s.holder.process.assignMove(0, s.holder.disk.nodeID, s.otherFollower.disk.nodeID, spare.disk.nodeID)
		s.requireEvent(availabilityTimeout, "the move", func() bool { return spare.hasReplica(0) && !s.follower.hasReplica(0) })
	})
}

// splitBehindAWithheldPut leaves the follower with one replica for two ranges.
func (s *scenario) splitBehindAWithheldPut() {
	s.requireWriteOfSize(0, 2000)
	s.holder.startSplit(splitKey)
	s.runFor(fullDiskRetention)
	oracle.Require(s.model.GetRange(0) != s.model.GetRange(splitKey), "the range has not split")
}

func TestFullFollowerKeepsItsRowsThroughASplit(t *testing.T) {
	t.Parallel()
	runFullDiskScenario(t, newCompactingParameters(), func(s *scenario) {
		s.splitBehindAWithheldPut()
		oracle.Require(s.follower.hasReplica(splitKey), "%v has discarded the right half, which has no deletion", s.follower)
		oracle.Require(!s.hasFollowerCaughtUp(), "%v has taken snapshots that are larger than its replica", s.follower)
		messageCount := s.rangeMessageCount
		s.runFor(fullDiskRetention)
		oracle.Require(s.rangeMessageCount-messageCount <= 60, "two ranges sent %d messages, expected at most 60", s.rangeMessageCount-messageCount)
		for key := splitKey + 1; int(key) < s.parameters.keyCount; key++ {
			s.requireWriteOfSize(key, 0)
		}
		s.requireEvent(3*fullDiskRetention, "the snapshots of both halves", func() bool {
			actual, expected := s.follower.getReplicaStatus(splitKey), s.getLeaseholder(splitKey).getReplicaStatus(splitKey)
			return s.hasFollowerCaughtUp() && actual.AppliedIndex == expected.AppliedIndex
		})
	})
}

func TestFollowerThatMissedASplitOnAFullDiskCountsForTheQuorum(t *testing.T) {
	t.Parallel()
	for _, staysFull := range []bool{true, false} {
		for _, isHolderLost := range []bool{false, true} {
			runFullDiskScenario(t, newCompactingParameters(), func(s *scenario) {
				s.splitBehindAWithheldPut()
				s.follower.getStore().SetDiskFull(staysFull)
				s.loseOtherReplica(isHolderLost)
				s.requireWriteOfSize(splitKey, 0)
			})
		}
	}
}

func (s *scenario) loseOtherReplica(isHolderLost bool) {
	lost := s.otherFollower
	if isHolderLost {
		lost = s.holder
	}
	lost.restartAfter(lastingFaultDuration)
	s.runFor(3 * s.parameters.node.System.LivenessTTL)
}

func TestLowFollowerGetsBothHalvesOfAMissedSplit(t *testing.T) {
	t.Parallel()
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		s.follower.getStore().SetDiskLow(true)
		s.isolateMachine(s.follower, allChannels, 10*time.Second)
		s.holder.startSplit(splitKey)
		s.runFor(5 * time.Second)
		s.requireWriteOfSize(0, 1)
		s.requireEvent(20*time.Second, "the snapshots of both halves", func() bool { return s.hasFollowerCaughtUp() && s.follower.hasReplica(splitKey) })
	})
}
