// Package election decides when a range's follower campaigns. It sends nothing, and reads no clock.
//
// Ranges have no election timer: a follower is idle as long as a live peer announces its range.
// Only once none does, the follower asks its Search what to do.
package election

import (
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// candidateStagger separates the campaigns of a range's replicas by about one election.
	candidateStagger = 450 * time.Millisecond
	// holderPriorityPeriod delays the campaigns of other replicas for an eligible leaseholder, which after a restart
	// has thousands of elections to run.
	holderPriorityPeriod = 5 * time.Second
	// holderPriorityPerReplica extends it. Campaigns against a holder that is
	// still busy with its own add to its load, until no range is served (journal/node-startup.md).
	holderPriorityPerReplica = directCampaignDuration / 2
	// queueDelayPerReplica covers the time that a campaign waits behind those of the node's other replicas, if all begin together.
	queueDelayPerReplica = 8 * time.Microsecond
	// MaxBackoff bounds the pause between the attempts of a range that stays unserved.
	MaxBackoff = 4 * time.Second
	// attemptsPerLookUp spaces the questions to the directory, which may know that the replica was removed.
	attemptsPerLookUp = 3
)

// Node is the state of the follower's node.
type Node struct {
	// StartedAt is when the node got its first epoch.
	Now, StartedAt             hlc.Instant
	PeerTimeout, CloseInterval time.Duration
	ReplicaCount               int
	CanLead                    bool
	// QueueDelay is how long a message waits for the node's thread.
	QueueDelay time.Duration
}

// Range is what the follower knows about its range.
type Range struct {
	// Rank is the number of eligible voters that should campaign before the follower.
	Rank int
	// IsCandidate means that the follower could win.
	IsCandidate        bool
	HasWaitingRequests bool
	// CanCampaignDirectly means that a campaign needs no Raft node.
	CanCampaignDirectly bool
	// IsHandoverStalled means that the last leader has stopped serving, so its messages postpone no campaign.
	IsHandoverStalled bool
	Holder            HolderState
	// HolderFailedAt accompanies HolderFailed, and HolderLiveSince HolderRestarted.
	HolderFailedAt, HolderLiveSince hlc.Instant
}

// HolderState describes the node of the range's last lease.
type HolderState uint8

// The states of a holder.
const (
	HolderUnknown HolderState = iota
	HolderSelf
	// HolderFailed was live since this node started.
	HolderFailed
	// HolderRestarted accepts leases in a later epoch.
	HolderRestarted
)

// Action is what a follower does next.
type Action uint8

// The actions. RecordAttempt follows Campaign and Probe.
const (
	// Wait lasts until the instant that Decide returns.
	Wait Action = iota
	// WaitToLead also ends when the node can lead again.
	WaitToLead
	// WaitForCapacity also ends when Pace.GetCampaignCapacity is positive.
	WaitForCapacity
	Campaign
	// Probe asks the other replicas, which may know a leader, or that this one was removed.
	Probe
)

// Search is a follower's state while it looks for a leader.
type Search struct {
	// Leader is the last replica that sent a message as leader, and LeaderContactAt is when it arrived.
	Leader          meta.Replica
	LeaderContactAt hlc.Instant
	// unservedSince is when the range was found unserved, or zero.
	unservedSince hlc.Instant
	// retryAt is the earliest time of the next campaign or probe.
	retryAt      hlc.Instant
	attemptCount int32
	skipsDelay   bool
	// hasYielded means that the last campaign is not to be continued.
	hasYielded bool
	// isProbing means that the last attempt was a probe.
	isProbing bool
	// hasLookedUp is true once TakeEarlyLookUp has returned true.
	hasLookedUp bool
}

// IsActive reports whether the range was unserved at the last decision.
func (s *Search) IsActive() bool { return s.unservedSince != 0 }

// IsCampaigning reports whether a campaign of this search has started, or is due after SkipDelay.
func (s *Search) IsCampaigning() bool { return s.attemptCount > 0 && !s.isProbing || s.skipsDelay }

// HasRetried reports whether the first attempt has found no leader.
func (s *Search) HasRetried() bool { return s.attemptCount > 1 }

// Reset ends the search.
func (s *Search) Reset() { *s = Search{Leader: s.Leader, LeaderContactAt: s.LeaderContactAt} }

// RecordLeader ends the search after a message of leader.
func (s *Search) RecordLeader(leader meta.Replica, now hlc.Instant) {
	*s = Search{Leader: leader, LeaderContactAt: now}
}

// Postpone gives another replica's election or leadership time to take effect.
func (s *Search) Postpone(now hlc.Instant) { s.RecordLeader(s.Leader, now) }

// SkipDelay follows evidence that a candidate or the leaseholder has a shorter log, and so cannot win.
func (s *Search) SkipDelay() { s.skipsDelay = true }

// Yield follows a pre-vote for a replica that has precedence. If both went on, they would split the vote.
func (s *Search) Yield() { s.hasYielded = s.attemptCount > 0 }

// HasYielded reports whether the follower ignores the pre-votes that its last campaign wins.
func (s *Search) HasYielded() bool { return s.hasYielded }

