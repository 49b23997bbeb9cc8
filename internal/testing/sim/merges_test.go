package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	// mergeDuration bounds the time until a merge commits at the latencies of newParameters.
	mergeDuration = 400 * time.Millisecond
	// mergeFaultSpan is the interval after the begin of a merge in which faults are injected. It covers all steps of the merge.
	mergeFaultSpan = 525 * time.Millisecond
)

// newMergeParameters has two ranges that meet at splitKey, and no planner.
func newMergeParameters(machineCount int) parameters {
	p := newParameters(machineCount)
	p.initialRangeCount, p.node.System.PlanInterval = 2, time.Hour
	return p
}

func (s *scenario) beginMerge() {
	s.requireWithin(progressTimeout, func() error {
		if !s.advanceMerge(0, splitKey) {
			return fmt.Errorf("%v has not begun the merge", s.holder)
		}
		return nil
	})
}

func (s *scenario) requireRangeCount(timeout time.Duration, expected int) {
	s.requireEvent(timeout, fmt.Sprintf("%d ranges", expected), func() bool { return len(s.listRanges()) == expected })
}

func (s *scenario) requireFrozen(m *machine) {
	s.requireEvent(time.Second, "the freeze", func() bool { return m.getReplicaStatus(splitKey).IsFrozen })
}

func (s *scenario) writeKeys(keys ...oracle.KeyIndex) {
	for _, key := range keys {
		w := s.startPut(s.getLeaseholder(key), key)
		s.requireEvent(5*time.Second, "an acknowledgement", func() bool { return w.acknowledgedAt != 0 })
	}
}

// mergeWithout commits a merge that m misses for duration, although it has frozen its replica.
func (s *scenario) mergeWithout(m *machine, duration time.Duration) {
	s.beginMerge()
	s.finishMergeWithout(m, duration)
}

func (s *scenario) finishMergeWithout(m *machine, duration time.Duration) {
	s.requireFrozen(m)
	for _, other := range s.machines {
		s.cutOneWay(other, m, raftChannel|snapshotChannel, duration)
	}
	s.requireRangeCount(time.Second, 1)
	s.runFor(2 * s.parameters.regionLatency)
}

func TestFrozenRangeServesNothingAboveItsFreezeUntilTheAbort(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		s.beginMerge()
		beginIndex := s.holder.getReplicaStatus(0).AppliedIndex + 1
		s.requireEvent(time.Second, "the begin", func() bool { return s.otherFollower.getReplicaStatus(0).AppliedIndex >= beginIndex })
		s.cutOneWay(s.holder, s.otherFollower, raftChannel, 2*time.Second)
		s.requireFrozen(s.holder)
		frozen, answerCount := s.holder.getReplicaStatus(splitKey), 0
		s.holder.process.startLeaseholderRead(meta.Read{Keys: [][]byte{splitKey.GetKey()}}, func(requestErr *meta.Error) {
			oracle.Require(requestErr == nil, "a strong read fails: %v", requestErr)
			answerCount++
		})
		resolve := &meta.Resolve{Ranges: []meta.RangeVersion{{RangeID: frozen.Range.Descriptor.RangeID, Version: frozen.Range.Descriptor.Version}}}
		s.holder.getStore().ResolveTimestamp(resolve, func(result meta.ResolveResult, _ *meta.Error) {
			oracle.Require(len(result.SkippedIndexes) == 1, "a frozen range chooses the timestamp of a strong read")
			answerCount++
		})
		w := s.startPut(s.holder, splitKey)

		s.runFor(450 * time.Millisecond)
		for _, m := range []*machine{s.holder, s.follower} {
			status := m.getReplicaStatus(splitKey)
			oracle.Require(status.IsFrozen && status.ClosedTimestamp == frozen.ClosedTimestamp, "%v has %+v, expected a freeze at %d", m, status, frozen.ClosedTimestamp)
		}
		s.requireEvent(time.Second, "the answers after the abort", func() bool { return w.acknowledgedAt != 0 && answerCount == 2 })
		s.requireProgress()
		s.beginMerge()
		s.requireRangeCount(mergeDuration, 1)
	})
}

