package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The keys of three of the four ranges of newTransactionParameters.
const firstKey, secondKey, thirdKey oracle.KeyIndex = 0, 2, 4

func newTransactionParameters(machineCount int) parameters {
	p := newParameters(machineCount)
	p.initialRangeCount, p.node.System.PlanInterval = 4, time.Hour
	return p
}

// newPutTransactor returns a client without faults that writes keys.
func (s *simulation) newPutTransactor(keys ...oracle.KeyIndex) *transactor {
	whole := &meta.Transaction{}
	for _, key := range keys {
		whole.Writes = append(whole.Writes, s.makeMutation(key))
	}
	return s.newTransactor(whole, s.makeTransactionHeader(), 0, 0)
}

func (s *simulation) makeTransactionHeader() meta.Write {
	return meta.Write{Nonce: s.drawNonce(), Expiration: s.readClusterTime().Add(meta.MaxNonceLifetime)}
}

// sendOnlyPrepares is a coordinator that crashes after it has sent the first partCount parts.
func (t *transactor) sendOnlyPrepares(partCount int) {
	t.getDelay = func(request *meta.StepRequest) (time.Duration, bool) { return t.delay, request.ID.Index < partCount }
	t.beginAttempt()
	t.isStopped = true
}

func (s *scenario) requireCommit(t *transactor, timeout time.Duration) {
	t.beginAttempt()
	s.requireEvent(timeout, "the commit", func() bool { return t.committedAt != 0 })
}

// countParts returns the numbers of prepared parts and of committed votes on all nodes.
func (s *simulation) countParts() (preparedCount, voteCount int) {
	for _, p := range s.listProcesses() {
		inventory, err := p.getStore().TakeInventory()
		oracle.Require(err == nil, "taking the inventory: %v", err)
		for _, r := range inventory.Replicas {
			if transactions := r.Applied.Transactions; transactions != nil {
				preparedCount, voteCount = preparedCount+len(transactions.Prepared), voteCount+len(transactions.Committed)
			}
		}
	}
	return preparedCount, voteCount
}

func (s *scenario) requirePreparedCount(timeout time.Duration, expected int) {
	s.requireEvent(timeout, fmt.Sprintf("%d prepared parts", expected), func() bool {
		preparedCount, _ := s.countParts()
		return preparedCount == expected
	})
}

func (s *scenario) requireLease(key oracle.KeyIndex, target *machine) {
	s.requireWithin(availabilityTimeout, func() error {
		if s.getLeaseholder(key) == target && target.getReplicaStatus(key).IsServing {
			return nil
		}
		s.getLeaseholder(key).process.transferLease(key, target.disk.nodeID)
		return fmt.Errorf("%v does not serve key %s", target, key)
	})
}

// Most attempts of the random seeds meet an unavailable range.
func TestRandomSeedsWithManyTransactions(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	batch := Batch{FirstSeed: 1, SeedCount: 400, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, FavorsTransactions: true}
	if testing.Short() {
		batch.SeedCount = 10
	}
	summary := RunBatch(batch)
	for _, failure := range summary.Failures {
		t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -transactions -seed %d", failure.Seed, failure.Err, failure.Seed)
	}
	if commitCount := summary.Counts[CounterCrossRangeCommit]; commitCount < uint64(batch.SeedCount) {
		t.Errorf("%d commits across ranges, expected at least %d", commitCount, batch.SeedCount)
	}
	for _, counter := range []Counter{CounterReadOnlyTransaction, CounterStaleRun, CounterWatchFromNow} {
		if summary.Counts[counter] == 0 {
			t.Errorf("no seed has reached %q", counter)
		}
	}
}

func TestCommitAcrossRangesTakesOneConsensusRound(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireCommit(s.newPutTransactor(firstKey, secondKey, thirdKey), 3*s.parameters.regionLatency)
	})
}

func TestLeaseholdersDecideWithinASecondOfTheCoordinatorsCrash(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		for _, partCount := range []int{2, 3} {
			before := s.model.GetVersionTimestamp(thirdKey)
			deadline := s.now + time.Second
			s.newPutTransactor(firstKey, secondKey, thirdKey).sendOnlyPrepares(partCount)
			s.requirePreparedCount(deadline-s.now, 3*partCount)
			s.requirePreparedCount(deadline-s.now, 0)
			isCommitted := s.model.GetVersionTimestamp(thirdKey) != before
			oracle.Require(isCommitted == (partCount == 3), "with %d of 3 parts prepared, committed is %t", partCount, isCommitted)
		}
	})
}

