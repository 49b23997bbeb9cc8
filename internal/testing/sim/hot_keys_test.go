package sim

import (
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// counterKey is in the range of firstKey.
const counterKey = firstKey + 1

func newHotKeyParameters() parameters {
	p := newTransactionParameters(3)
	p.hasHotKeys, p.sharingPercent = true, 100
	return p
}

// newHotTransactor returns a client without faults that sends hot, and puts otherKey.
func (s *simulation) newHotTransactor(hot meta.Mutation, otherKey oracle.KeyIndex) *transactor {
	return s.newTransactor(&meta.Transaction{Writes: []meta.Mutation{hot, s.makeMutation(otherKey)}}, s.makeTransactionHeader(), 0, 0)
}

// spreadLeases gives the ranges of firstKey, secondKey and thirdKey different leaseholders.
func (s *scenario) spreadLeases() {
	s.requireLease(secondKey, s.follower)
	s.requireLease(thirdKey, s.otherFollower)
	s.runFor(time.Second)
}

// startHotLoad starts one transaction per interval. Their parts arrive in any order.
func (s *scenario) startHotLoad(count int, interval time.Duration, makeHotWrite func() meta.Mutation) (clients []*transactor) {
	for i := range count {
		client := s.newHotTransactor(makeHotWrite(), drawElement(s.random, secondKey, thirdKey))
		client.getDelay = func(*meta.StepRequest) (time.Duration, bool) {
			return s.random.drawDuration(0, 40*time.Millisecond), true
		}
		s.scheduleEvent(time.Duration(i)*interval, client.beginAttempt)
		clients = append(clients, client)
	}
	return clients
}

// requireResults waits for all clients, and returns how many have committed.
func (s *scenario) requireResults(timeout time.Duration, clients ...*transactor) (commitCount int) {
	s.requireEvent(timeout, "the results of all transactions", func() bool {
		return !slices.ContainsFunc(clients, func(client *transactor) bool { return client.committedAt == 0 && client.err == nil })
	})
	for _, client := range clients {
		if client.err == nil {
			commitCount++
		}
	}
	return commitCount
}

func (s *scenario) setCounter(value int64, ttl time.Duration) {
	put := meta.Mutation{Key: counterKey.GetKey(), Value: strconv.AppendInt(nil, value, 10), TTL: ttl}
	s.requireCommit(s.newTransactor(&meta.Transaction{Writes: []meta.Mutation{put}}, s.makeTransactionHeader(), 0, 0), time.Second)
}

func TestRandomSeedsWithHotKeys(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	summary := RunBatch(Batch{FirstSeed: 1, SeedCount: 40, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 1, FavorsHotKeys: true})
	for _, failure := range summary.Failures {
		t.Fatalf("seed %d: %v\nreplay with: go run ./internal/testing/sim/cmd/simulate -trace -hot-keys -seed %d", failure.Seed, failure.Err, failure.Seed)
	}
	for _, counter := range []Counter{CounterAddition, CounterRefusedAddition, CounterConfirmation, CounterSharedCommit} {
		if summary.Counts[counter] == 0 {
			t.Errorf("no seed has reached %q", counter)
		}
	}
}

func TestBlindWritesOfOneKeyDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	for _, isAddition := range []bool{false, true} {
		runScenario(t, newHotKeyParameters(), func(s *scenario) {
			s.spreadLeases()
			clients := s.startHotLoad(200, 5*time.Millisecond, func() meta.Mutation {
				if isAddition {
					return s.makeAddition(counterKey, 1)
				}
				return s.makeMutation(counterKey)
			})
			commitCount := s.requireResults(time.Second+400*time.Millisecond, clients...)
			oracle.Require(commitCount == 200 && s.counts[CounterRepeatedAttempt] == 0 && s.counts[CounterSharedCommit] > 0,
				"%d of 200 transactions commit, %d out of order, with %d repeated attempts", commitCount, s.counts[CounterSharedCommit], s.counts[CounterRepeatedAttempt])
			s.requirePreparedCount(time.Second, 0)
		})
	}
}

