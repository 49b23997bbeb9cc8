package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// streamedValueBytes makes each write exceed the log budget of newStreamParameters.
const streamedValueBytes = 4 << 10

// newStreamParameters makes a follower that misses a write of streamedValueBytes get it from a catch-up queue.
func newStreamParameters(rangeCount int) parameters {
	p := newParameters(3)
	p.initialRangeCount, p.keyCount, p.node.System.PlanInterval = rangeCount, max(rangeCount, p.keyCount), time.Hour
	p.node.Store.RetainedLogBytes, p.node.Store.SnapshotChunkBytes = streamedValueBytes/2, 2*streamedValueBytes
	return p
}

// stopMachine returns once the other machines have taken over its leases.
func (s *scenario) stopMachine(m *machine) {
	m.crashProcess()
	s.runFor(s.parameters.node.System.LivenessTTL)
	s.requireWritable(availabilityTimeout, s.listRanges())
}

// writeAllKeys returns the size of the values.
func (s *scenario) writeAllKeys(roundCount int) (sizeBytes int) {
	for range roundCount {
		for key := range oracle.KeyIndex(s.parameters.keyCount) {
			s.requireWriteOfSize(key, streamedValueBytes)
		}
	}
	return roundCount * s.parameters.keyCount * streamedValueBytes
}

func (s *scenario) startStreamedPut() {
	write := s.makePut(0)
	write.Value = append(write.Value, make([]byte, streamedValueBytes)...)
	s.newWriter(0, write).sendAttempt(s.holder, 0, func() {})
}

func (s *scenario) sumQueueBytes() (sizeBytes int64) {
	for _, p := range s.listProcesses() {
		sizeBytes += p.getStore().GetStatus().CatchUpQueueBytes
	}
	return sizeBytes
}

// requireCatchUp waits until the follower has all that the holder has, and returns how many snapshots its process has installed.
func (s *scenario) requireCatchUp() (snapshotCount uint64) {
	s.requireEvent(progressTimeout, "the catch-up", func() bool { return s.countLaggingRanges(s.follower, s.holder) == 0 })
	s.requireProgress()
	oracle.Require(s.sumQueueBytes() == 0, "the queues have %d bytes after the catch-up", s.sumQueueBytes())
	return s.follower.getStore().GetStatus().SnapshotCount
}

func (s *scenario) requireCatchUpWithoutSnapshots() {
	snapshotCount, entryCount := s.requireCatchUp(), s.follower.getStore().GetStatus().CatchUpEntryCount
	oracle.Require(snapshotCount == 0 && entryCount > 0, "%v has got %d snapshots and %d entries in streams, expected only entries", s.follower, snapshotCount, entryCount)
}

func (s *scenario) waitForStreamedEntries() {
	s.requireEvent(progressTimeout, "the stream", func() bool { return s.follower.getStore().GetStatus().CatchUpEntryCount > 0 })
}

func TestCatchUpSendsOnlyTheMissedBytesAfterTheRetention(t *testing.T) {
	t.Parallel()
	p := newStreamParameters(8)
	p.node.Store.Retention, p.node.System.MinRetention = time.Second, time.Second
	runScenario(t, p, func(s *scenario) {
		s.writeAllKeys(1)
		s.runFor(time.Second)
		s.stopMachine(s.follower)
		missedBytes := s.writeAllKeys(3)
		s.requireWriteOfSize(1, 0)
		s.collectHistoryThrough(s.model.GetVersionTimestamp(0))
		initialBytes := s.sentBytes[meta.ChannelSnapshot]
		s.follower.startProcess()
		s.requireCatchUpWithoutSnapshots()
		sentBytes := s.sentBytes[meta.ChannelSnapshot] - initialBytes
		oracle.Require(sentBytes < missedBytes*11/10, "the catch-up has sent %d bytes for %d missed ones", sentBytes, missedBytes)
	})
}

func TestCatchUpNeedsNoSnapshotWhenItsAcknowledgementOvertakesTheReplies(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.writeAllKeys(1)
		s.runFor(time.Second)
		s.stopMachine(s.follower)
		missedBytes, initialBytes := s.writeAllKeys(8), s.sentBytes[meta.ChannelSnapshot]
		s.follower.startProcess()
		s.waitForStreamedEntries()
		s.follower.visitLinks(s.holder, raftChannel, func(l *link) { l.extraDelay = 200 * time.Millisecond })
		for range 40 {
			s.startStreamedPut()
			s.runFor(20 * time.Millisecond)
		}
		s.requireCatchUpWithoutSnapshots()
		sentBytes := s.sentBytes[meta.ChannelSnapshot] - initialBytes
		oracle.Require(sentBytes < missedBytes*2, "the catch-up has sent %d bytes for %d missed ones", sentBytes, missedBytes)
	})
}

