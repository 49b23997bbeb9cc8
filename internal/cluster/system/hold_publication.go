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
		oldest := max(timestamp, l.findHighestThreshold(publication))
		for _, node := range l.state.nodes {
			oldest = max(oldest, l.computeUnreportedThreshold(node))
		}
		l.lowerMaxThreshold(func() { done(oldest, nil) })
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

// computeUnreportedThreshold bounds the threshold of a node that has sent no heartbeat since an upgrade, and may have collected
// with the shortest retention. It is zero for any other node.
func (l *leader) computeUnreportedThreshold(node *nodeState) hlc.Timestamp {
	if node.collection.isKnown || node.membership == meta.MembershipRemoved {
		return 0
	}
	return max(node.liveness.Expiration, node.liveness.EndedExpiration).Add(-l.config.MinRetention - l.config.LivenessTTL)
}

// explainPartialHold returns a retryable error if the hold lacks only the report of a node that is not dead.
func (l *leader) explainPartialHold(timestamp, oldest hlc.Timestamp) error {
	index := slices.IndexFunc(l.state.nodes, func(node *nodeState) bool { return !node.isDead && l.computeUnreportedThreshold(node) > timestamp })
	if index >= 0 && l.findHighestThreshold(l.lowestHold) <= timestamp {
		return meta.NewUnreportedThresholdError(timestamp, l.state.nodes[index].id)
	}
	return meta.NewPartialHoldError(timestamp, oldest)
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

// getProvisionalID returns the ID under which a new complete hold is stored until it is confirmed.
func (id HoldID) getProvisionalID() HoldID {
	id[len(id)-1] |= 1
	return id
}

// getPartialID returns the ID under which a hold is stored if its request permitted a partial hold.
func (id HoldID) getPartialID() HoldID {
	id[len(id)-1] |= 2
	return id
}

// clearPartialBit is the inverse of getPartialID.
func (id HoldID) clearPartialBit() HoldID {
	id[len(id)-1] &^= 2
	return id
}

// isHoldRenewal reports whether a confirmed hold of the same ID covers hold.timestamp.
func (l *leader) isHoldRenewal(hold historyHold) bool {
	return slices.ContainsFunc(l.state.holds, func(other historyHold) bool { return other.id == hold.id && other.timestamp <= hold.timestamp })
}

// cancelUnconfirmedHolds keeps earlier requests for request.id from undoing request. A repeated request cancels nothing.
func (l *leader) cancelUnconfirmedHolds(request historyHold) {
	l.unconfirmedHolds = slices.DeleteFunc(l.unconfirmedHolds, func(earlier *historyHold) bool { return earlier.id == request.id && *earlier != request })
}

// setPartialHold stores a new hold under its partial ID, so that a complete hold of the same ID is no renewal.
func (l *leader) setPartialHold(hold historyHold, done func(oldest hlc.Timestamp, err error)) {
	if !l.isHoldRenewal(hold) {
		hold.id = hold.id.getPartialID()
	}
	l.setHold(hold, done)
}

// setCompleteHold refuses a new hold that is partial. It refuses no renewal, since a new leader lacks the reports of stopped nodes.
// A new hold gets its own ID only after the check, so a repeated request is no renewal.
func (l *leader) setCompleteHold(hold historyHold, done func(error)) {
	if l.isHoldRenewal(hold) || hold.ttl == 0 {
		l.setHold(hold, func(_ hlc.Timestamp, err error) { done(err) })
		return
	}
	provisional := historyHold{hold.id.getProvisionalID(), hold.timestamp, hold.ttl}
	l.unconfirmedHolds = append(l.unconfirmedHolds, &hold)
	l.setAndCheckHold(provisional, func(err error) {
		index := slices.Index(l.unconfirmedHolds, &hold)
		if index < 0 {
			done(meta.NewError(meta.CodeConditionFailed, "a later request with the same hold_id has released or replaced the hold of timestamp %s", hold.timestamp))
			return
		}
		l.unconfirmedHolds = slices.Delete(l.unconfirmedHolds, index, index+1)
		if _, isRefused := errors.AsType[*meta.Error](err); isRefused {
			// If the release fails, the hold expires.
			l.setHold(historyHold{id: provisional.id}, func(hlc.Timestamp, error) { done(err) })
		} else if err != nil {
			done(err)
		} else {
			// The second check covers a provisional hold that has expired, or that a concurrent attempt has released.
			l.setAndCheckHold(hold, done)
		}
	})
}

// setAndCheckHold fails if hold is partial, and leaves it in place.
func (l *leader) setAndCheckHold(hold historyHold, done func(error)) {
	l.setHold(hold, func(oldest hlc.Timestamp, err error) {
		if err == nil && oldest != hold.timestamp {
			err = l.explainPartialHold(hold.timestamp, oldest)
		}
		done(err)
	})
}
