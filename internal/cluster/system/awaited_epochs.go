package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// An epoch is awaited while another node has taken over one of its leases, and lacks its maximum closed timestamp.
// It is then not extended after a late heartbeat, and ends meta.MaxEpochEndLead sooner (journal/late-leaseholders.md).

// maxAwaitedHeartbeatDelay is the longest delay, in either direction, with which a heartbeat extends an awaited epoch.
const maxAwaitedHeartbeatDelay = 750 * time.Millisecond

// ReportAwaitedEpoch implements store.Cluster. A report that does not repeat a recent one starts a heartbeat.
func (a *Agent) ReportAwaitedEpoch(nodeID meta.NodeID, epoch meta.Epoch) {
	if record, _ := a.GetNode(nodeID); !record.IsLive || epoch != record.Epoch {
		return
	}
	now := a.dependencies.Time.ReadMonotonic()
	if now >= a.awaitsEpochUntil {
		a.nextHeartbeat = now
	}
	a.awaitsEpochUntil = now.Add(a.config.getAwaitedPeriod())
	a.addEpochEndRequest(epochEndRequest{nodeID: nodeID, epoch: epoch})
}

// getAwaitedPeriod returns how long one report makes an epoch awaited. It covers the loss of the next one.
func (c *Config) getAwaitedPeriod() time.Duration { return 3 * c.HeartbeatInterval }

func (l *leader) isEpochAwaited(node *nodeState, now hlc.Instant) bool {
	session := l.getSession(node.id)
	return node.liveness.IsLive && session.awaitedEpoch == node.liveness.Epoch && now < session.awaitedUntil
}

// answerLag is an expiration that a node's heartbeats have not known since missingSince.
type answerLag struct {
	expiration   hlc.Timestamp
	missingSince hlc.Instant
}

// measureDelay returns a lower bound of the delay toward the node, whose heartbeat knows the expiration known.
func (a *answerLag) measureDelay(granted, known hlc.Timestamp, now hlc.Instant) time.Duration {
	if known == 0 || known >= a.expiration {
		*a = answerLag{expiration: granted, missingSince: now}
	}
	return now.Sub(a.missingSince)
}

// isHeartbeatTooLate runs for every heartbeat. It compares two copies of the cluster time. Their error can cost an epoch, but no guarantee.
func (l *leader) isHeartbeatTooLate(node *nodeState, r *request, now hlc.Instant) bool {
	reading := l.Clock.GetReading(now)
	isComparable := reading.IsTrusted() && r.clocks.Expiration != 0 && r.clocks.StepID == reading.StepID
	delay := max(reading.Time.Sub(r.clocks.Time), l.getSession(node.id).answerLag.measureDelay(node.liveness.Expiration, r.clocks.Expiration, now))
	return l.isEpochAwaited(node, now) && isComparable && delay > maxAwaitedHeartbeatDelay
}

// getEpochEnd returns when the node's epoch ends without a further heartbeat. The commit and the announcement of an early end,
// and the successors' first entries, then overlap with the time until its expiration, before which no write is acknowledged.
func (l *leader) getEpochEnd(node *nodeState, now hlc.Instant) hlc.Instant {
	end := l.getSession(node.id).renewedAt.Add(l.config.LivenessTTL)
	if l.isEpochAwaited(node, now) && l.config.Versions.IsActive(clusterversion.EarlyEpochEnd) {
		return end.Add(-meta.MaxEpochEndLead)
	}
	return end
}