// Two leaseholders give their parts the same min_timestamp, and the shared key's part has none.
func TestPartsThatShareAKeyCommitAtDifferentTimestamps(t *testing.T) {
	t.Parallel()
	p := newHotKeyParameters()
	p.node.Store.MaxRequestedLead = time.Second
	for _, hasEqualResidues := range []bool{false, true} {
		runScenario(t, p, func(s *scenario) {
			s.spreadLeases()
			minTimestamp := s.readClusterTime().Add(100 * time.Millisecond)
			clients := []*transactor{s.newHotTransactor(s.makeMutation(firstKey), secondKey), s.newHotTransactor(s.makeMutation(firstKey), thirdKey)}
			for _, client := range clients {
				client.editRequests = func(requests []*meta.StepRequest) { requests[1].Header.MinTimestamp = minTimestamp }
				client.beginAttempt()
				if hasEqualResidues && client == clients[0] {
					s.writeCount += meta.ResidueModulus - 1
				}
			}
			oracle.Require(s.requireResults(2*time.Second, clients...) == 2, "a transaction fails")
			oracle.Require((s.counts[CounterRepeatedAttempt] == 1) == hasEqualResidues, "%d attempts are repeated", s.counts[CounterRepeatedAttempt])
		})
	}
}

// The first transaction's decisions are lost, and its commit timestamp is ahead of the second one's leaseholders.
func TestPutFollowsAnAcknowledgedPutDespiteClockSkew(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		s.skewClusterTime(s.follower, 400*time.Millisecond, time.Minute)
		first := s.newHotTransactor(s.makeMutation(firstKey), secondKey)
		first.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
			return first.delay, request.Kind != meta.StepDecide
		}
		s.requireCommit(first, time.Second)
		second := s.newHotTransactor(s.makeMutation(firstKey), thirdKey)
		s.requireCommit(second, 2*time.Second)
		oracle.Require(s.counts[CounterConfirmation] > 0, "no commit has needed a confirmation")
	})
}

// runReadingLoop reads counterKey and writes another range, again after each conflict, and calls onCommit once it has committed.
func (s *scenario) runReadingLoop(priority hlc.Timestamp, conflictCount uint8, onCommit func()) {
	s.holder.getStore().CloseTimestamp(&meta.Read{Keys: [][]byte{counterKey.GetKey()}}, func(readAt hlc.Timestamp, requestErr *meta.Error) {
		oracle.Require(requestErr == nil, "the strong read fails with %v", requestErr)
		s.scheduleEvent(time.Millisecond, func() {
			whole := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(secondKey)}, ReadTimestamp: readAt, ReadKeys: [][]byte{counterKey.GetKey()}}
			client := s.newTransactor(whole, s.makeTransactionHeader(), priority, conflictCount)
			client.onResult = func() {
				if client.err == nil {
					onCommit()
				} else {
					s.runReadingLoop(priority, conflictCount+1, onCommit)
				}
			}
			client.beginAttempt()
		})
	})
}

func TestSharedKeyStarvesNoOtherRequest(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		clients := s.startHotLoad(240, 25*time.Millisecond, func() meta.Mutation { return s.makeAddition(counterKey, 1) })
		s.runFor(500 * time.Millisecond)
		isRead, isCommitted := false, false
		s.holder.process.startLeaseholderRead(meta.Read{Keys: [][]byte{counterKey.GetKey()}}, func(requestErr *meta.Error) { isRead = requestErr == nil })
		write := s.makePut(counterKey)
		write.Value = []byte("7")
		put := s.newWriter(counterKey, write)
		put.sendAttempt(s.holder, 0, func() {})
		s.requireEvent(time.Second, "a strong read and a put", func() bool { return isRead && put.acknowledgedAt != 0 })
		s.runReadingLoop(s.readClusterTime(), 0, func() { isCommitted = true })
		s.requireEvent(4*time.Second, "a transaction that reads the key", func() bool { return isCommitted })
		oracle.Require(s.requireResults(6*time.Second, clients...) == len(clients), "an addition fails")
	})
}

func TestCommitsWithinAndAcrossRangesTakeTurnsInGroups(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		clients := s.startHotLoad(200, 5*time.Millisecond, func() meta.Mutation { return s.makeAddition(counterKey, 1) })
		for i := range 200 {
			client := s.newHotTransactor(s.makeAddition(counterKey, -1), firstKey)
			s.scheduleEvent(time.Duration(i)*5*time.Millisecond, client.beginAttempt)
			clients = append(clients, client)
		}
		commitCount := s.requireResults(2500*time.Millisecond, clients...)
		oracle.Require(commitCount == 400, "%d of 400 transactions commit", commitCount)
	})
}

