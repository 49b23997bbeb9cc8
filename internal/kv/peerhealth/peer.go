// Package peerhealth judges a peer by the Status that it sends once per interval: whether it is live, how far away
// it is, and whether it should get leases. It does no I/O, and takes the time as an argument.
package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// FailureGracePeriod is how long a failure may turn out to be a pause. It matches the time after which an epoch ends.
	FailureGracePeriod = 3 * time.Second
	// A node that has returned gets no lease for minWarmUpDuration, in which reads fill its caches, nor while it is
	// catching up. After maxWarmUpDuration it is merely busy, which must not suspend lease preferences for good.
	minWarmUpDuration = 8 * time.Second
	maxWarmUpDuration = 2 * time.Minute
	// A node has caught up after catchUpQuietPeriod without a snapshot, and without a status that is maxStatusDelay late.
	catchUpQuietPeriod = 3 * time.Second
	maxStatusDelay     = 100 * time.Millisecond
	// roundTripRiseDivisor is the inverse of the weight of a sample above Peer.roundTrip.
	roundTripRiseDivisor = 4
)

// State is a node's verdict on a peer. Each state includes the abilities of the one before it.
type State uint8

// The states.
const (
	StateFailed State = iota
	// StateLive means that updates flow both ways, and the peer takes part in Raft.
	StateLive
	// StateServing means that the peer also closes timestamps, in an epoch that is not known to have ended.
	StateServing
)

// Peer is what a node knows about the health of another. The zero value is a peer that has sent nothing.
type Peer struct {
	state State
	// Status is the last one, which arrived at ReceivedAt.
	Status     Status
	ReceivedAt hlc.Instant
	// LiveSince and FailedAt are when the peer last left and entered StateFailed, or zero.
	LiveSince, FailedAt hlc.Instant
	// caughtUpAt is catchUpQuietPeriod after the last ExtendCatchUp.
	caughtUpAt hlc.Instant
	clockLead  time.Duration
	roundTrip  time.Duration
}

// RecordStatus takes a status of a peer that sends one per interval.
func (p *Peer) RecordStatus(status Status, now hlc.Instant, interval time.Duration) {
	// Both times are on the peer's clock, so this notices a shortage of CPU or disk time, and no network delay.
	if status.SentAt.Sub(p.Status.SentAt) > interval+maxStatusDelay {
		p.ExtendCatchUp(now)
	}
	p.ReceivedAt, p.Status, p.clockLead = now, status, status.SentAt.Sub(now)
	// The clock offsets of the two one-way measurements cancel.
	sample := -(p.clockLead + status.ClockLead)
	if p.IsLive() && p.roundTrip > 0 {
		sample = min(sample, p.roundTrip+(sample-p.roundTrip)/roundTripRiseDivisor)
	}
	p.roundTrip = sample
}

// ExcludePause postpones the peer's timeout by a time in which this node itself did not run.
func (p *Peer) ExcludePause(pause time.Duration, now hlc.Instant) {
	if p.ReceivedAt != 0 {
		p.ReceivedAt = min(p.ReceivedAt.Add(pause), now)
	}
}

// HasTimedOut reports whether no status has arrived within timeout.
func (p *Peer) HasTimedOut(now hlc.Instant, timeout time.Duration) bool {
	return p.ReceivedAt == 0 || now.Sub(p.ReceivedAt) >= timeout
}

// GetSuspicionTime returns when the peer's next status is too late for it to be given a lease. That is well before
// timeout, because a wrong suspicion costs only a repeated transfer.
func (p *Peer) GetSuspicionTime(timeout time.Duration) hlc.Instant {
	if !p.IsLive() {
		return 0
	}
	return p.ReceivedAt.Add(timeout / 2)
}

// SetState returns the previous state.
func (p *Peer) SetState(state State, now hlc.Instant) (previous State) {
	switch previous, p.state = p.state, state; {
	case previous == state:
	case previous == StateFailed:
		p.LiveSince = now
	case state == StateFailed:
		p.FailedAt = now
	}
	return previous
}

// IsLive reports whether the state is at least StateLive.
func (p *Peer) IsLive() bool { return p.state >= StateLive }

// IsServing reports whether the state is StateServing.
func (p *Peer) IsServing() bool { return p.state == StateServing }

// IsAcceptingLeases reports whether the peer can and will take leases.
func (p *Peer) IsAcceptingLeases() bool { return p.IsServing() && p.Status.AcceptsLeases }

// HasFailedRecently reports whether the peer has failed within FailureGracePeriod, even if it has returned since.
func (p *Peer) HasFailedRecently(now hlc.Instant) bool {
	return p.FailedAt != 0 && now.Sub(p.FailedAt) < FailureGracePeriod
}

// ExtendCatchUp records a sign that the peer is behind, such as a snapshot for one of its voters.
func (p *Peer) ExtendCatchUp(now hlc.Instant) { p.caughtUpAt = now.Add(catchUpQuietPeriod) }

// IsWarmingUp reports whether a live peer should get only the leases that cannot stay where they are.
func (p *Peer) IsWarmingUp(now hlc.Instant) bool {
	liveDuration := now.Sub(p.LiveSince)
	return liveDuration < minWarmUpDuration || now < p.caughtUpAt && liveDuration < maxWarmUpDuration
}

// GetClockLead returns the peer's monotonic clock at the sending of its last status, minus this node's at the receipt.
func (p *Peer) GetClockLead() time.Duration { return p.clockLead }

// GetRoundTrip returns an estimate that falls at once and rises slowly, so that it excludes most queueing.
func (p *Peer) GetRoundTrip() time.Duration { return p.roundTrip }
