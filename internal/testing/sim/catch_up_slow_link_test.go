package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The stream keeps advancing the range's last write, on which an incremental snapshot depends.
func TestWaitingWriteOvertakesAQueueWithEntriesOfItsRange(t *testing.T) {
	t.Parallel()
	p := newStreamParameters(2)
	p.node.Store.RetainedLogBytes = streamedValueBytes
	runScenario(t, p, func(s *scenario) {
		s.requireLease(splitKey, s.holder)
		s.requireWriteOfSize(splitKey, 0)
		s.stopMachine(s.follower)
		for range 60 {
			for range 8 {
				s.requireWriteOfSize(0, streamedValueBytes)
			}
			s.requireWriteOfSize(splitKey, streamedValueBytes/2)
		}
		s.follower.startProcess()
		s.waitForStreamedEntries()
		s.slowDownNetwork(s.follower, slowNetwork{timePerByte: 4 * time.Microsecond}, 2*time.Minute)
		s.otherFollower.crashProcess()
		startedAt := s.now
		missedIndex := s.holder.getReplicaStatus(splitKey).AppliedIndex
		for s.follower.getReplicaStatus(splitKey).AppliedIndex < missedIndex {
			oracle.Require(s.now-startedAt < progressTimeout, "the range has not caught up within %v", progressTimeout)
			s.startPut(s.holder, splitKey)
			s.runFor(200 * time.Millisecond)
		}
		oracle.Require(!s.hasFollowerCaughtUp(), "the writes have waited %v for the whole queue", s.now-startedAt)
	})
}

// The round trip exceeds the stream's first timeout, and each timeout resets its window.
func TestCatchUpStreamWidensItsWindowOverALongRoundTrip(t *testing.T) {
	t.Parallel()
	p := newStreamParameters(1)
	p.node.Store.SnapshotChunkBytes = 1 << 20
	runScenario(t, p, func(s *scenario) {
		s.stopMachine(s.follower)
		missedBytes := s.writeAllKeys(30)
		s.holder.visitLinks(s.follower, snapshotChannel, func(l *link) { l.extraDelay = 1200 * time.Millisecond })
		initialBytes := s.sentBytes[meta.ChannelSnapshot]
		s.follower.startProcess()
		s.requireEvent(12*time.Second, "the catch-up", s.hasFollowerCaughtUp)
		sentBytes := s.sentBytes[meta.ChannelSnapshot] - initialBytes
		oracle.Require(sentBytes < missedBytes*13/10, "the catch-up has sent %d bytes for %d missed ones", sentBytes, missedBytes)
		s.requireCatchUpWithoutSnapshots()
	})
}
