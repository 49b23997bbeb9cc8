package system

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A node collects history by its view while its liveness is valid, so it can miss a new hold for up to a TTL.
// Its margin beyond the retention covers that for a recent timestamp. A hold of an older one is confirmed only once no node can miss it.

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
func (l *leader) waitForHoldPublication(publication holdPublication, done func(error)) {
	mayBeMissed := l.Time.ReadMonotonic().Sub(publication.appliedAt) < l.config.LivenessTTL && slices.ContainsFunc(l.state.nodes, func(node *nodeState) bool {
		return node.liveness.IsLive && l.getSession(node.id).confirmedVersion < publication.version
	})
	if !mayBeMissed {
		done(nil)
		return
	}
	// The empty update runs this again after a tick, or fails with the leadership.
	l.proposals.enqueueCommand(updateDirectoryCommand{}, func(err error) {
		if err != nil {
			done(err)
		} else {
			l.waitForHoldPublication(publication, done)
		}
	})
}