// runAtEachMergeStep calls inject at instants that are closer together than the steps of a merge.
func runAtEachMergeStep(t *testing.T, inject func(s *scenario)) {
	t.Helper()
	p := newParameters(3)
	p.initialRangeCount = 2
	for delay := time.Duration(0); delay < mergeFaultSpan; delay += 25 * time.Millisecond {
		runScenario(t, p, func(s *scenario) {
			s.writeKeys(0, splitKey)
			s.beginMerge()
			s.holder = s.getLeaseholder(0) // The planner may have moved the lease.
			s.follower = s.machines[(s.holder.index+1)%len(s.machines)]
			s.runFor(delay)
			inject(s)
			s.requireProgress()
		})
	}
}

func TestFollowerReadsContinueWhenTheLeaseholderDiesDuringAMerge(t *testing.T) {
	t.Parallel()
	checkFollowerReadsDuringAMerge(t, allChannels)
}

// The leaseholder's epoch continues, so the new lease stays unsettled.
func TestFollowerReadsContinueWhenALiveLeaseholderIsCutOffDuringAMerge(t *testing.T) {
	t.Parallel()
	checkFollowerReadsDuringAMerge(t, storeChannels)
}

func checkFollowerReadsDuringAMerge(t *testing.T, blockedChannels channelSet) {
	t.Helper()
	runAtEachMergeStep(t, func(s *scenario) {
		const downtime, maxFreezeDuration = 6 * time.Second, 2200 * time.Millisecond
		s.isolateMachine(s.holder, blockedChannels, downtime)
		for end := s.now + downtime; s.now < end; s.runFor(50 * time.Millisecond) {
			err := s.follower.process.checkFollowerReads()
			oracle.Require(err == nil, "%v", err)
			oracle.Require(s.now < end-downtime+maxFreezeDuration || !s.follower.getReplicaStatus(splitKey).IsFrozen, "the freeze lasts over %v", maxFreezeDuration)
		}
	})
}

func TestPowerLossDuringAMerge(t *testing.T) {
	t.Parallel()
	runAtEachMergeStep(t, func(s *scenario) { s.restartAllMachines(0) })
}

func TestRecoveryDuringAMerge(t *testing.T) {
	t.Parallel()
	runAtEachMergeStep(t, func(s *scenario) {
		for _, m := range s.machines {
			s.isolateMachine(m, raftChannel, 20*time.Second)
		}
		s.faultsEndAt = s.now // The recovery finds the logs as they are now.
		s.recoverFromLoss(50)
	})
}

func TestMergeKeepsTheResultsOfRetriesAndRequestIDs(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		writers := []*writer{s.newWriter(splitKey, s.makePut(splitKey)), s.newNamedWriter(splitKey, 0)}
		for _, w := range writers {
			s.requireAcknowledgement(w)
		}
		s.beginMerge()
		s.runFor(mergeDuration)
		s.requireRangeCount(0, 1)
		for _, w := range writers {
			w.write.IsRetry = true
			s.requireAcknowledgement(w)
		}
	})
}

// The part of the left range is prepared below the freeze, and decided only by its recovery.
func TestRepeatOfADividedDeletionGetsAFinalResultAfterAMerge(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		write := s.makePut(0)
		write.IsDelete, write.Value, write.IsRangeDelete, write.EndKey = true, nil, true, (splitKey + 1).GetKey()
		write.Expiration = s.readClusterTime().Add(time.Minute)
		w := s.newWriter(0, write)
		s.requireWriteError(w, meta.CodeConditionFailed)
		s.beginMerge()
		s.requireRangeCount(time.Second, 1)
		s.runFor(time.Second)
		s.requireWriteError(w, meta.CodeConditionFailed)
	})
}

func TestMergeWaitsForAnEarlierPartOfTheLeftRange(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		s.getLeaseholder(splitKey).startSplit(splitKey + 1)
		s.requireProgress()
		s.beginMerge()
		s.newPutTransactor(0, splitKey+1).sendOnlyPrepares(1)
		s.requireFrozen(s.holder)
		s.requireProgress()
	})
}

