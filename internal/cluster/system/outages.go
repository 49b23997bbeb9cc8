package system

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// outageHistory lets every member, and so a later leader, know which nodes have failed lately.
// It only decides when voters move. No wait for a node's disk depends on it.
type outageHistory struct {
	nodes      []outage // nodes[i] belongs to node i+1
	nextUpdate hlc.Instant
}

// outage is the recent liveness of one node.
type outage struct {
	// liveAt and downAt are when the node was last seen with an epoch, and without one.
	liveAt, downAt hlc.Instant
	// hasFailed is set after Config.VoterTimeout or at the node's death, and wasDead at the latter.
	// Both last until the node has been live for Config.StablePeriod.
	hasFailed, wasDead bool
}

func (h *outageHistory) getOutage(nodeID meta.NodeID) outage {
	if int(nodeID) > len(h.nodes) {
		return outage{}
	}
	return h.nodes[nodeID-1]
}

// updateOutages costs O(nodes) per TickInterval.
func (r *replica) updateOutages(now hlc.Instant) {
	history := &r.outages
	if r.state == nil || now < history.nextUpdate {
		return
	}
	history.nextUpdate = now.Add(r.config.TickInterval)
	for i, node := range r.state.nodes {
		if i == len(history.nodes) {
			history.nodes = append(history.nodes, outage{liveAt: now})
		}
		o, hadFailed := &history.nodes[i], history.nodes[i].hasFailed
		switch {
		case !node.hasStarted():
			o.liveAt = now // A first start is no return, however late it is.
		case node.liveness.IsLive:
			if o.liveAt = now; now.Sub(o.downAt) >= min(r.config.StablePeriod, r.config.DeadNodeTimeout) {
				o.hasFailed, o.wasDead = false, false
			}
		default:
			// The epoch has outlasted the last heartbeat by LivenessTTL.
			o.downAt, o.wasDead = now, o.wasDead || node.isDead
			o.hasFailed = o.hasFailed || o.wasDead || now.Sub(o.liveAt) >= r.config.VoterTimeout-r.config.LivenessTTL
		}
		if r.leader != nil && o.hasFailed != hadFailed {
			r.leader.settledVersion = 0
		}
	}
}

// mayRejoin is placement.Node.IsRejoining. A copy of a disk has its ID written off without an operator, which must not end
// its region. The records do not say who has asked for a write-off, so each leader waits for a request to decommission.
func (l *leader) mayRejoin(node *nodeState) bool {
	return node.isRevoked() && node.membership != meta.MembershipRemoved && !l.getSession(node.id).isDecommissionConfirmed
}

// confirmDecommission follows an operator's request, which the command repeats while a written-off node keeps its replicas.
// It covers the region's other decommissioned nodes, whose commands may have returned while the group had no leader.
func (l *leader) confirmDecommission(nodeID meta.NodeID) {
	for _, node := range l.state.nodes {
		session := l.getSession(node.id)
		isInRegion := node.identity.Region == l.state.getNode(nodeID).identity.Region
		if isInRegion && node.membership == meta.MembershipDecommissioning && !session.isDecommissionConfirmed {
			session.isDecommissionConfirmed, l.settledVersion = true, 0
		}
	}
}