func TestCatchUpReplaysSplitsAndTransactions(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(2), func(s *scenario) {
		s.newPutTransactor(0, splitKey).sendOnlyPrepares(2)
		s.requirePreparedCount(time.Second, 6)
		s.stopMachine(s.follower)
		for key := oracle.KeyIndex(1); key < splitKey; key++ {
			s.getLeaseholder(key).startSplit(key)
			s.runFor(time.Second)
			s.requireWriteOfSize(key, streamedValueBytes)
			s.requireCommit(s.newPutTransactor(key, splitKey), 5*time.Second)
		}
		oracle.Require(len(s.listRanges()) == 5, "there are %d ranges, expected 5", len(s.listRanges()))
		s.writeAllKeys(1)
		s.follower.startProcess()
		s.requireCatchUpWithoutSnapshots()
	})
}

func TestCatchUpContinuesAfterLostMessagesAndRestarts(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(s *scenario){
		"lost chunks":           func(s *scenario) { s.cutOneWay(s.holder, s.follower, snapshotChannel, 3*time.Second) },
		"lost acknowledgements": func(s *scenario) { s.cutOneWay(s.follower, s.holder, storeChannels, 700*time.Millisecond) },
		"restart": func(s *scenario) {
			s.follower.crashProcess()
			s.runFor(2 * time.Second)
			s.follower.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newStreamParameters(1), func(s *scenario) {
				s.stopMachine(s.follower)
				s.writeAllKeys(12)
				s.follower.startProcess()
				s.waitForStreamedEntries()
				s.runFor(100 * time.Millisecond)
				oracle.Require(!s.hasFollowerCaughtUp(), "the catch-up has ended before the fault")
				injectFault(s)
				s.requireCatchUpWithoutSnapshots()
			})
		})
	}
}

// Each write exceeds the budget, so the queue never stays empty for a round trip.
func TestCatchUpEndsWhileWritesContinue(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(4)
		s.follower.startProcess()
		writeFor := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.runFor(20 * time.Millisecond) {
				s.startStreamedPut()
			}
		}
		writeFor(4 * time.Second)
		entryCount := s.follower.getStore().GetStatus().CatchUpEntryCount
		writeFor(time.Second)
		addedCount := s.follower.getStore().GetStatus().CatchUpEntryCount - entryCount
		oracle.Require(addedCount == 0, "%v still gets entries from the queue: %d", s.follower, addedCount)
		s.requireCatchUpWithoutSnapshots()
	})
}

// The leader releases the log of an idle range while its earlier entries are still in the queue.
func TestIdleRangeStaysInASlowCatchUp(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(1)
		s.requirePut(s.holder)
		s.isolateMachine(s.follower, snapshotChannel, 2*time.Minute)
		s.follower.startProcess()
		s.runFor(2 * time.Minute)
		s.requireCatchUpWithoutSnapshots()
	})
}

func TestCatchUpQueueYieldsItsSpace(t *testing.T) {
	t.Parallel()
	for name, limitSpace := range map[string]func(s *scenario){
		"low disk": func(s *scenario) {
			for _, p := range s.listProcesses() {
				p.getStore().SetDiskLow(true)
				s.scheduleEvent(time.Second, func() { p.getStore().SetDiskLow(false) })
			}
		},
		"share of the free space": func(s *scenario) {
			for _, m := range s.machines {
				m.disk.engine.SetFreeBytes(s.sumQueueBytes())
			}
			s.requireWriteOfSize(0, streamedValueBytes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newStreamParameters(1), func(s *scenario) {
				s.stopMachine(s.follower)
				s.writeAllKeys(1)
				oracle.Require(s.sumQueueBytes() > 0, "nothing is queued")
				limitSpace(s)
				s.runFor(2 * time.Second)
				s.writeAllKeys(1)
				oracle.Require(s.sumQueueBytes() == 0, "the queues have %d bytes", s.sumQueueBytes())
				s.follower.startProcess()
				oracle.Require(s.requireCatchUp() > 0, "%v has caught up without a snapshot", s.follower)
			})
		})
	}
}

func TestFullDiskGetsNoCatchUpStream(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(1)
		s.follower.startProcess()
		s.follower.getStore().SetDiskFull(true)
		s.runFor(5 * time.Second)
		entryCount := s.follower.getStore().GetStatus().CatchUpEntryCount
		oracle.Require(entryCount == 0, "%v has got %d entries on a full disk", s.follower, entryCount)
		s.follower.getStore().SetDiskFull(false)
		s.requireCatchUp()
	})
}