func TestFollowerReadsContinueWhenAParticipantDiesWithTheCoordinator(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireLease(secondKey, s.follower)
		s.newPutTransactor(firstKey+1, secondKey).sendOnlyPrepares(2)
		s.runFor(s.random.drawDuration(50*time.Millisecond, 500*time.Millisecond))
		s.holder.crashProcess()
		for range 100 {
			s.runFor(50 * time.Millisecond)
			err := errors.Join(s.follower.process.checkFollowerReads(), s.otherFollower.process.checkFollowerReads())
			oracle.Require(err == nil, "%v", err)
		}
		oracle.Require(s.model.GetVersionTimestamp(firstKey+1) != 0, "the prepared transaction has not committed")
	})
}

// prepareAndLoseMajority commits a transaction whose part in the range of secondKey stays undecided. That range keeps its majority,
// and the range of firstKey loses its own, after it has applied the decision if isFirstDecided is true.
func (s *scenario) prepareAndLoseMajority(isFirstDecided bool) (crashed []*machine) {
	s.placeRange(firstKey, 0, 1, 2)
	s.placeRange(secondKey, 3, 4, 5)
	client := s.newPutTransactor(firstKey, secondKey)
	client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
		return client.delay, request.Kind == meta.StepPrepare || isFirstDecided && request.ID.Index == 0
	}
	s.requireCommit(client, time.Second)
	s.runFor(200 * time.Millisecond)
	s.machines[0].crashProcess()
	s.machines[1].crashProcess()
	// The third replica could give the vote.
	s.isolateMachine(s.machines[2], 1<<meta.ChannelTransaction, 3*time.Second)
	return s.machines[:2]
}

// placeRange moves the range of key to the machines with the given indexes, and its lease to the first.
func (s *scenario) placeRange(key oracle.KeyIndex, machineIndexes ...int) {
	var nodeIDs []meta.NodeID
	for _, index := range machineIndexes {
		nodeIDs = append(nodeIDs, s.machines[index].disk.nodeID)
	}
	s.requireWithin(progressTimeout, func() error {
		descriptor := s.model.GetRange(key).Descriptor
		if !slices.ContainsFunc(descriptor.Replicas, func(r meta.Replica) bool { return !r.IsVoter() || !slices.Contains(nodeIDs, r.NodeID) }) {
			return nil
		}
		s.getLeaseholder(key).process.assignMove(key, nodeIDs...)
		return fmt.Errorf("%s is not on the nodes %v", describeRange(descriptor), nodeIDs)
	})
	s.requireLease(key, s.machines[machineIndexes[0]])
}

func TestParticipantWithoutMajorityIsReportedAndRefusesNewTransactions(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		crashed, waiter := s.prepareAndLoseMajority(false), s.machines[3].process
		s.runFor(2 * time.Second)
		stuck, awaitedID := waiter.getStore().GetStatus().StuckTransactions, s.model.GetRange(firstKey).Descriptor.RangeID
		oracle.Require(len(stuck) == 1 && stuck[0].RangeID == s.model.GetRange(secondKey).Descriptor.RangeID &&
			slices.Equal(stuck[0].AwaitedRanges, []meta.RangeID{awaitedID}), "the status lists %+v, expected a wait for range %d", stuck, awaitedID)
		cause := s.machines[4].getReplicaStatus(secondKey).Cause
		oracle.Require(cause == store.LagTransaction, "a follower gives %q as the cause of its lag", cause)

		s.newPutTransactor(secondKey+1, firstKey+1).sendOnlyPrepares(1)
		s.runFor(300 * time.Millisecond)
		s.requirePreparedCount(0, 4)
		for _, m := range crashed {
			m.startProcess()
		}
		s.requirePreparedCount(progressTimeout, 0)
	})
}

func TestVoteStaysUntilEveryPartIsDecided(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		crashed := s.prepareAndLoseMajority(true)
		const outage = 40 * time.Second
		for _, m := range s.machines[3:] {
			s.isolateMachine(m, 1<<meta.ChannelTransaction, outage)
		}
		for _, m := range crashed {
			m.startProcess()
		}
		s.runFor(outage)
		s.requireWithin(progressTimeout, s.checkNoParts)
		s.requireProgress()
	})
}

func (s *simulation) checkNoParts() error {
	if preparedCount, voteCount := s.countParts(); preparedCount+voteCount > 0 {
		return fmt.Errorf("%d parts are prepared, and %d votes remain", preparedCount, voteCount)
	}
	return nil
}

func TestVotesAreDeletedWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.follower.crashProcess()
		s.requireCommit(s.newPutTransactor(firstKey, secondKey), availabilityTimeout)
		s.requireWithin(30*time.Second, s.checkNoParts)
	})
}

