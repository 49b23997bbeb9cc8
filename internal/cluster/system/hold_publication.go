package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A node collects history by its view while its liveness is valid, so it can miss a new hold for up to a TTL.
// Its margin beyond the retention covers that for a recent timestamp. A hold of an older one is confirmed only once no node can miss it.
// By then a node may have collected it, and snapshots would carry that node's threshold to other replicas. Such a hold is partial.

// holdPublication says that no view from version on, which had applied at appliedAt, permits a collection above timestamp.
type holdPublication struct {
	timestamp hlc.Timestamp
	version   ViewVersion
	appliedAt hlc.Instant
}

// recordLowestHold runs after each change of a hold.
func (l *leader) recordLowestHold() {
	previous := l.lowestHold.timestamp
	if l.lowestHold.timestamp = l.state.getHistoryHold(); l.lowestHold.timestamp < previous {
		l.lowestHold.version, l.lowestHold.appliedAt = l.state.viewVersion, l.Time.ReadMonotonic()
	}
}

func (l *leader) isWithinMinRetention(timestamp hlc.Timestamp) bool {
	return l.timekeeper.IsRunning() && hlc.ReadTime(l.Clock).Sub(timestamp) <= l.config.MinRetention
}

// waitForHoldPublication calls done once every live node has confirmed publication, or needs a later heartbeat, whose answer carries it.
func (l *leader) waitForHoldPublication(publication holdPublication, timestamp hlc.Timestamp, done func(oldest hlc.Timestamp, err error)) {
	mayBeMissed := l.Time.ReadMonotonic().Sub(publication.appliedAt) < l.config.LivenessTTL && slices.ContainsFunc(l.state.nodes, func(node *nodeState) bool {
		return node.liveness.IsLive && l.getSession(node.id).confirmedVersion < publication.version
	})
	if !mayBeMissed {
		done(max(timestamp, l.findHighestThreshold(publication)), nil)
		return
	}
	// The empty update runs this again after a tick, or fails with the leadership.
	l.proposals.enqueueCommand(updateDirectoryCommand{}, func(err error) {
		if err != nil {
			done(0, err)
		} else {
			l.waitForHoldPublication(publication, timestamp, done)
		}
	})
}

// findHighestThreshold bounds the collection thresholds that nodes have set without knowing publication.
// One that has not confirmed it may have collected whatever has left the retention period, until its liveness expired.
func (l *leader) findHighestThreshold(publication holdPublication) hlc.Timestamp {
	var highest, unconfirmedUntil hlc.Timestamp
	for _, node := range l.state.nodes {
		if node.membership != meta.MembershipRemoved && l.getSession(node.id).confirmedVersion < publication.version {
			unconfirmedUntil = max(unconfirmedUntil, node.liveness.Expiration, node.liveness.EndedExpiration)
		}
	}
	for _, session := range l.sessions {
		report := session.collection
		// RetentionStart is the lower of the two after a forward step of the cluster time.
		unconfirmedThreshold := min(report.RetentionStart, unconfirmedUntil.Add(-report.Retention-l.config.LivenessTTL))
		highest = max(highest, report.HighestThreshold, unconfirmedThreshold)
	}
	return highest
}

// setCompleteHold releases a new hold that is partial. It refuses no renewal, since a new leader lacks the reports of stopped nodes.
func (l *leader) setCompleteHold(hold historyHold, done func(error)) {
	isRenewal := slices.ContainsFunc(l.state.holds, func(other historyHold) bool { return other.id == hold.id && other.timestamp <= hold.timestamp })
	l.setHold(hold, func(oldest hlc.Timestamp, err error) {
		if err != nil || isRenewal || oldest == hold.timestamp {
			done(err)
			return
		}
		// If the release fails, the hold expires.
		l.setHold(historyHold{id: hold.id}, func(hlc.Timestamp, error) { done(meta.NewPartialHoldError(hold.timestamp, oldest)) })
	})
}
