package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// countMessages calls startRequest once per interval for duration, and returns the number of messages between replicas.
func (s *scenario) countMessages(duration, interval time.Duration, startRequest func()) int {
	countBefore := s.rangeMessageCount
	for range duration / interval {
		startRequest()
		s.runFor(interval)
	}
	return s.rangeMessageCount - countBefore
}

// The pacing period is nearly 4 ms, so there are up to 54. Each would take four messages without deferral.
func TestBusyLeaseholderExchangesTwoMessagesPerPeriod(t *testing.T) {
	t.Parallel()
	const duration, maxMessageCount = 200 * time.Millisecond, 2*54 + 20
	runScenario(t, newParameters(3), func(s *scenario) {
		// Equally distant followers can change roles, which wakes both for a while.
		s.slowDownNetwork(s.otherFollower, slowNetwork{delay: 15 * time.Millisecond}, lastingFaultDuration)
		s.requirePut(s.holder)
		s.runFor(time.Second)
		servedCount := 0
		count := s.countMessages(duration, time.Millisecond, func() {
			read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}
			s.holder.process.startLeaseholderRead(read, func(requestErr *meta.Error) {
				oracle.Require(requestErr == nil, "a strong read is refused: %v", requestErr)
				servedCount++
			})
		})
		oracle.Require(count <= maxMessageCount && servedCount > 100, "%d strong reads take %d messages, expected at most %d", servedCount, count, maxMessageCount)
		count = s.countMessages(duration, 3*time.Millisecond, func() { s.startPut(s.holder, 0) })
		oracle.Require(count <= maxMessageCount, "writes take %d messages, expected at most %d", count, maxMessageCount)
	})
}

// One of the followers is the nearer. Its updates still arrive, so it stays live.
func TestWritesTakeOneRoundTripWhileEitherFollowerIsLate(t *testing.T) {
	t.Parallel()
	const maxLatency = 100 * time.Millisecond
	for index := range 2 {
		runScenario(t, newParameters(3), func(s *scenario) {
			s.requirePut(s.holder)
			s.runFor(time.Second)
			s.holdOneWay([]*machine{s.follower, s.otherFollower}[index], s.holder, raftChannel, lastingFaultDuration)
			writeCount, promptCount := 0, 0
			s.countMessages(time.Second, 25*time.Millisecond, func() {
				w := s.startPut(s.holder, 0)
				writeCount++
				s.scheduleEvent(maxLatency, func() {
					if w.acknowledgedAt != 0 {
						promptCount++
					}
				})
			})
			s.runFor(maxLatency)
			oracle.Require(promptCount >= writeCount*3/4, "only %d of %d writes are acknowledged within %v", promptCount, writeCount, maxLatency)
		})
	}
}
