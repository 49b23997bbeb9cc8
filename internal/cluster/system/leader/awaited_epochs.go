package leader

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
)

// An epoch is awaited while another node has taken over one of its leases, and lacks its maximum closed timestamp.
// It is then not extended after a late heartbeat, and ends meta.MaxEpochEndLead sooner (journal/late-leaseholders.md).

// maxAwaitedHeartbeatDelay is the longest delay, in either direction, with which a heartbeat extends an awaited epoch.
const maxAwaitedHeartbeatDelay = 750 * time.Millisecond

func (l *Leader) isEpochAwaited(node *state.Node, now hlc.Instant) bool {
	session := l.getSession(node.ID)
	return node.Liveness.IsLive && session.awaitedEpoch == node.Liveness.Epoch && now < session.awaitedUntil
}

// answerLag is an expiration that a node's heartbeats have not known since missingSince. The last of them arrived at measuredAt.
type answerLag struct {
	expiration               hlc.Timestamp
	missingSince, measuredAt hlc.Instant
}

// measureDelay returns a lower bound of the delay toward the node, whose heartbeat knows the expiration known.
// It starts over after a gap in the heartbeats, because a node that resumes from a pause sends before it reads.
func (a *answerLag) measureDelay(granted, known hlc.Timestamp, now hlc.Instant) time.Duration {
	if known == 0 || known >= a.expiration || now.Sub(a.measuredAt) > maxAwaitedHeartbeatDelay {
		a.expiration, a.missingSince = granted, now
	}
	a.measuredAt = now
	return now.Sub(a.missingSince)
}

// checkHeartbeatDelay runs for every heartbeat, and reports whether it is too late to extend the epoch. It ends the extensions for good
// after late answers or a second late heartbeat in a row. A single one may have been in the send queue of a paused node.
// It compares two copies of the cluster time. Their error can cost an epoch, but no guarantee.
func (l *Leader) checkHeartbeatDelay(node *state.Node, r *protocol.Request, now hlc.Instant) (isLate bool) {
	session, reading := l.getSession(node.ID), l.deps.Clock.GetReading(now)
	answerDelay := session.answerLag.measureDelay(node.Liveness.Expiration, r.Clocks.Expiration, now)
	exceedsLimit := func(delay time.Duration) bool {
		isComparable := reading.IsTrusted() && r.Clocks.Expiration != 0 && r.Clocks.StepID == reading.StepID
		return l.isEpochAwaited(node, now) && isComparable && delay > maxAwaitedHeartbeatDelay
	}
	isLate = exceedsLimit(reading.Time.Sub(r.Clocks.Time))
	// A relay delivers a copy with the same SentAt.
	if exceedsLimit(answerDelay) || isLate && session.lateSentAt != 0 && session.lateSentAt != r.SentAt {
		session.endingEpoch = node.Liveness.Epoch
	}
	if session.lateSentAt = 0; isLate {
		session.lateSentAt = r.SentAt
	}
	return isLate
}

// getEpochEnd returns when the node's epoch ends without a further heartbeat. The commit and the announcement of an early end,
// and the successors' first entries, then overlap with the time until its expiration, before which no write is acknowledged.
func (l *Leader) getEpochEnd(node *state.Node, now hlc.Instant) hlc.Instant {
	end := l.getSession(node.ID).renewedAt.Add(l.config.LivenessTTL)
	if l.isEpochAwaited(node, now) {
		return end.Add(-meta.MaxEpochEndLead)
	}
	return end
}
