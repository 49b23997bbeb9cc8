package leader

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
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

// updateAges costs O(nodes) per TickInterval. A live node's age stays zero, so a time without a leader does not count against it.
func (ages *heartbeatAges) updateAges(s *state.State, config *system.Config, now hlc.Instant) {
	if now < ages.nextUpdate {
		return
	}
	ages.nextUpdate = now.Add(config.TickInterval)
	for i, node := range s.Nodes {
		observed := lastHeartbeat{counter: node.Liveness.Counter, firstObservedAt: now, observedAt: now}
		switch {
		case i == len(ages.nodes):
			ages.nodes = append(ages.nodes, observed)
		case ages.nodes[i].counter != observed.counter:
			ages.nodes[i] = observed
		case node.Liveness.IsLive:
			ages.nodes[i].observedAt = now
		}
	}
}

// getUpperBound returns an instant after the sending of the heartbeat in the record of node.
func (ages *heartbeatAges) getUpperBound(node *state.Node, logChangedAt hlc.Instant) hlc.Instant {
	if observed := ages.nodes; int(node.ID) <= len(observed) && observed[node.ID-1].counter == node.Liveness.Counter {
		return min(logChangedAt, observed[node.ID-1].firstObservedAt)
	}
	return logChangedAt
}

// measureOutage returns a lower bound on the time since the last heartbeat of a node that is not live.
func (l *Leader) measureOutage(node *state.Node, now hlc.Instant) time.Duration {
	since := l.getSession(node.ID).renewedAt
	if observed := l.deps.History.heartbeatAges.nodes; int(node.ID) <= len(observed) && observed[node.ID-1].counter == node.Liveness.Counter {
		since = min(since, observed[node.ID-1].observedAt)
	}
	return now.Sub(since)
}