// Its coordinator has the range from before the split, and its condition fails.
func TestTransactionBehindAMergeIsValidated(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		s.writeKeys(splitKey)
		s.beginMerge()
		s.requireRangeCount(mergeDuration, 1) // A follower applies first.
		request := &meta.StepRequest{Header: s.makeTransactionHeader(), Step: meta.Step{Kind: meta.StepCommit, Part: meta.Transaction{
			Writes: []meta.Mutation{s.makeMutation(0)}, Checks: []meta.Check{{Key: splitKey.GetKey()}},
		}}}
		request.Header.Key = request.Part.Writes[0].Key
		var failure *meta.Failure
		s.holder.getStore().ExecuteStep(0, request, func(vote meta.Vote, _ *meta.Error) { failure = vote.Failure })
		s.requireEvent(time.Second, "the failure of the condition", func() bool { return failure != nil })
	})
}

// The commit's lock stays in the left range, and so does not cover a write to the right one.
func TestValidationIsRepeatedAfterASplitAndAMerge(t *testing.T) {
	t.Parallel()
	const validationDuration = 1500 * time.Millisecond
	p := newMergeParameters(3)
	p.initialRangeCount, p.regionLatency = 1, time.Millisecond
	runScenario(t, p, func(s *scenario) {
		s.writeKeys(0)
		request := &meta.StepRequest{Header: s.makeTransactionHeader(), Step: meta.Step{Kind: meta.StepCommit, Part: meta.Transaction{
			Writes: []meta.Mutation{s.makeMutation(0)}, ReadTimestamp: s.readClusterTime(), ReadSpans: []meta.Span{{Start: splitKey.GetKey()}},
		}}}
		request.Header.Key = request.Part.Writes[0].Key
		var votes []meta.Vote
		s.minBackgroundDelay = validationDuration
		s.holder.getStore().ExecuteStep(0, request, func(vote meta.Vote, _ *meta.Error) { votes = append(votes, vote) })
		s.runFor(10 * time.Millisecond)
		s.minBackgroundDelay = 0

		s.holder.startSplit(splitKey)
		s.requireRangeCount(time.Second, 2)
		s.requireEvent(time.Second, "the split on the leaseholder", func() bool { return s.holder.getReplicaStatus(0).Range.Descriptor.Version > 1 })
		s.writeKeys(splitKey)
		s.beginMerge()
		s.requireRangeCount(mergeDuration, 1)
		oracle.Require(len(votes) == 0, "the commit has ended before the merge: %+v", votes)
		s.requireEvent(validationDuration, "the vote", func() bool { return len(votes) > 0 })
		oracle.Require(votes[0].Failure != nil && votes[0].Failure.Kind == meta.FailureConflict, "the vote is %+v, expected a conflict", votes[0])
	})
}

func TestMergeKeepsTheHigherCollectionThreshold(t *testing.T) {
	t.Parallel()
	p := newMergeParameters(3)
	p.node.Store.Retention, p.node.System.MinRetention = time.Second, time.Second
	runScenario(t, p, func(s *scenario) {
		s.writeKeys(splitKey, splitKey)
		s.runFor(15 * time.Second)
		s.beginMerge()
		s.requireProgress()
		oracle.Require(s.holder.getReplicaStatus(0).CollectionThreshold > 0, "the merged range has no collection threshold")
	})
}

