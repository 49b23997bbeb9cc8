package system

import (
	"errors"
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

// createHoldPublication describes the lowest hold of the applied state.
func (l *leader) createHoldPublication() holdPublication {
	return holdPublication{timestamp: l.state.getHistoryHold(), version: l.state.viewVersion, appliedAt: l.Time.ReadMonotonic()}
}

// recordLowestHold runs after each change of a hold.
func (l *leader) recordLowestHold() {
	previous := l.lowestHold.timestamp
	if l.lowestHold.timestamp = l.state.getHistoryHold(); l.lowestHold.timestamp < previous {
		l.lowestHold = l.createHoldPublication()
	}
}

func (l *leader) isWithinMinRetention(timestamp hlc.Timestamp) bool {
	return timestamp >= l.state.collection.maxThreshold && l.timekeeper.IsRunning() && hlc.ReadTime(l.Clock).Sub(timestamp) <= l.config.MinRetention
}

// isHoldPublished reports whether every live node has confirmed publication, or needs a later heartbeat, whose answer carries it.
func (l *leader) isHoldPublished(publication holdPublication) bool {
	return l.Time.ReadMonotonic().Sub(publication.appliedAt) >= l.config.LivenessTTL || !slices.ContainsFunc(l.state.nodes, func(node *nodeState) bool {
		return node.liveness.IsLive && l.getSession(node.id).confirmedVersion < publication.version
	})
}

// waitForHoldPublication calls done once isHoldPublished holds.
func (l *leader) waitForHoldPublication(publication holdPublication, timestamp hlc.Timestamp, done func(oldest hlc.Timestamp, err error)) {
	if l.isHoldPublished(publication) {
		oldest, err := max(timestamp, l.findHighestThreshold(publication)), error(nil)
		if oldest == timestamp {
			oldest, err = l.checkUnreportedNodes(timestamp)
		}
		l.lowerMaxThreshold(func() { done(oldest, err) })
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
// One that has not confirmed it may have collected up to its committed bound.
func (l *leader) findHighestThreshold(publication holdPublication) hlc.Timestamp {
	var highest hlc.Timestamp
	for _, node := range l.state.nodes {
		session := l.getSession(node.id)
		highest = max(highest, session.collection.HighestThreshold)
		if session.confirmedVersion < publication.version && node.membership != meta.MembershipRemoved {
			highest = max(highest, min(l.state.collection.maxThreshold, node.collection.maxThreshold))
		}
	}
	return highest
}

// checkUnreportedNodes covers the nodes that have sent no heartbeat since an upgrade, and may have collected timestamp with the shortest retention.
// It fails unless they are dead, because a heartbeat will report their thresholds.
func (l *leader) checkUnreportedNodes(timestamp hlc.Timestamp) (oldest hlc.Timestamp, err error) {
	oldest = timestamp
	for _, node := range l.state.nodes {
		limit := max(node.liveness.Expiration, node.liveness.EndedExpiration).Add(-l.config.MinRetention - l.config.LivenessTTL)
		if node.collection.isKnown || node.membership == meta.MembershipRemoved || limit <= timestamp {
			continue
		}
		if oldest = max(oldest, limit); !node.isDead {
			return 0, meta.NewError(meta.CodeUnavailable, "timestamp %s cannot be held yet, because node %d has not reported its collection threshold since the upgrade", timestamp, node.id)
		}
	}
	return oldest, nil
}

// lowerMaxThreshold commits what the nodes' reports prove of the lowest hold, for a later leader that lacks one of them. It then calls done.
func (l *leader) lowerMaxThreshold(done func()) {
	threshold := max(l.findHighestThreshold(l.lowestHold), l.lowestHold.timestamp)
	if threshold >= l.state.collection.maxThreshold {
		done()
		return
	}
	l.proposals.enqueueUrgently(lowerMaxThresholdCommand{threshold, l.state.viewVersion}, func(error) { done() })
}

// setCompleteHold releases a new hold that is partial. It refuses no renewal, since a new leader lacks the reports of stopped nodes.
func (l *leader) setCompleteHold(hold historyHold, done func(error)) {
	isRenewal := slices.ContainsFunc(l.state.holds, func(other historyHold) bool { return other.id == hold.id && other.timestamp <= hold.timestamp })
	l.setHold(hold, func(oldest hlc.Timestamp, err error) {
		if err == nil && !isRenewal && oldest != hold.timestamp {
			err = meta.NewPartialHoldError(hold.timestamp, oldest)
		} else if isRenewal || !errors.Is(err, &meta.Error{Code: meta.CodeUnavailable}) {
			done(err)
			return
		}
		// If the release fails, the hold expires.
		l.setHold(historyHold{id: hold.id}, func(hlc.Timestamp, error) { done(err) })
	})
}
