// Package peerhealth judges nodes by the Status that they exchange once per interval: whether a peer is live and how
// far away it is, and whether this node is degraded. It does no I/O, and takes the time as an argument.
package peerhealth

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// FailureGracePeriod is how long a failure may turn out to be a pause. It matches the time after which an epoch ends.
const FailureGracePeriod = 3 * time.Second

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
	Region meta.Region
	state  State
	// Status is the last one, which arrived at ReceivedAt.
	Status     Status
	ReceivedAt hlc.Instant
	// LiveSince and FailedAt are when the peer last left and entered StateFailed, or zero.
	LiveSince, FailedAt hlc.Instant
	// startingAt is when the last status with IsStarting arrived.
	startingAt hlc.Instant
	clockLead  time.Duration
	roundTrips roundTrips
	// consistentAt is the SentAt of the last status whose round trip was not negative, or zero.
	consistentAt hlc.Instant
	// linkDelays holds getLinkDelay, and raftDelays Status.RaftDelay.
	linkDelays, raftDelays delayHistory
	// isReportingDelay means that the last interval had a recent Status with a RaftDelay.
	isReportingDelay bool
	RaftStream       RaftStream
}

// RecordStatus takes a status of the peer.
func (p *Peer) RecordStatus(status Status, now hlc.Instant) {
	p.RaftStream.recordStatus(&p.Status, &status)
	p.ReceivedAt, p.Status, p.clockLead = now, status, status.SentAt.Sub(now)
	if status.IsStarting {
		p.startingAt = now
	}
	// The clock offsets of the two one-way measurements cancel.
	p.roundTrips.addSample(-(p.clockLead + status.ClockLead), status.Baseline, p.IsLive())
}

// ExcludePause postpones the peer's timeout by a time in which this node itself did not run.
func (p *Peer) ExcludePause(pause time.Duration, now hlc.Instant) {
	if p.ReceivedAt != 0 {
		p.ReceivedAt = min(p.ReceivedAt.Add(pause), now)
	}
}

// HasTimedOut reports whether no status has arrived within timeout, or within the peer's own if that is longer.
func (p *Peer) HasTimedOut(now hlc.Instant, timeout time.Duration) bool {
	return p.ReceivedAt == 0 || now.Sub(p.ReceivedAt) >= max(timeout, p.Status.Timeout)
}

// GetSuspicionTime returns when the peer's next status is too late for it to be given a lease. That is well before
// timeout, because a wrong suspicion costs only a repeated transfer.
func (p *Peer) GetSuspicionTime(timeout time.Duration) hlc.Instant {
	if !p.IsLive() {
		return 0
	}
	return p.ReceivedAt.Add(max(timeout, p.Status.Timeout) / 2)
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

// HasDegradedNetwork reports whether the peer is degraded, and its own measurement or its Raft messages to this node show a delay.
func (p *Peer) HasDegradedNetwork() bool {
	return p.Status.IsDegraded && (p.Status.Service[CauseNetwork] >= causes[CauseNetwork].threshold || p.RaftStream.GetDelay() > 0)
}

// IsUnresponsive reports whether the answer to a request may take seconds, or never arrive.
func (p *Peer) IsUnresponsive() bool { return !p.IsLive() || p.HasDegradedNetwork() }

// HasFailedRecently reports whether the peer has failed within FailureGracePeriod, even if it has returned since.
func (p *Peer) HasFailedRecently(now hlc.Instant) bool {
	return p.FailedAt != 0 && now.Sub(p.FailedAt) < FailureGracePeriod
}

// IsOnProbation reports whether the peer has just returned from a pause or a partition, which may recur.
// One that has restarted says itself when it is ready.
func (p *Peer) IsOnProbation(now hlc.Instant) bool {
	return p.FailedAt != 0 && p.startingAt < p.LiveSince && now.Sub(p.LiveSince) < minProbation
}

// GetClockLead returns the peer's monotonic clock at the sending of its last status, minus this node's at the receipt.
func (p *Peer) GetClockLead() time.Duration { return p.clockLead }