// The collection threshold of the emptied range is the timestamp of the recovery, and a merge keeps the higher threshold.
func TestMergeWithAnEmptiedRangeWaitsForTheRetentionPeriod(t *testing.T) {
	t.Parallel()
	const retention = 3 * time.Minute
	p := newParameters(4)
	p.initialRangeCount, p.node.Store.Retention = 2, retention
	runScenario(t, p, func(s *scenario) {
		s.writeKeys(0)
		read := meta.Read{Mode: meta.ReadExact, Timestamp: s.model.GetVersionTimestamp(0), Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
		readableUntil := s.now + retention - time.Second
		s.runFor(time.Second)
		for _, member := range s.model.GetRange(splitKey).Descriptor.Replicas {
			m := s.machinesByNode[member.NodeID]
			m.crashProcess()
			m.isRetired = true
		}
		s.recoverFromLoss(0)
		oracle.Require(s.counts[CounterEmptiedRange] == 1, "the recovery empties %d ranges, expected 1", s.counts[CounterEmptiedRange])

		oracle.Require(s.now < readableUntil-time.Minute, "the recovery ends %v before the retention period, expected at least 1m", readableUntil-s.now)
		for ; s.now < readableUntil; s.runFor(time.Second) {
			s.advanceMerge(0, splitKey)
			holder := s.getLeaseholder(0).process
			requestErr := holder.serveRead(s.model.BeginRead(read), read)
			oracle.Require(requestErr == nil, "a read within the retention period fails: %v", requestErr)
		}
		s.requireRangeCount(0, 2)
		s.requireRangeCount(time.Minute, 1) // advanceMerge has released splitKey, so the planner merges the ranges.
	})
}

func TestFrozenReplicaStaysWhileItsMergeIsLogged(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		s.beginMerge()
		s.requireFrozen(s.otherFollower)
		s.otherFollower.getStore().SetFaults(store.Faults{ApplyDelay: 30 * time.Second})
		s.runFor(25 * time.Second)
		s.requireRangeCount(0, 1)
		s.otherFollower.getStore().SetFaults(store.Faults{})
		s.requireProgress()
	})
}

func TestFollowerMissesAMergeAndASplit(t *testing.T) {
	t.Parallel()
	for _, retainedLogBytes := range []int64{0, 1 << 20} {
		for _, incomingSnapshotBytes := range []int64{200, 1 << 20} {
			for _, key := range []oracle.KeyIndex{0, splitKey - 1, splitKey, splitKey + 1} {
				p := newMergeParameters(3)
				p.node.Store.RetainedLogBytes, p.node.Store.IncomingSnapshotBytes = retainedLogBytes, incomingSnapshotBytes
				runScenario(t, p, func(s *scenario) {
					s.writeKeys(splitKey, splitKey+2, 0)
					s.mergeWithout(s.otherFollower, 3*time.Second)
					s.writeKeys(splitKey, splitKey+1)
					s.holder.startSplit(key)
					s.requireProgress()
					s.restartAllMachines(0)
				})
			}
		}
	}
}

func TestOldDiskWithoutTheFrozenReplicaGetsASnapshot(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(3), func(s *scenario) {
		restored := s.otherFollower
		if s.findSystemLeader().machine == restored {
			restored = s.follower
		}
		s.requireLease(splitKey, s.holder)
		s.holder.getStore().Unsplit(splitKey.GetKey(), func(*meta.Error) {})
		s.isolateMachine(restored, systemChannels, 2*time.Second) // No heartbeat reveals the age of the copy.
		s.runFor(200 * time.Millisecond)
		s.beginMerge()
		appliedIndex := restored.getReplicaStatus(0).AppliedIndex
		s.requireEvent(time.Second, "the start of the merge", func() bool { return restored.getReplicaStatus(0).AppliedIndex > appliedIndex })
		backup := restored.copyDisk()
		s.finishMergeWithout(restored, 500*time.Millisecond)
		restored.restoreDisk(backup, 0)
		s.requireProgress()
		oracle.Require(s.counts[CounterOldDiskAccepted] == 1, "the system group has refused the copy")
	})
}

// The follower drops its frozen replica first, and an increment would omit that replica's rows.
func TestSnapshotAcrossAMergeIsNoIncrement(t *testing.T) {
	t.Parallel()
	p := newMergeParameters(3)
	p.node.Store.RetainedLogBytes = 0
	runScenario(t, p, func(s *scenario) {
		s.writeKeys(splitKey, 0)
		s.mergeWithout(s.otherFollower, time.Second)
		s.isolateMachine(s.otherFollower, snapshotChannel, 30*time.Second)
		s.requireEvent(30*time.Second, "the removal of the frozen replica", func() bool { return !s.otherFollower.hasReplica(splitKey) })
		s.requireProgress()
	})
}

func TestReplicaThatMissedItsMergeIsRemoved(t *testing.T) {
	t.Parallel()
	runScenario(t, newMergeParameters(4), func(s *scenario) {
		s.mergeWithout(s.otherFollower, time.Second)
		s.otherFollower.restartAfter(10 * time.Second)
		s.startReplicaMove()
		s.requireProgress()
		replicaCount := s.otherFollower.getStore().GetStatus().ReplicaCount
		oracle.Require(replicaCount == 0, "%v keeps %d replicas", s.otherFollower, replicaCount)
	})
}