// Decide is called while no node serves the range. A follower campaigns after the delay of its rank.
func (s *Search) Decide(node Node, r Range, pace *Pace) (action Action, wakeAt hlc.Instant) {
	now := node.Now
	if r.IsCandidate && s.isProbing {
		// The backoff of the probes must not delay the first campaign that can succeed.
		s.unservedSince, s.retryAt, s.attemptCount, s.isProbing = 0, 0, 0, false
	}
	if s.unservedSince == 0 {
		s.unservedSince = now
	}
	var queueDelay time.Duration
	if !r.HasWaitingRequests {
		queueDelay = time.Duration(node.ReplicaCount) * queueDelayPerReplica
	}
	dueAt := max(s.unservedSince, s.LeaderContactAt.Add(node.PeerTimeout))
	if r.IsHandoverStalled {
		dueAt = s.unservedSince
	}
	if !s.skipsDelay {
		dueAt = getHolderPriorityEnd(node, r, dueAt).Add(time.Duration(r.Rank) * (candidateStagger + queueDelay))
	}
	if s.attemptCount > 0 {
		// The answers to the pre-vote and to the vote each wait in the queue, and a new campaign would discard the votes.
		dueAt = max(dueAt, s.retryAt.Add(2*node.QueueDelay))
	}
	switch burstEnd := pace.GetBurstEnd(r.HasWaitingRequests); {
	case (s.attemptCount > 0 || r.Rank > 0 && !s.skipsDelay && now >= dueAt) && now < burstEnd:
		return Wait, max(burstEnd, now.Add(queueDelay/4))
	case now < dueAt:
		return Wait, min(dueAt, now.Add(node.PeerTimeout+queueDelay))
	case !node.CanLead:
		// A node that has lost the system group must not flood it, or its peers, with a request per range.
		return WaitToLead, now.Add(MaxBackoff)
	case !r.IsCandidate && s.attemptCount == 0 && now.Sub(s.unservedSince) < node.PeerTimeout:
		return Wait, now.Add(node.CloseInterval)
	}
	duration := campaignDuration
	if r.IsCandidate && r.CanCampaignDirectly {
		if pace.GetCampaignCapacity() == 0 && !r.HasWaitingRequests {
			return WaitForCapacity, now.Add(MaxBackoff + queueDelay)
		}
		duration = directCampaignDuration
		pace.openCampaignCount++
	} else if delay, isGranted := pace.RequestMove(r.HasWaitingRequests); !isGranted {
		return Wait, now.Add(delay)
	}
	if s.isProbing = !r.IsCandidate; s.isProbing {
		return Probe, 0
	}
	if s.attemptCount == 0 {
		pace.addWork(now, duration)
	}
	return Campaign, 0
}

// RecordAttempt returns when to decide again, and whether to ask the directory about the range.
func (s *Search) RecordAttempt(now hlc.Instant, random *rand.Rand) (wakeAt hlc.Instant, needsLookUp bool) {
	s.attemptCount++
	s.hasYielded = false
	backoff := min(time.Duration(s.attemptCount)*2*candidateStagger, MaxBackoff)
	s.retryAt, s.skipsDelay = now.Add(backoff+time.Duration(random.Int64N(int64(backoff/2)))), false
	return s.retryAt, s.attemptCount%attemptsPerLookUp == 0
}

// TakeEarlyLookUp returns true once, if a node that has just started has left the election to the leaseholder for node.PeerTimeout.
func (s *Search) TakeEarlyLookUp(node Node) bool {
	isDue := !s.hasLookedUp && s.attemptCount == 0 && node.Now.Sub(s.unservedSince) >= node.PeerTimeout && node.Now.Sub(node.StartedAt) < holderPriorityPeriod
	s.hasLookedUp = s.hasLookedUp || isDue
	return isDue
}

// getHolderPriorityEnd returns until when the follower leaves an election that is due at dueAt to the leaseholder.
func getHolderPriorityEnd(node Node, r Range, dueAt hlc.Instant) hlc.Instant {
	extension := time.Duration(node.ReplicaCount) * holderPriorityPerReplica
	switch r.Holder {
	case HolderSelf:
		return dueAt
	case HolderFailed:
		// The range may have been unserved for a while. Counted from then, every rank would be due at once, and split the vote.
		return max(dueAt, r.HolderFailedAt)
	case HolderRestarted:
		return max(dueAt.Add(holderPriorityPeriod), r.HolderLiveSince).Add(extension)
	default:
		// A node that has just started cannot tell a failed holder from one that is starting too, unless it has seen it fail.
		return max(dueAt, node.StartedAt.Add(holderPriorityPeriod+extension))
	}
}

// GetPriority orders a range's nodes as leaders: the holder first, then in an order that differs between ranges.
func GetPriority(rangeID meta.RangeID, holder, nodeID meta.NodeID) uint32 {
	if nodeID == holder {
		return 1 << 31
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	mixed := (uint64(rangeID)<<20 ^ uint64(nodeID)) * goldenRatio
	return uint32((mixed ^ mixed>>32) * goldenRatio >> 33)
}