// The deltas are nearly equal, and the counter has room for three of them.
func TestConcurrentAdditionsStopExactlyAtTheBound(t *testing.T) {
	t.Parallel()
	for _, sign := range []int64{1, -1} {
		for _, delta := range []int64{1 << 30, 1 << 61} {
			runScenario(t, newHotKeyParameters(), func(s *scenario) {
				s.spreadLeases()
				s.setCounter(sign*(math.MaxInt64-3*delta-1000), 0)
				clients := s.startHotLoad(6, 5*time.Millisecond, func() meta.Mutation {
					s.writeCount++
					return meta.Mutation{Key: counterKey.GetKey(), IsAddition: true, Delta: sign * (delta + int64(s.writeCount))}
				})
				commitCount := s.requireResults(progressTimeout, clients...)
				oracle.Require(commitCount == 3, "%d additions of %d commit, expected 3", commitCount, sign*delta)
			})
		}
	}
}

func TestSharedAdditionsContinueFromZeroWhenTheRowExpires(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		s.setCounter(-1<<62, 600*time.Millisecond)
		clients := s.startHotLoad(200, 5*time.Millisecond, func() meta.Mutation { return s.makeAddition(counterKey, 1) })
		oracle.Require(s.requireResults(3*time.Second, clients...) == 200, "an addition fails")
		s.requirePreparedCount(time.Second, 0)
	})
}

func TestConcurrentCallsWithOneRequestIDAddOnce(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		header := s.makeTransactionHeader()
		header.Key = counterKey.GetKey()
		replaceNonce(&header, 0)
		header.Expiration = s.readClusterTime().Add(meta.MaxNonceLifetime)
		first := s.newTransactor(&meta.Transaction{Writes: []meta.Mutation{s.makeAddition(counterKey, 1), s.makeAddition(secondKey+1, 1)}}, header, 0, 0)
		repeat := *first
		repeat.createCoordinator(0, 0)
		first.beginAttempt()
		repeat.beginAttempt()
		oracle.Require(s.requireResults(2*time.Second, first, &repeat) == 2, "a call fails")
	})
}

func TestAdditionToARowThatAPendingStepWouldExpireIsRefused(t *testing.T) {
	t.Parallel()
	p := newHotKeyParameters()
	p.node.Store.Retention, p.node.System.ClockStepDelay = 10*time.Second, 5*time.Second
	runScenario(t, p, func(s *scenario) {
		s.setCounter(7, time.Hour)
		s.requireExpiringPut(time.Hour)
		s.stepAllClocks(largeStep)
		s.requireRefusedFirstRow()
		for _, otherKey := range []oracle.KeyIndex{firstKey, secondKey} {
			refused := s.newHotTransactor(s.makeAddition(counterKey, 1), otherKey)
			refused.beginAttempt()
			s.requireResults(time.Second, refused)
			oracle.Require(refused.err != nil && refused.err.AwaitsClockDecision(), "the addition ends with %v, expected a wait for the clock decision", refused.err)
		}
		s.requireCommit(s.newHotTransactor(s.makeAddition(secondKey+1, 1), thirdKey), time.Second)
	})
}

// The part that is prepared first commits last.
func TestRecoveryFromAMinorityCommitsSharedAdditionsInOrder(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyParameters(), func(s *scenario) {
		s.spreadLeases()
		for _, otherDelay := range []time.Duration{100 * time.Millisecond, 0} {
			client := s.newHotTransactor(s.makeAddition(counterKey, 1), secondKey)
			client.getDelay = func(request *meta.StepRequest) (time.Duration, bool) {
				return time.Duration(request.ID.Index) * otherDelay, request.Kind != meta.StepDecide
			}
			client.beginAttempt()
			s.runFor(10 * time.Millisecond)
		}
		s.requirePreparedCount(400*time.Millisecond, 12)
		for _, m := range []*machine{s.holder, s.follower} {
			m.crashProcess()
			m.isRetired = true
		}
		s.recoverFromLoss(0)
		oracle.Require(s.counts[CounterRecoveryCommit] == 4, "the recovery commits %d parts, expected 4", s.counts[CounterRecoveryCommit])
	})
}
