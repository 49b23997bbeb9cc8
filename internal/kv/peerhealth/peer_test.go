package peerhealth

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	interval = 200 * time.Millisecond
	timeout  = time.Second
	start    = hlc.Instant(time.Hour)
)

func TestRoundTripFallsAtOnceAndRisesSlowly(t *testing.T) {
	const clockOffset = time.Minute
	var p Peer
	p.SetState(StateLive, start)
	for _, step := range []struct{ sample, expected time.Duration }{{60, 60}, {100, 70}, {40, 40}} {
		oneWay := step.sample / 2
		p.RecordStatus(Status{SentAt: start.Add(clockOffset - oneWay), ClockLead: -clockOffset - oneWay}, start)
		if actual := p.GetRoundTrip(); actual != step.expected {
			t.Errorf("after a sample of %v the round trip is %v, expected %v", step.sample, actual, step.expected)
		}
	}
}

func TestPauseOfThisNodeDoesNotTimeOutAPeer(t *testing.T) {
	const pause = 5 * timeout
	var p, unknown Peer
	p.RecordStatus(Status{}, start)
	now := start.Add(pause)
	p.ExcludePause(pause, now)
	unknown.ExcludePause(pause, now)
	if p.HasTimedOut(now.Add(timeout-1), timeout) || !p.HasTimedOut(now.Add(timeout), timeout) || !unknown.HasTimedOut(now, timeout) {
		t.Errorf("ReceivedAt is %d, and %d without a status; expected %d and 0", p.ReceivedAt, unknown.ReceivedAt, now)
	}
}

func TestOnlyAFailureAndAReturnAreTimed(t *testing.T) {
	var p Peer
	for i, state := range []State{StateFailed, StateServing, StateLive, StateFailed, StateFailed} {
		p.SetState(state, start+hlc.Instant(i))
	}
	if p.LiveSince != start+1 || p.FailedAt != start+3 {
		t.Errorf("LiveSince and FailedAt are those of steps %d and %d, expected 1 and 3", p.LiveSince-start, p.FailedAt-start)
	}
}

func TestOnlyAReturnWithoutARestartHasAProbation(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		var p Peer
		p.SetState(StateServing, start)
		p.SetState(StateFailed, start+1)
		p.SetState(StateServing, start+2)
		p.RecordStatus(Status{IsStarting: hasRestarted}, start+3)
		if p.IsOnProbation(start+4) == hasRestarted || p.IsOnProbation(p.LiveSince.Add(minProbation)) {
			t.Errorf("with IsStarting %t, IsOnProbation is %t at the return", hasRestarted, p.IsOnProbation(start+4))
		}
	}
}