func TestRecoveryFindsAParticipantThatHasSplitAndMoved(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		s.placeRange(firstKey, 0, 1, 2)
		s.placeRange(secondKey, 0, 1, 2)
		client := s.newPutTransactor(firstKey+1, secondKey)
		parts, _ := transaction.Partition(client.whole, client.findRange)
		s.machines[0].getStore().Split((firstKey + 1).GetKey(), func(*meta.Error) {})
		s.runFor(time.Second)
		s.placeRange(firstKey+1, 3, 4, 5)
		s.runFor(5 * time.Second)
		client.sendRequests(client.coordinator.BeginAttempt(parts, s.drawNonce(), s.readClusterTime(), s.makeTransactionHeader().Expiration))
		client.isStopped = true
		s.requirePreparedCount(time.Second, 6)
		s.requirePreparedCount(3*time.Second, 0)
	})
}

// runTransactLoop reads and rewrites keys, again after each conflict, and calls onCommit once it has committed.
func (s *simulation) runTransactLoop(keys []oracle.KeyIndex, delay time.Duration, priority hlc.Timestamp, conflictCount uint8, onCommit func()) {
	whole := &meta.Transaction{ReadTimestamp: s.readClusterTime()}
	for _, key := range keys {
		whole.Writes, whole.ReadKeys = append(whole.Writes, s.makeMutation(key)), append(whole.ReadKeys, key.GetKey())
	}
	s.scheduleEvent(2*delay, func() {
		client := s.newTransactor(whole, s.makeTransactionHeader(), priority, conflictCount)
		client.delay, client.onResult = delay, func() {
			if client.err == nil {
				onCommit()
			} else {
				s.runTransactLoop(keys, delay, priority, conflictCount+1, onCommit)
			}
		}
		client.beginAttempt()
	})
}

func TestContentionStarvesNeitherADistantClientNorAPlainWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		var runClient func(keys []oracle.KeyIndex)
		runClient = func(keys []oracle.KeyIndex) {
			client := s.newPutTransactor(keys...)
			client.onResult = func() { runClient(keys) }
			client.beginAttempt()
		}
		for _, keys := range [][]oracle.KeyIndex{{firstKey, secondKey}, {secondKey, thirdKey}, {thirdKey, firstKey}, {firstKey}} {
			runClient(keys)
		}
		s.runFor(time.Second)
		commitCount := 0
		for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond} {
			s.runTransactLoop([]oracle.KeyIndex{firstKey, secondKey, thirdKey}, delay, s.readClusterTime().Add(delay), 0, func() { commitCount++ })
		}
		put := s.startPut(s.holder, firstKey)
		s.requireEvent(5*time.Second, "all commits", func() bool { return commitCount == 2 && put.acknowledgedAt != 0 })
	})
}

func TestDeadlockEndsBeforeTheRecoveryDelay(t *testing.T) {
	t.Parallel()
	checkDeadlockEnds(t, false)
}

// The first transaction has the lower nonce.
func TestDeadlockOfEqualPrioritiesEndsBeforeTheRecoveryDelay(t *testing.T) {
	t.Parallel()
	checkDeadlockEnds(t, true)
}

func checkDeadlockEnds(t *testing.T, hasEqualPriorities bool) {
	t.Helper()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		var clients []*transactor
		priority := s.readClusterTime()
		for _, keys := range [][]oracle.KeyIndex{{firstKey, secondKey}, {secondKey, firstKey}} {
			client := s.newPutTransactor(keys...)
			if hasEqualPriorities {
				client.coordinator = transaction.NewCoordinator(client.whole, client.header, priority, 1)
			}
			client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
				return time.Duration(request.ID.Index) * 15 * time.Millisecond, true
			}
			client.beginAttempt()
			clients = append(clients, client)
			s.runFor(time.Millisecond)
		}
		s.requireEvent(480*time.Millisecond, "the older commit", func() bool { return clients[0].committedAt != 0 })
		oracle.Require(clients[0].attemptCount == 1, "the older transaction took %d attempts", clients[0].attemptCount)
		s.requireEvent(time.Second, "the younger commit", func() bool { return clients[1].committedAt != 0 })
	})
}

func TestSplitSucceedsWhileOverlappingPartsCrossItsKey(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		for i := range 60 {
			whole := &meta.Transaction{
				Writes:        []meta.Mutation{s.makeMutation(secondKey + oracle.KeyIndex(i%6))},
				ReadTimestamp: s.readClusterTime(), ReadKeys: [][]byte{firstKey.GetKey(), (firstKey + 1).GetKey()},
			}
			s.scheduleEvent(time.Duration(i)*30*time.Millisecond, s.newTransactor(whole, s.makeTransactionHeader(), 0, 0).beginAttempt)
		}
		s.runFor(300 * time.Millisecond)
		isSplit := false
		s.holder.getStore().Split((firstKey + 1).GetKey(), func(requestErr *meta.Error) { isSplit = requestErr == nil })
		s.requireEvent(time.Second, "the split", func() bool { return isSplit })
		s.requireEvent(availabilityTimeout, "all commits", func() bool { return s.counts[CounterCrossRangeCommit] == 60 })
	})
}

