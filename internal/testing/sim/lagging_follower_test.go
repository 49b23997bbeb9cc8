package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// newManyLaggingRangesParameters has one range per key, and a low rate of snapshots.
func newManyLaggingRangesParameters(rangeCount int) parameters {
	p := newCompactingParameters()
	p.keyCount, p.initialRangeCount, p.node.System.PlanInterval = rangeCount, rangeCount, time.Hour
	p.node.Store.SnapshotBytesPerSecond = 20 << 10
	return p
}

// missWriteInEachRange stops the holder, and writes valueBytes to each key in its absence.
func (s *scenario) missWriteInEachRange(valueBytes int) {
	s.holder.crashProcess()
	s.requireFailover()
	for key := range oracle.KeyIndex(s.parameters.keyCount) {
		s.requireWriteOfSize(key, valueBytes)
	}
}

// countLaggingRanges counts the keys of which m has applied less than reference.
func (s *scenario) countLaggingRanges(m, reference *machine) (count int) {
	for key := range oracle.KeyIndex(s.parameters.keyCount) {
		if m.getReplicaStatus(key).AppliedIndex < reference.getReplicaStatus(key).AppliedIndex {
			count++
		}
	}
	return count
}

// startCatchUp restarts m, on which every range lags, and returns once the first has caught up.
func (s *scenario) startCatchUp(m *machine) {
	m.startProcess()
	s.requireEvent(progressTimeout, "the catch-up of a range", func() bool { return s.countLaggingRanges(m, s.follower) < s.parameters.keyCount })
}

func TestRangesThatWaitForASnapshotSendAlmostNoMessages(t *testing.T) {
	t.Parallel()
	const rangeCount, maxBytesPerRange = 120, 80
	runScenario(t, newManyLaggingRangesParameters(rangeCount), func(s *scenario) {
		s.missWriteInEachRange(40 << 10)
		s.startCatchUp(s.holder)
		s.runFor(2 * time.Second)
		initialBytes := s.sentBytes[meta.ChannelRaft]
		s.runFor(2 * time.Second)
		sentBytes := s.sentBytes[meta.ChannelRaft] - initialBytes
		oracle.Require(s.countLaggingRanges(s.holder, s.follower) > rangeCount*3/4, "%v has caught up on over a quarter of the ranges", s.holder)
		oracle.Require(sentBytes <= rangeCount*maxBytesPerRange, "%d waiting ranges sent %d bytes in 2 s, expected at most %d each", rangeCount, sentBytes, maxBytesPerRange)
	})
}

func TestRangeWithAWaitingWriteCatchesUpFirst(t *testing.T) {
	t.Parallel()
	const rangeCount = 60
	runScenario(t, newManyLaggingRangesParameters(rangeCount), func(s *scenario) {
		s.missWriteInEachRange(40 << 10)
		s.startCatchUp(s.holder)
		const key oracle.KeyIndex = rangeCount - 1
		leaseholder, other := s.follower, s.otherFollower
		if s.getLeaseholder(key) == other {
			leaseholder, other = other, leaseholder
		}
		other.crashProcess()
		expectedIndex := leaseholder.getReplicaStatus(key).AppliedIndex
		s.startPut(leaseholder, key)
		s.requireEvent(progressTimeout, "the catch-up", func() bool { return s.holder.getReplicaStatus(key).AppliedIndex >= expectedIndex })
		finishedCount := rangeCount - s.countLaggingRanges(s.holder, leaseholder)
		oracle.Require(finishedCount < rangeCount/3, "the write waited for %d ranges, expected under %d", finishedCount, rangeCount/3)
	})
}
