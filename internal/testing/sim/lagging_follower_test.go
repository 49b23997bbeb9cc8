package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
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
		// All lagging replicas exchange one round of messages every 4 s. One of four overlapping windows of 2 s lies between two rounds.
		totals := []int{s.sentBytes[meta.ChannelRaft]}
		for range 5 {
			s.runFor(time.Second)
			totals = append(totals, s.sentBytes[meta.ChannelRaft])
		}
		sentBytes := min(totals[2]-totals[0], totals[3]-totals[1], totals[4]-totals[2], totals[5]-totals[3])
		oracle.Require(totals[4]-totals[0] <= 3*rangeCount*maxBytesPerRange, "%d waiting ranges sent %d bytes in 4 s", rangeCount, totals[4]-totals[0])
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

// missEntries cuts the follower off during action, and returns the bytes of the snapshots with which it then catches up.
func (s *scenario) missEntries(duration time.Duration, action func()) (snapshotBytes int) {
	healedAt, initialBytes := s.now+duration, s.sentBytes[meta.ChannelSnapshot]
	s.isolateMachine(s.follower, storeChannels, duration)
	action()
	s.runFor(healedAt - s.now)
	oracle.Require(!s.hasFollowerCaughtUp(), "%v has missed no entry", s.follower)
	s.requireEvent(progressTimeout, "the catch-up", s.hasFollowerCaughtUp)
	return s.sentBytes[meta.ChannelSnapshot] - initialBytes
}

// collectHistoryThrough writes to another range until the holder and the other follower have collected the first above timestamp.
func (s *scenario) collectHistoryThrough(timestamp hlc.Timestamp) {
	for deadline := s.now + 30*time.Second; min(s.otherFollower.getReplicaStatus(0).CollectionThreshold, s.holder.getReplicaStatus(0).CollectionThreshold) <= timestamp; {
		oracle.Require(s.now < deadline, "the history is not collected through %d", timestamp)
		s.startPut(s.getLeaseholder(thirdKey), thirdKey)
		s.runFor(time.Second)
	}
}

func newCollectingParameters() parameters {
	p := newTransactionParameters(3)
	p.node.Store.RetainedLogBytes, p.node.Store.Retention, p.node.System.MinRetention = 0, 5*time.Second, 5*time.Second
	return p
}

func TestIdleReplicasExchangeNoRows(t *testing.T) {
	t.Parallel()
	const valueBytes = 100 << 10
	runScenario(t, newCollectingParameters(), func(s *scenario) {
		s.requireWriteOfSize(1, valueBytes)
		s.requireEvent(time.Second, "the put on the follower", s.hasFollowerCaughtUp)
		snapshotBytes := s.missEntries(40*time.Second, func() {
			s.requireLease(0, s.otherFollower)
			s.collectHistoryThrough(s.model.GetVersionTimestamp(1))
		})
		oracle.Require(snapshotBytes < valueBytes/4, "the snapshots of an idle range have %d bytes, expected no value of %d", snapshotBytes, valueBytes)
	})
}

func TestSeldomWrittenRangeSendsOnlyTheMissedVersions(t *testing.T) {
	t.Parallel()
	const valueBytes = 100 << 10
	runScenario(t, newCollectingParameters(), func(s *scenario) {
		s.requireWriteOfSize(1, valueBytes)
		s.collectHistoryThrough(s.model.GetVersionTimestamp(1))
		snapshotBytes := s.missEntries(3*time.Second, func() { s.requirePut(s.holder) })
		oracle.Require(snapshotBytes < valueBytes/4, "the snapshots for one put have %d bytes, expected no value of %d", snapshotBytes, valueBytes)
	})
}

// The decision writes a version below the put, and leaves the last write of both replicas equal.
func TestSnapshotHasACommitBelowAnEqualLastWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newCollectingParameters(), func(s *scenario) {
		s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(2)
		s.requirePreparedCount(time.Second, 6)
		s.requireWriteOfSize(firstKey+1, 1)
		s.requireEvent(time.Second, "the put on the follower", s.hasFollowerCaughtUp)
		s.requirePreparedCount(0, 6)
		s.missEntries(5*time.Second, func() { s.requirePreparedCount(4*time.Second, 2) })
		commit, put := s.model.GetVersionTimestamp(firstKey), s.model.GetVersionTimestamp(firstKey+1)
		oracle.Require(commit != 0 && commit < put, "the commit is at %d, expected one below the put at %d", commit, put)
		s.requireProgress()
	})
}

func TestBusyRangeLeavesIdleRangesTheirLogs(t *testing.T) {
	t.Parallel()
	p := newManyLaggingRangesParameters(20)
	p.node.Store.RetainedLogBytes = 100 << 10
	runScenario(t, p, func(s *scenario) {
		s.follower.process.engine.lacksScratchSpace, s.otherFollower.process.engine.lacksScratchSpace = true, true
		s.missWriteInEachRange(1)
		for range 20 {
			s.requireWriteOfSize(0, 10<<10)
		}
		s.holder.startProcess()
		s.requireEvent(progressTimeout, "the catch-up", func() bool { return s.countLaggingRanges(s.holder, s.follower) == 0 })
		snapshotCount := s.holder.getStore().GetStatus().SnapshotCount
		oracle.Require(snapshotCount == 1, "%v has installed %d snapshots, expected that of the busy range", s.holder, snapshotCount)
	})
}

// The leader has dropped the deletion together with the row, so no increment could remove the follower's copy.
func TestFollowerLearnsOfACollectedDeletion(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.RetainedLogBytes, p.node.Store.Retention, p.node.System.MinRetention = 0, 2*time.Second, 2*time.Second
	runScenario(t, p, func(s *scenario) {
		s.requireWriteOfSize(1, 100)
		s.requireEvent(time.Second, "the put on the follower", s.hasFollowerCaughtUp)
		s.missEntries(time.Minute, func() {
			s.requireWriteOfSize(1, 0)
			s.requireEvent(50*time.Second, "the removal of the deleted row", func() bool {
				key, err := s.holder.getStore().GetData().FindFirstKey(meta.Span{Start: s.makePut(1).Key})
				return key == nil && err == nil && s.holder.getStore().GetHistory().GetStats().SortedRunCount == 0
			})
		})
		s.requireProgress()
	})
}