func TestLowDisksRefusePreparesButNotDecisions(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(2)
		s.requirePreparedCount(time.Second, 6)
		for _, p := range s.listProcesses() {
			p.getStore().SetDiskLow(true)
		}
		s.requirePreparedCount(2*time.Second, 0)
		client := s.newPutTransactor(firstKey, secondKey)
		client.beginAttempt()
		s.requireEvent(time.Second, "a refusal", func() bool {
			lastErr := client.coordinator.GetLastError()
			return lastErr != nil && lastErr.Code == meta.CodeOverloaded
		})
	})
}

func TestConcurrentIncrementsShareEntriesAndLoseNoUpdate(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		const incrementCount = 100
		var sums []int64
		write := meta.Write{Key: (firstKey + 1).GetKey(), IsIncrement: true, Delta: 1}
		s.model.BeginIncrements(write, incrementCount)
		for i := range incrementCount {
			s.holder.process.scheduleTask(time.Duration(i)*100*time.Microsecond, func() {
				s.holder.getStore().Increment(0, &write, func(_ hlc.Timestamp, sum int64, _ *meta.Error) { sums = append(sums, sum) })
			})
		}
		s.runFor(4 * s.parameters.regionLatency)
		oracle.Require(len(slices.Compact(sums)) == incrementCount && sums[incrementCount-1] == incrementCount, "the increments return %v", sums)
	})
}

// requireUnconfirmedCommit requires the record of a vote that was deleted before all replicas had its decision.
// A recovery has no other evidence if the lost nodes have outlived their epochs.
func (p *process) requireUnconfirmedCommit(committedAt hlc.Timestamp) {
	inventory, err := p.getStore().TakeInventory()
	oracle.Require(err == nil, "taking the inventory: %v", err)
	for _, r := range inventory.Replicas {
		if transactions := r.Applied.Transactions; transactions != nil && transactions.Unconfirmed >= committedAt {
			return
		}
	}
	oracle.Fail("%v has no record of the unconfirmed commit at %d", p.machine, committedAt)
}

// The survivor receives one range of a transaction, and not the other.
func TestRecoveryFromAMinorityReportsAPartialTransaction(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{300 * time.Millisecond, 40 * time.Second} {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			s.requireLease(secondKey, s.follower)
			s.cutBothWays(s.holder, s.otherFollower, raftChannel|snapshotChannel, time.Hour)
			client := s.newPutTransactor(firstKey, secondKey)
			s.requireCommit(client, time.Second)
			if s.runFor(age); age > meta.MaxAttemptLifetime {
				s.otherFollower.process.requireUnconfirmedCommit(client.committedAt)
			}
			for _, m := range []*machine{s.holder, s.follower} {
				m.crashProcess()
				m.isRetired = true
			}
			s.recoverFromLoss(0)
			oracle.Require(s.counts[CounterPartialTransaction] == 1, "the recovery divides %d transactions, expected 1", s.counts[CounterPartialTransaction])
		})
	}
}

// A collected delete leaves no change that the check could find.
func TestAbsenceCheckBelowTheCollectionThresholdFails(t *testing.T) {
	t.Parallel()
	runScenario(t, newShortRetentionParameters(), func(s *scenario) {
		since := s.readClusterTime()
		s.writeFor(20 * time.Second)
		holder, put := s.getLeaseholder(secondKey), s.makeMutation(secondKey)
		oracle.Require(holder.getReplicaStatus(secondKey).CollectionThreshold > since, "%v has not collected timestamp %d", holder, since)
		request := &meta.StepRequest{Header: s.makeTransactionHeader()}
		request.Header.Key, request.ID.Attempt = put.Key, meta.AttemptID{Nonce: s.drawNonce(), Expiration: s.readClusterTime().Add(time.Second)}
		request.Part = meta.Transaction{Writes: []meta.Mutation{put}, Checks: []meta.Check{meta.NewAbsenceCheck(put.Key, since)}}
		var failure *meta.Failure
		holder.getStore().ExecuteStep(s.model.GetRange(secondKey).Descriptor.RangeID, request, func(vote meta.Vote, requestErr *meta.Error) {
			oracle.Require(requestErr == nil, "the step fails with %v, expected a vote", requestErr)
			failure = vote.Failure
		})
		s.requireEvent(time.Second, "the refusal", func() bool { return failure != nil })
		oracle.Require(failure.Kind == meta.FailureHistoryCollected, "the failure is %+v, expected collected history", failure)
	})
}
