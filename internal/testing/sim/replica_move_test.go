package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestReplicaMovesToANodeWithALongerCloseInterval(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.node.Store.SnapshotBytesPerSecond, p.node.Store.SnapshotChunkBytes = 200, 50
	runScenario(t, p, func(s *scenario) {
		s.parameters.node.Store.CloseInterval, s.parameters.node.Store.PeerTimeout = 2*time.Second, 6*time.Second
		spare := s.findNonMember()
		spare.crashProcess()
		spare.startProcess()
		s.runFor(5 * time.Second)
		for range 40 {
			s.requirePut(s.holder)
		}
		s.startReplicaMove()
		s.requireEvent(time.Minute, "the snapshot", func() bool { return spare.hasReplica(0) })
	})
}

func TestRangeMovesWhileItsWritesExceedTheSnapshotRate(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.node.Store.SnapshotBytesPerSecond, p.node.Store.SnapshotChunkBytes = 8<<10, 8<<10
	p.node.Store.RetainedLogBytes, p.node.Store.SplitBytes, p.node.Store.Retention = 8<<10, 8<<10, time.Hour
	runScenario(t, p, func(s *scenario) {
		for writeCount := 0; s.otherFollower.hasReplica(0); writeCount++ {
			oracle.Require(writeCount < 600, "the range has not moved after %d writes", writeCount)
			write := s.makePut(0)
			write.Value = append(write.Value, make([]byte, 1<<10)...)
			s.newWriter(0, write).sendAttempt(s.holder, 0, func() {})
			if s.runFor(100 * time.Millisecond); writeCount >= 60 {
				s.holder.process.assignMove(0, s.listNodesExcept(s.otherFollower)...)
			}
		}
	})
}

func (s *scenario) listNodesExcept(excluded *machine) (nodeIDs []meta.NodeID) {
	for _, m := range s.machines {
		if m != excluded {
			nodeIDs = append(nodeIDs, m.disk.nodeID)
		}
	}
	return nodeIDs
}

func TestRefusedLeaseTransferNamesItsCause(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		requireRefusal := func(target *machine, expectedCode meta.Code, expectedCause string) {
			var actual *meta.Error
			s.holder.getStore().TransferLease(oracle.KeyIndex(0).GetKey(), target.disk.nodeID, func(requestErr *meta.Error) { actual = requestErr })
			s.runFor(100 * time.Millisecond)
			oracle.Require(actual != nil && actual.Code == expectedCode && strings.HasSuffix(actual.Message, expectedCause),
				"the error is %v, expected %s with %q", actual, expectedCode, expectedCause)
		}
		s.follower.getStore().SetDiskLow(true)
		s.otherFollower.getStore().SetDraining(true)
		s.runFor(3 * time.Second)
		// The admin service repeats a call after meta.CodeUnavailable only.
		requireRefusal(s.follower, meta.CodeOverloaded, "its disk is nearly full")
		requireRefusal(s.otherFollower, meta.CodeUnavailable, "it is draining, stopping or not ready")
	})
}

func TestLearnerLeavesTheFreeSpaceThatPutsNeed(t *testing.T) {
	t.Parallel()
	const minFreeBytes = 1 << 30
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		s.requirePut(s.holder)
		spare := s.findNonMember()
		spare.getStore().SetMinFreeBytes(minFreeBytes)
		spare.disk.engine.SetFreeBytes(minFreeBytes + 1)
		s.startReplicaMove()
		s.runFor(3 * time.Second)
		oracle.Require(!spare.hasReplica(0) && spare.getStore().GetLoad().IsBelowPlacementReserve, "expected %v to refuse the snapshot, and to report a scarce disk", spare)
		spare.disk.engine.SetFreeBytes(2 * minFreeBytes)
		s.requireEvent(availabilityTimeout, "the move", func() bool { return spare.hasReplica(0) && !spare.getStore().GetLoad().IsBelowPlacementReserve })
	})
}

func TestLowDiskFreesARemovedReplicaWithinTheRetention(t *testing.T) {
	t.Parallel()
	p := newManualMoveParameters()
	p.node.Store.Retention, p.node.Store.CheckpointBytes = time.Hour, 2000
	runScenario(t, p, func(s *scenario) {
		hasVersions := func() bool {
			iterator, err := s.otherFollower.disk.engine.NewIterator(nil, []byte{engine.PrefixHistory + 1})
			oracle.Require(err == nil, "the iterator has error %v", err)
			isFound := iterator.SeekGE([]byte{engine.PrefixHistory})
			oracle.Require(iterator.Close() == nil, "the iterator does not close")
			return isFound || len(s.otherFollower.disk.engine.ListFiles()) > 0
		}
		for !hasVersions() {
			s.requirePut(s.holder)
		}
		s.otherFollower.getStore().SetDiskLow(true)
		s.startReplicaMove()
		s.requireEvent(30*time.Second, "the removal of the versions", func() bool { return !hasVersions() })
	})
}
