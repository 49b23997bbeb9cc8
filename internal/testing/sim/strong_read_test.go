package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestSuspendedLeaseholderServesNoStrongRead(t *testing.T) {
	t.Parallel()
	p := newParameters(5)
	for _, requireRequestError := range []func(s *scenario, ranges []rangeState){
		func(s *scenario, _ []rangeState) { s.requireRefusedStrongRead(s.holder) },
		func(s *scenario, ranges []rangeState) { s.requireStrongResolve(s.holder, ranges, 0) },
	} {
		for _, isIsolated := range []bool{false, true} {
			runScenario(t, p, func(s *scenario) {
				ranges := s.listRanges()[:1]
				// Without isolation, the followers' reports of their terms are the first news of the takeover.
				if s.isolateMachine(s.holder, allChannels&^raftChannel, lastingFaultDuration); isIsolated {
					s.isolateMachine(s.holder, allChannels, lastingFaultDuration)
				}
				s.hidesPauses = true
				s.suspendMachine(s.holder, availabilityTimeout)
				s.setClockOffset(s.holder, -availabilityTimeout)
				s.isolateMachine(s.holder, allChannels, availabilityTimeout)
				s.failOverUnnoticedByAFollower()
				requireRequestError(s, ranges)
			})
		}
	}
}

// failOverUnnoticedByAFollower keeps the end of the holder's epoch from one follower, which would otherwise exclude the holder and not answer it.
func (s *scenario) failOverUnnoticedByAFollower() {
	s.requireTakeover()
	uninformed := s.follower
	if s.getLeaseholder(0) == uninformed {
		uninformed = s.otherFollower
	}
	s.isolateMachine(uninformed, systemChannels, lastingFaultDuration)
	s.runFor(2 * s.parameters.node.System.LivenessTTL)
	s.requirePut(s.getLeaseholder(0))
}

// measureStrongRead returns the latency of a strong read of key 0 that succeeds.
func (s *scenario) measureStrongRead(trustsLease bool) time.Duration {
	start, isServed := s.now, false
	read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}, TrustsLease: trustsLease}
	s.holder.process.startLeaseholderRead(read, func(requestErr *meta.Error) { isServed = requestErr == nil })
	s.requireEvent(time.Second, "a strong read", func() bool { return isServed })
	return s.now - start
}

// Without an earlier transaction, the read would also move up to the last write when it awaits transactions.
func TestStrongReadAfterATransferSeesTheWriteOfAFasterClock(t *testing.T) {
	t.Parallel()
	runScenario(t, newTransactionParameters(3), func(s *scenario) {
		s.requireCommit(s.newPutTransactor(firstKey, secondKey), time.Second)
		s.requirePreparedCount(time.Second, 0)
		s.skewClusterTime(s.holder, 400*time.Millisecond, lastingFaultDuration)
		s.requirePut(s.holder)
		s.requireLease(firstKey, s.follower)
		s.holder = s.follower
		s.measureStrongRead(false)
	})
}

func TestStrongReadTakesOneRoundTripBesideWrites(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		oneWay := s.parameters.regionLatency
		latency := s.measureStrongRead(true)
		oracle.Require(latency < oneWay/10, "a read that trusts the lease takes %v", latency)
		s.startPut(s.holder, 1)
		latency = s.measureStrongRead(false)
		oracle.Require(latency > oneWay/2 && latency < 3*oneWay, "a confirmed read takes %v, expected one round trip of about %v", latency, 2*oneWay)
	})
}

func TestStrongReadSurvivesALostRound(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, raftChannel, 100*time.Millisecond)
		s.measureStrongRead(false)
	})
}

func TestStrongReadAsksOneFollower(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.requirePut(s.holder)
		s.runFor(time.Second)
		messageCount := s.countMessages(time.Second, time.Second, func() { s.measureStrongRead(false) })
		oracle.Require(messageCount == 2, "a strong read takes %d messages, expected 2", messageCount)
	})
}

// One of the followers is the nearer. Its updates still arrive, so it stays live.
func TestStrongReadAsksTheOtherFollowerIfOneIsLate(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		runScenario(t, newParameters(3), func(s *scenario) {
			s.requirePut(s.holder)
			s.runFor(time.Second)
			s.holdOneWay([]*machine{s.follower, s.otherFollower}[index], s.holder, raftChannel, lastingFaultDuration)
			const readCount = 5
			slowCount, roundTrip := 0, 2*s.parameters.regionLatency
			for range readCount {
				latency := s.measureStrongRead(false)
				if oracle.Require(latency < 4*roundTrip, "a strong read takes %v at a round trip of %v", latency, roundTrip); latency > roundTrip*3/2 {
					slowCount++
				}
			}
			oracle.Require(slowCount <= 1, "%d of %d strong reads waited for the late follower, expected at most 1", slowCount, readCount)
		})
	}
}