func TestCatchUpSurvivesAChangeOfTheLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(1)
		s.requireLease(0, s.otherFollower)
		s.writeAllKeys(1)
		s.follower.startProcess()
		s.requireCatchUpWithoutSnapshots()
	})
}

// The range has no leader until the returning follower votes.
func TestCatchUpSurvivesTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.isolateMachine(s.follower, storeChannels, 8*time.Second)
		s.runFor(2 * time.Second)
		s.writeAllKeys(1)
		s.runFor(time.Second)
		s.holder.crashProcess()
		s.requireEvent(progressTimeout, "the catch-up", func() bool { return s.countLaggingRanges(s.follower, s.otherFollower) == 0 })
		s.holder.startProcess()
		s.requireCatchUpWithoutSnapshots()
	})
}

func TestOldDiskRefusesACatchUpStreamAndGetsASnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		backup := s.follower.copyDisk()
		s.writeAllKeys(1)
		s.runFor(time.Second)
		s.isolateMachine(s.follower, storeChannels, 20*time.Second)
		healedAt := s.now + 20*time.Second
		s.runFor(2 * time.Second)
		const roundCount = 20
		s.writeAllKeys(roundCount)
		s.runFor(healedAt - s.now)
		s.follower.restoreUndetectably(backup)
		s.runFor(time.Millisecond)
		snapshotCount, entryCount := s.requireCatchUp(), s.follower.getStore().GetStatus().CatchUpEntryCount
		oracle.Require(snapshotCount > 0 && entryCount < uint64(roundCount*s.parameters.keyCount/2),
			"%v has got %d snapshots and %d entries, expected a snapshot after a few entries", s.follower, snapshotCount, entryCount)
	})
}

func TestCatchUpStreamWaitsForASlowVerifier(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(1)
		s.holdOneWay(s.otherFollower, s.follower, raftChannel, 3*time.Second)
		s.follower.startProcess()
		s.requireCatchUpWithoutSnapshots()
	})
}

func TestReplicaThatWaitsForAVerifierAppliesNoCatchUpStream(t *testing.T) {
	t.Parallel()
	runScenario(t, newStreamParameters(1), func(s *scenario) {
		s.stopMachine(s.follower)
		s.writeAllKeys(1)
		s.cutBothWays(s.follower, s.otherFollower, storeChannels, verifierOutage)
		s.follower.startProcess()
		initialIndex := s.follower.getReplicaStatus(0).AppliedIndex
		s.waitForStreamedEntries()
		s.runFor(time.Second)
		index, awaited := s.follower.getReplicaStatus(0).AppliedIndex, s.follower.process.listAwaitedNodes()
		oracle.Require(index == initialIndex && len(awaited) == 1, "%v has applied index %d and waits for %v, expected %d and one node", s.follower, index, awaited, initialIndex)
		s.requireCatchUp()
	})
}

// The non-voter completes no quorum, so the next leader replaces the entry.
func TestCatchUpStreamHasNoUncommittedEntry(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.RetainedLogBytes = streamedValueBytes / 2
	runReadOnlyScenario(t, p, func(s *scenario, readOnly *machine) {
		s.isolateMachine(readOnly, storeChannels, 3*time.Second)
		healedAt := s.now + 3*time.Second
		s.runFor(1500 * time.Millisecond)
		s.requireWriteOfSize(0, streamedValueBytes)
		s.requirePut(s.holder)
		committedIndex := s.holder.getReplicaStatus(0).AppliedIndex
		s.runFor(healedAt - s.now)
		for _, follower := range []*machine{s.follower, s.otherFollower} {
			s.cutOneWay(s.holder, follower, raftChannel|snapshotChannel, 10*time.Second)
			s.cutBothWays(readOnly, follower, storeChannels, 10*time.Second)
		}
		s.startStreamedPut()
		s.requireEvent(time.Second, "the stream", func() bool { return readOnly.getStore().GetStatus().CatchUpEntryCount > 0 })
		s.runFor(100 * time.Millisecond)
		index := readOnly.getReplicaStatus(0).AppliedIndex
		oracle.Require(index == committedIndex, "%v has applied index %d, expected %d", readOnly, index, committedIndex)
		s.requireProgress()
	})
}

