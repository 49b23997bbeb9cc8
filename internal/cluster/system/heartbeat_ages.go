package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// heartbeatAges lets every member, and so a later leader, know for how long each node has sent no heartbeat.
type heartbeatAges struct {
	nodes      []lastHeartbeat // nodes[i] belongs to node i+1
	nextUpdate hlc.Instant
}

// lastHeartbeat says that the heartbeat with counter was a node's last one from firstObservedAt on, and that its epoch has ended since observedAt.
type lastHeartbeat struct {
	counter                     meta.DiskCounter
	firstObservedAt, observedAt hlc.Instant
}

// updateHeartbeatAges costs O(nodes) per TickInterval. A live node's age stays zero, so a time without a leader does not count against it.
func (r *replica) updateHeartbeatAges(now hlc.Instant) {
	ages := &r.heartbeatAges
	if r.state == nil || now < ages.nextUpdate {
		return
	}
	ages.nextUpdate = now.Add(r.config.TickInterval)
	for i, node := range r.state.nodes {
		observed := lastHeartbeat{counter: node.liveness.Counter, firstObservedAt: now, observedAt: now}
		switch {
		case i == len(ages.nodes):
			ages.nodes = append(ages.nodes, observed)
		case ages.nodes[i].counter != observed.counter:
			ages.nodes[i] = observed
		case node.liveness.IsLive:
			ages.nodes[i].observedAt = now
		}
	}
}

// getHeartbeatUpperBound returns an instant after the sending of the heartbeat in the record of node.
func (r *replica) getHeartbeatUpperBound(node *nodeState) hlc.Instant {
	if observed := r.heartbeatAges.nodes; int(node.id) <= len(observed) && observed[node.id-1].counter == node.liveness.Counter {
		return min(r.logChangedAt, observed[node.id-1].firstObservedAt)
	}
	return r.logChangedAt
}

// measureOutage returns a lower bound on the time since the last heartbeat of a node that is not live.
func (l *leader) measureOutage(node *nodeState, now hlc.Instant) time.Duration {
	since := l.getSession(node.id).renewedAt
	if observed := l.heartbeatAges.nodes; int(node.id) <= len(observed) && observed[node.id-1].counter == node.liveness.Counter {
		since = min(since, observed[node.id-1].observedAt)
	}
	return now.Sub(since)
}
