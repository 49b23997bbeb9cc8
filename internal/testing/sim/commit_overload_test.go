package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// startActiveSender returns the activity of a connection to p that sends a step each millisecond, for duration.
func (s *scenario) startActiveSender(p *process, duration time.Duration) *atomic.Int64 {
	activeAt := new(atomic.Int64)
	for delay := time.Duration(0); delay < duration; delay += time.Millisecond {
		s.scheduleEvent(delay, func() { activeAt.Store(int64(p.machine.clock.ReadMonotonic())) })
	}
	return activeAt
}

func TestLateLockAbortsNoQueuedPartOfAnActiveSender(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireLease(secondKey, s.holder)
		s.newPutTransactor(firstKey, secondKey).sendOnlyPrepares(2)
		s.runFor(10 * time.Millisecond)
		client := s.newPutTransactor(firstKey, secondKey)
		client.senderActiveAt = s.startActiveSender(s.holder.process, time.Second)
		s.requireCommit(client, time.Second)
		oracle.Require(client.attemptCount == 1, "the commit took %d attempts, expected 1", client.attemptCount)
	})
}

func TestQueuedPartsOfASenderThatDiesLateShareOneRecoveryDelay(t *testing.T) {
	t.Parallel()
	for lifetime := 50 * time.Millisecond; lifetime < time.Second; lifetime += 100 * time.Millisecond {
		runScenario(t, newTransactionParameters(3), func(s *scenario) {
			s.requireLease(secondKey, s.holder)
			activeAt := s.startActiveSender(s.holder.process, lifetime)
			for range 10 {
				client := s.newPutTransactor(firstKey, secondKey)
				client.senderActiveAt = activeAt
				client.sendOnlyPrepares(2)
				s.runFor(time.Millisecond)
			}
			s.runFor(lifetime - 10*time.Millisecond)
			put := s.startPut(s.holder, firstKey)
			s.requireEvent(time.Second, "the put", func() bool { return put.acknowledgedAt != 0 })
		})
	}
}

// runWithManyLateParts makes a node busy with commits of one sender, which stays active for lifetime. The second part of each takes partDelay.
func runWithManyLateParts(t *testing.T, lifetime, partDelay time.Duration, check func(s *scenario, clients []*transactor)) {
	t.Helper()
	const commitCount, paddingBytes = 70, 100 << 10
	parameters := newTransactionParameters(3)
	parameters.keyCount, parameters.initialRangeCount = 2*commitCount, 2
	runScenario(t, parameters, func(s *scenario) {
		s.requireLease(commitCount, s.follower)
		activeAt, clients := s.startActiveSender(s.holder.process, lifetime), make([]*transactor, commitCount)
		for key := range oracle.KeyIndex(commitCount) {
			whole := &meta.Transaction{Writes: []meta.Mutation{s.makeMutation(key), s.makeMutation(commitCount + key)}}
			whole.Writes[0].Value = append(whole.Writes[0].Value, make([]byte, paddingBytes)...)
			client, isSent := s.newTransactor(whole, s.makeTransactionHeader(), 0, 0), false
			client.senderActiveAt, client.getDelay = activeAt, func(request *meta.StepRequest) (time.Duration, bool) {
				if request.ID.Index == 0 || isSent {
					return client.delay, true
				}
				isSent = true
				return partDelay, true
			}
			clients[key] = client
			client.beginAttempt()
		}
		check(s, clients)
	})
}

func TestBusyNodeRecoversNoLatePartOfAnActiveSender(t *testing.T) {
	t.Parallel()
	runWithManyLateParts(t, 2*time.Second, 700*time.Millisecond, func(s *scenario, clients []*transactor) {
		s.runFor(2 * time.Second)
		for _, client := range clients {
			oracle.Require(client.committedAt != 0 && client.attemptCount == 1,
				"a commit has timestamp %d after %d attempts, expected a commit in 1", client.committedAt, client.attemptCount)
		}
	})
}

func TestBusyNodeRecoversOnceTheSenderIsIdleOrAfterASecond(t *testing.T) {
	t.Parallel()
	for lifetime, timeout := range map[time.Duration]time.Duration{100 * time.Millisecond: 850 * time.Millisecond, 3 * time.Second: 1400 * time.Millisecond} {
		runWithManyLateParts(t, lifetime, 3*time.Second, func(s *scenario, _ []*transactor) {
			s.runFor(400 * time.Millisecond)
			preparedCount, _ := s.countParts()
			oracle.Require(preparedCount > 0, "no part is prepared")
			s.runFor(timeout - 400*time.Millisecond)
			preparedCount, _ = s.countParts()
			oracle.Require(preparedCount == 0, "%d parts are prepared after %v, expected none", preparedCount, timeout)
		})
	}
}

func TestVoteThatWaitsForADeadFollowerSendsNoRepeatedInquiries(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireLease(secondKey, s.holder)
		s.follower.crashProcess()
		s.requireCommit(s.newPutTransactor(firstKey, secondKey), availabilityTimeout)
		s.runFor(8 * time.Second)
		formerCount := s.inquiryMessageCount
		s.runFor(6 * time.Second)
		_, voteCount := s.countParts()
		oracle.Require(voteCount > 0 && s.inquiryMessageCount == formerCount,
			"%d votes caused %d messages, expected some votes and no message", voteCount, s.inquiryMessageCount-formerCount)
		s.requireWithin(16*time.Second, s.checkNoParts)
	})
}
