package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// largeRowBytes is also the write buffer of runLaggingRangeScenario, which bounds the space of a common snapshot.
const largeRowBytes = 64 << 10

// runLaggingRangeScenario withholds a put of the left range from a full follower, and then deletes a row of the right range.
// With isDeletionWithheld, a put precedes that deletion, so that only a snapshot can carry it.
func runLaggingRangeScenario(t *testing.T, rowBytes int, isDeletionWithheld bool, script func(s *scenario, deletedAt hlc.Timestamp)) {
	t.Helper()
	p := newParameters(3)
	p.node.Store.Retention, p.node.Store.BufferBytes = fullDiskRetention, largeRowBytes
	runScenario(t, p, func(s *scenario) {
		s.holder.startSplit(splitKey)
		s.runFor(5 * time.Second)
		oracle.Require(s.model.GetRange(0) != s.model.GetRange(splitKey), "the range has not split")
		s.requireWriteOfSize(0, 1000)
		s.requireWriteOfSize(splitKey, rowBytes)
		s.runFor(3 * fullDiskRetention)
		s.follower.process.setDiskFull(true)
		s.runFor(time.Second)
		s.requireWriteOfSize(0, 2000)
		if s.runFor(time.Second); isDeletionWithheld {
			s.requireWriteOfSize(splitKey+1, 1)
		}
		write := s.makePut(splitKey)
		write.Value, write.IsDelete = nil, true
		deletion := s.newWriter(splitKey, write)
		s.requireAcknowledgement(deletion)
		script(s, deletion.acknowledgedAt)
	})
}

func (s *scenario) checkCommonSnapshot() error {
	closed, threshold := s.follower.getReplicaStatus(0).ClosedTimestamp, s.follower.getReplicaStatus(splitKey).CollectionThreshold
	if threshold > closed {
		return fmt.Errorf("the right range's collection threshold is %v above the left range's closed timestamp", threshold.Sub(closed))
	}
	return nil
}

func (s *scenario) requireCollection(deletedAt hlc.Timestamp, timeout time.Duration) {
	s.requireEvent(timeout, "the collection of the deleted row on the follower", func() bool {
		return s.follower.getReplicaStatus(splitKey).CollectionThreshold >= deletedAt
	})
}

func TestFullFollowerKeepsACommonSnapshotThatTakesLittleSpace(t *testing.T) {
	t.Parallel()
	for _, isDeletionWithheld := range []bool{false, true} {
		runLaggingRangeScenario(t, 1000, isDeletionWithheld, func(s *scenario, deletedAt hlc.Timestamp) {
			s.runFor(4 * fullDiskRetention)
			oracle.Require(s.checkCommonSnapshot() == nil, "%v", s.checkCommonSnapshot())
			s.follower.process.setDiskFull(false)
			s.requireCollection(deletedAt, 2*fullDiskRetention)
		})
	}
}

func TestFullFollowerFreesLargeDeletionsBesideALaggingRange(t *testing.T) {
	t.Parallel()
	runLaggingRangeScenario(t, largeRowBytes, false, func(s *scenario, deletedAt hlc.Timestamp) { s.requireCollection(deletedAt, 2*fullDiskRetention) })
	runLaggingRangeScenario(t, 2*largeRowBytes, true, func(s *scenario, deletedAt hlc.Timestamp) { s.requireCollection(deletedAt, 3*fullDiskRetention) })
	runLaggingRangeScenario(t, 1000, false, func(s *scenario, deletedAt hlc.Timestamp) {
		s.follower.disk.engine.SetFreeBytes(4000)
		s.requireCollection(deletedAt, 2*fullDiskRetention)
	})
}

// A common snapshot contains either the deleted row or the withheld put, and the follower has space for neither.
func TestKnownIssueLargeDeletionsEndAFullFollowersCommonSnapshot(t *testing.T) {
	t.Parallel()
	runLaggingRangeScenario(t, largeRowBytes, false, func(s *scenario, deletedAt hlc.Timestamp) {
		s.requireCollection(deletedAt, 2*fullDiskRetention)
		testkit.RequireKnownIssue(t, s.checkCommonSnapshot())
	})
}
