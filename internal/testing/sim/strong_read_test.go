package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestSuspendedLeaseholderServesNoStrongRead(t *testing.T) {
	p := newParameters(3)
	p.hasSuspensions = true
	for _, requireRefusal := range []func(s *scenario, ranges []rangeState){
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
				s.suspendHolderUntilFailover()
				requireRefusal(s, ranges)
			})
		}
	}
}

// suspendHolderUntilFailover returns right after the successor's first write, before the followers exclude the old holder.
func (s *scenario) suspendHolderUntilFailover() {
	const step = 50 * time.Millisecond
	before := s.model.GetVersionTimestamp(0)
	for deadline := s.now + availabilityTimeout; s.model.GetVersionTimestamp(0) == before; s.runFor(step) {
		oracle.Require(s.now < deadline, "no write has committed within %v", availabilityTimeout)
		s.suspendMachine(s.holder, step)
		s.setClockOffset(s.holder, s.holder.clock.offset-step)
		if s.isolateMachine(s.holder, allChannels, step); s.getLeaseholder(0) != s.holder {
			s.startPut(s.getLeaseholder(0), 0)
		}
	}
}

// measureStrongRead returns the latency of a strong read of key 0 that succeeds.
func (s *scenario) measureStrongRead(trustsLease bool) time.Duration {
	start, isServed := s.now, false
	read := meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}, TrustsLease: trustsLease}
	s.holder.process.startLeaseholderRead(read, func(refusal *meta.Error) { isServed = refusal == nil })
	s.requireEvent(time.Second, "a strong read", func() bool { return isServed })
	return s.now - start
}

func TestStrongReadTakesOneRoundTripBesideWrites(t *testing.T) {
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
	runScenario(t, newParameters(3), func(s *scenario) {
		s.isolateMachine(s.holder, raftChannel, 100*time.Millisecond)
		s.measureStrongRead(false)
	})
}