func TestWaitingWriteOvertakesACatchUpQueue(t *testing.T) {
	t.Parallel()
	// Either fault makes the queue last several times as long as the election and the write.
	for name, slowDownFollower := range map[string]func(*scenario){
		"slow link": func(s *scenario) {
			s.slowDownNetwork(s.follower, slowNetwork{timePerByte: 5 * time.Microsecond}, time.Minute)
		},
		"slow disk": func(s *scenario) {
			s.follower.slowDisk = slowDisk{until: s.now + time.Minute, syncLatency: 300 * time.Millisecond}
			s.minBackgroundDelay = 50 * time.Millisecond // Otherwise two syncs take the whole queue.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newStreamParameters(2), func(s *scenario) {
				s.requireLease(splitKey, s.holder)
				s.stopMachine(s.follower)
				for range 400 {
					s.requireWriteOfSize(0, streamedValueBytes)
				}
				s.requireWriteOfSize(splitKey, streamedValueBytes)
				s.follower.startProcess()
				s.waitForStreamedEntries()
				slowDownFollower(s)
				s.otherFollower.crashProcess()
				w := s.startPut(s.holder, splitKey)
				s.requireEvent(progressTimeout, "the write", func() bool { return w.acknowledgedAt != 0 })
				oracle.Require(!s.hasFollowerCaughtUp(), "the write has waited for the whole queue")
			})
		})
	}
}

// Without the limit, the follower would copy the retry records of all its missed splits at once.
func TestCatchUpQueueKeepsOnlyTheSplitsWhoseRetryRecordsFit(t *testing.T) {
	t.Parallel()
	p := newStreamParameters(1)
	p.node.Store.CopiedRecordBytes, p.node.Store.SplitBytes = 1, 3*streamedValueBytes
	runScenario(t, p, func(s *scenario) {
		s.stopMachine(s.follower)
		for key := range oracle.KeyIndex(p.keyCount) {
			s.requireWriteOfSize(key, streamedValueBytes)
			s.runFor(time.Second)
		}
		s.requireEvent(progressTimeout, "two splits", func() bool { return len(s.listRanges()) > 2 })
		s.follower.startProcess()
		oracle.Require(s.requireCatchUp() > 0, "%v has caught up without a snapshot", s.follower)
	})
}

func TestCatchUpSurvivesRestartsOfBothSenders(t *testing.T) {
	t.Parallel()
	for name, logBytes := range map[string]struct{ retained, checkpoint int64 }{
		"from the checkpoints": {1 << 20, 4 * streamedValueBytes},
		"from the files":       {streamedValueBytes / 2, 1 << 20},
		"from the replay":      {1 << 20, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newStreamParameters(4)
			p.node.Store.RetainedLogBytes, p.node.Store.CheckpointBytes = logBytes.retained, logBytes.checkpoint
			runScenario(t, p, func(s *scenario) {
				s.stopMachine(s.follower)
				missedBytes := s.writeAllKeys(2)
				for index, m := range []*machine{s.holder, s.otherFollower} {
					s.getLeaseholder(oracle.KeyIndex(2*index + 1)).startSplit(oracle.KeyIndex(2*index + 1))
					s.runFor(time.Second)
					missedBytes += s.writeAllKeys(1)
					s.runFor(time.Second)
					m.crashProcess()
					m.startProcess()
					s.requireWritable(progressTimeout, s.listRanges())
					missedBytes += s.writeAllKeys(1)
				}
				initialBytes := s.sentBytes[meta.ChannelSnapshot]
				s.follower.startProcess()
				snapshotCount := s.requireCatchUp()
				oracle.Require(snapshotCount == 0, "%v has got %d snapshots, expected none", s.follower, snapshotCount)
				sentBytes := s.sentBytes[meta.ChannelSnapshot] - initialBytes
				oracle.Require(sentBytes < missedBytes*13/10, "the catch-up has sent %d bytes for %d missed ones", sentBytes, missedBytes)
			})
		})
	}
}

func TestIdleRangeNeedsNoSnapshotFromALeaderWhoseQueueHasEnded(t *testing.T) {
	t.Parallel()
	p := newStreamParameters(2)
	p.node.Store.RetainedLogBytes, p.node.Store.CheckpointBytes = 1<<20, 4*streamedValueBytes
	runScenario(t, p, func(s *scenario) {
		s.requireLease(splitKey, s.holder)
		s.stopMachine(s.follower)
		s.requireWriteOfSize(splitKey, 0)
		for range 10 {
			s.requireWriteOfSize(0, streamedValueBytes)
		}
		s.cutOneWay(s.holder, s.follower, snapshotChannel, 5*time.Second)
		s.follower.startProcess()
		s.requireEvent(4*time.Second, "the end of the queue", func() bool { return s.otherFollower.getStore().GetStatus().CatchUpQueueBytes == 0 })
		s.requireLease(splitKey, s.otherFollower)
		s.requireCatchUpWithoutSnapshots()
	})
}