// newAutomaticMergeParameters has the production delays, and splits a range with two rows of fillKeys.
func newAutomaticMergeParameters() parameters {
	p := newParameters(4)
	p.node.Store.SplitBytes, p.node.Store.Retention = 3000, time.Minute
	return p
}

// fillKeys makes a range of each key.
func (s *scenario) fillKeys(ttl time.Duration) {
	for key := range oracle.KeyIndex(s.parameters.keyCount) {
		write := s.makePut(key)
		write.Value, write.TTL = append(write.Value, make([]byte, 2000)...), ttl
		s.requireAcknowledgement(s.newWriter(key, write))
		s.runFor(3 * time.Second)
	}
	s.requireRangeCount(time.Minute, s.parameters.keyCount)
}

func TestRangesMergeWithinFiveMinutesOfAPurge(t *testing.T) {
	t.Parallel()
	const rowAge = 4 * time.Minute
	for _, method := range []string{"deletes", "range deletes", "expiry"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			runScenario(t, newAutomaticMergeParameters(), func(s *scenario) {
				s.holder.startSplit(splitKey)
				s.requireRangeCount(time.Second, 2)
				s.runFor(5 * time.Second)
				s.fillKeys(map[string]time.Duration{"expiry": rowAge}[method])
				s.runFor(rowAge - time.Minute)
				s.requireRangeCount(0, s.parameters.keyCount)
				for key := oracle.KeyIndex(0); int(key) < s.parameters.keyCount && method != "expiry"; key++ {
					write := s.makePut(key)
					if write.IsDelete, write.Value = true, nil; method == "range deletes" {
						write.IsRangeDelete, write.EndKey = true, (key + 1).GetKey()
					}
					s.requireAcknowledgement(s.newWriter(key, write))
				}
				s.requireRangeCount(5*time.Minute, 2)
				s.runFor(time.Minute)
				s.requireProgress()
				oracle.Require(len(s.listRanges()) == 2 && s.listRanges()[1].key == splitKey, "the requested split key is gone")

				s.getLeaseholder(splitKey).getStore().Unsplit(splitKey.GetKey(), func(*meta.Error) {})
				s.requireRangeCount(time.Minute, 1)
			})
		})
	}
}

func TestLoadOnAFollowerAndLeasePreferencesPreventMerges(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.initialRangeCount = 4
	runScenario(t, p, func(s *scenario) {
		const preferredKey, busyKey oracle.KeyIndex = 2, 6
		setPreference := func(region meta.Region) {
			s.findSystemLeader().node.Member.SetLeasePreference(placement.LeasePreference{Prefix: preferredKey.GetKey(), Region: region}, func(error) {})
		}
		runLoad := func(duration time.Duration) {
			for end := s.now + duration; s.now < end; s.runFor(time.Second) {
				follower := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m != s.getLeaseholder(busyKey) })]
				for range 1000 {
					_, requestErr := follower.getStore().Read(&meta.Read{Mode: meta.ReadBounded, Keys: [][]byte{busyKey.GetKey()}}, &readAnswer{})
					oracle.Require(requestErr == nil, "a bounded read fails: %v", requestErr)
				}
			}
		}
		requireStartKeys := func(expected ...oracle.KeyIndex) {
			isEqual := slices.EqualFunc(s.listRanges(), expected, func(r rangeState, key oracle.KeyIndex) bool { return r.key == key })
			oracle.Require(isEqual, "the ranges are %v, expected the start keys %v", s.listRanges(), expected)
		}
		setPreference(s.holder.region)
		runLoad(15 * time.Second)
		for _, r := range s.listRanges() {
			s.getLeaseholder(r.key).getStore().Unsplit(r.key.GetKey(), func(*meta.Error) {})
		}
		runLoad(2 * time.Minute)
		requireStartKeys(0, preferredKey, preferredKey+1, busyKey)

		setPreference("")
		s.runFor(time.Second)
		s.findSystemLeader().machine.restartAfter(time.Second)
		s.runFor(3 * time.Minute)
		requireStartKeys(0)
	})
}
