package system

import (
	"slices"
	"time"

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
	// expiration is the highest of any node at appliedAt. The answer that acknowledges a higher one carries such a view.
	expiration hlc.Timestamp
}

// createHoldPublication describes the lowest hold of the applied state.
func (l *leader) createHoldPublication() holdPublication {
	publication := holdPublication{timestamp: l.state.getHistoryHold(), version: l.state.viewVersion, appliedAt: l.Time.ReadMonotonic()}
	for _, node := range l.state.nodes {
		publication.expiration = max(publication.expiration, node.liveness.Expiration, node.liveness.EndedExpiration)
	}
	return publication
}

// recordLowestHold runs after each change of a hold.
func (l *leader) recordLowestHold() {
	previous := l.lowestHold.timestamp
	if l.lowestHold.timestamp = l.state.getHistoryHold(); l.lowestHold.timestamp < previous {
		l.lowestHold = l.createHoldPublication()
	}
	l.collection.maxThreshold = max(l.collection.maxThreshold, l.lowestHold.timestamp)
}

func (l *leader) isWithinMinRetention(timestamp hlc.Timestamp) bool {
	return l.timekeeper.IsRunning() && hlc.ReadTime(l.Clock).Sub(timestamp) <= l.config.MinRetention
}

// isHoldPublished reports whether every live node has confirmed publication, or needs a later heartbeat, whose answer carries it.
func (l *leader) isHoldPublished(publication holdPublication) bool {
	return l.Time.ReadMonotonic().Sub(publication.appliedAt) >= l.config.LivenessTTL || !slices.ContainsFunc(l.state.nodes, func(node *nodeState) bool {
		return node.liveness.IsLive && l.getSession(node.id).confirmedVersion < publication.version
	})
}

// waitForHoldPublication calls done once isHoldPublished holds and a node has reported its retention.
func (l *leader) waitForHoldPublication(publication holdPublication, timestamp hlc.Timestamp, done func(oldest hlc.Timestamp, err error)) {
	if l.isHoldPublished(publication) && l.collection.shortestRetention != 0 {
		l.updateCollectionSummary()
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
	var highest, retentionStart, unconfirmedUntil hlc.Timestamp
	for _, node := range l.state.nodes {
		session := l.getSession(node.id)
		highest = max(highest, session.collection.HighestThreshold)
		if session.confirmedVersion >= publication.version {
			retentionStart = max(retentionStart, session.collection.retentionStart)
		} else if node.membership != meta.MembershipRemoved {
			unconfirmedUntil = max(unconfirmedUntil, node.liveness.Expiration, node.liveness.EndedExpiration)
		}
	}
	unconfirmedThreshold := min(unconfirmedUntil, publication.expiration).Add(-l.collection.shortestRetention - l.config.LivenessTTL)
	// A difference of timestamps overstates an age only across a forward step, which raises the time-of-day floor.
	// Otherwise it is the safer measure, because retentionStart omits any suspension of the nodes that report it.
	if retentionStart != 0 && unconfirmedThreshold < l.Clock.GetSharedTimeOfDayFloor() {
		unconfirmedThreshold = min(unconfirmedThreshold, retentionStart)
	}
	return max(highest, min(unconfirmedThreshold, l.collection.maxThreshold))
}

// updateCollectionSummary combines the nodes' reports with the summaries that they return, which may be those of a former leader.
func (l *leader) updateCollectionSummary() {
	summary := &l.collection
	summary.version, summary.shortestRetention = l.state.viewVersion, 0
	var inheritedRetention time.Duration
	lacksReport := false
	for _, node := range l.state.nodes {
		if node.membership == meta.MembershipRemoved {
			continue
		}
		status := l.getSession(node.id).collection
		lacksReport = lacksReport || status.Retention == 0
		summary.shortestRetention = chooseShorterRetention(summary.shortestRetention, status.Retention)
		inheritedRetention = chooseShorterRetention(inheritedRetention, status.summary.shortestRetention)
		// No view after such a summary has had a hold above the present one.
		if status.summary.version != 0 && status.summary.version >= l.state.holdLoweredVersion {
			summary.maxThreshold = min(summary.maxThreshold, status.summary.maxThreshold)
		}
	}
	if lacksReport {
		summary.shortestRetention = chooseShorterRetention(summary.shortestRetention, inheritedRetention)
	}
	summary.maxThreshold = max(summary.maxThreshold, l.lowestHold.timestamp)
	if l.isHoldPublished(l.lowestHold) {
		summary.maxThreshold = max(l.findHighestThreshold(l.lowestHold), l.lowestHold.timestamp)
	}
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
