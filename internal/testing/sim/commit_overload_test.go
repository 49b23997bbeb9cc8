package sim

import (
	"sync/atomic"
	"testing"
	"time"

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
