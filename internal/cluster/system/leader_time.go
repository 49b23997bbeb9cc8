package system

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
)

func newTimekeeper(r *replica, term meta.Term) *liveness.Timekeeper {
	expirations := make(map[meta.NodeID]hlc.Timestamp, len(r.state.nodes))
	for _, node := range r.state.nodes {
		expirations[node.id] = max(node.liveness.Expiration, node.liveness.EndedExpiration)
	}
	return liveness.NewTimekeeper(r.Clock, r.config.MaxClockOffset, r.config.LivenessTTL, term, expirations)
}

func (l *leader) updateClusterTime(now hlc.Instant) {
	nodeCount := 0
	for _, node := range l.state.nodes {
		if node.membership != meta.MembershipRemoved && !node.isDead {
			nodeCount++
		}
	}
	l.logStep(l.timekeeper.Update(now, nodeCount))
}

func (l *leader) logStep(step time.Duration) {
	if step != 0 {
		l.Logger.Warn("stepped the cluster time forward, to the clocks of the other nodes", "step", step)
	}
}
