package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// A transfer outlasts several writes. If their entries are compacted, each snapshot is followed by another.
func TestFollowerCatchesUpFromTheLogAfterASnapshot(t *testing.T) {
	t.Parallel()
	runCatchUpScenario(t, newCompactingParameters(), func(s *scenario) { s.requirePut(s.holder) })
}

// Failed conditions leave the range small, so its request records determine the length of a transfer.
func TestFollowerCatchesUpAfterASnapshotOfRequestRecords(t *testing.T) {
	t.Parallel()
	runCatchUpScenario(t, newCompactingParameters(), func(s *scenario) {
		write := s.makePut(0)
		write.HasCondition, write.IfTimestamp = true, 1
		s.requireWriteError(s.newWriter(0, write), meta.CodeConditionFailed)
	})
}

func runCatchUpScenario(t *testing.T, p parameters, requireWrite func(*scenario)) {
	t.Helper()
	p.node.Store.SnapshotChunkBytes = 200
	// The follower acknowledges the snapshot after its sync, so well after the last chunk.
	p.syncLatency = 50 * time.Millisecond
	runScenario(t, p, func(s *scenario) {
		s.isolateMachine(s.follower, snapshotChannel, time.Minute)
		s.isolateMachine(s.follower, raftChannel, 5*time.Second)
		for range 200 {
			requireWrite(s)
		}
		s.requireWithin(progressTimeout, func() error {
			expectedIndex := s.holder.getReplicaStatus(0).AppliedIndex
			requireWrite(s)
			if index := s.follower.getReplicaStatus(0).AppliedIndex; index < expectedIndex {
				return fmt.Errorf("%v has applied index %d, expected at least %d", s.follower, index, expectedIndex)
			}
			return nil
		})
	})
}

// The leader drops each entry as it applies it, so the new replica must be sent the entries that promote it at once.
func TestNewReplicaNeedsOneSnapshot(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.node.Store.RetainedLogBytes = 0
	runScenario(t, p, func(s *scenario) {
		spare := s.startReplicaMove()
		oracle.Require(s.waitUntil(availabilityTimeout, func() bool { return spare.hasReplica(0) }), "%v has no replica", spare)
		s.isolateMachine(spare, snapshotChannel, lastingFaultDuration)
		s.runFor(5 * time.Second)
		actual, expected := spare.getReplicaStatus(0), s.holder.getReplicaStatus(0)
		oracle.Require(actual.AppliedIndex == expected.AppliedIndex && len(actual.Range.Descriptor.Replicas) == 3,
			"%v has applied index %d in %v, expected %d and three replicas", spare, actual.AppliedIndex, actual.Range.Descriptor, expected.AppliedIndex)
	})
}

func TestSnapshotSendsSeveralChunksPerRoundTrip(t *testing.T) {
	t.Parallel()
	p := newCompactingParameters()
	p.node.Store.SnapshotChunkBytes = 100
	runScenario(t, p, func(s *scenario) {
		s.isolateMachine(s.follower, raftChannel, 20*time.Second)
		healedAt := s.now + 20*time.Second
		for range 200 {
			s.requirePut(s.holder)
		}
		s.runFor(healedAt - s.now)
		expected, messageCount := s.holder.getReplicaStatus(0), s.rangeMessageCount
		s.requireEvent(progressTimeout, "the snapshot", func() bool { return s.follower.getReplicaStatus(0).AppliedIndex >= expected.AppliedIndex })
		// Each chunk is two messages, with its reply.
		chunkCount, roundTripCount := (s.rangeMessageCount-messageCount)/2, int((s.now-healedAt)/(2*p.regionLatency))
		oracle.Require(chunkCount > 2*roundTripCount, "%d chunks took %d round trips, expected less than half as many", chunkCount, roundTripCount)
	})
}

func TestLeaseDoesNotMoveToAReplicaThatNeedsASnapshot(t *testing.T) {
	t.Parallel()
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

func TestFollowerThatNeedsNoSnapshotCountsForTheQuorum(t *testing.T) {
	t.Parallel()
	runScenario(t, newCompactingParameters(), func(s *scenario) {
		// The follower applies the write, and the leader compacts it without having received that report.
		s.cutOneWay(s.follower, s.holder, storeChannels, 1500*time.Millisecond)
		s.requirePut(s.holder)
		s.runFor(3 * time.Second)
		s.isolateMachine(s.otherFollower, storeChannels, lastingFaultDuration)
		s.requirePut(s.holder)
	})
}
