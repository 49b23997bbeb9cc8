package leader

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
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

// updateOutages reports whether hasFailed has changed for a node. It costs O(nodes) per TickInterval.
func (h *outageHistory) updateOutages(s *state.State, config *system.Config, now hlc.Instant) (hasChanged bool) {
	if now < h.nextUpdate {
		return false
	}
	h.nextUpdate = now.Add(config.TickInterval)
	for i, node := range s.Nodes {
		if i == len(h.nodes) {
			h.nodes = append(h.nodes, outage{liveAt: now})
		}
		o, hadFailed := &h.nodes[i], h.nodes[i].hasFailed
		switch {
		case !node.HasStarted():
			o.liveAt = now // A first start is no return, however late it is.
		case node.Liveness.IsLive:
			if o.liveAt = now; now.Sub(o.downAt) >= min(config.StablePeriod, config.DeadNodeTimeout) {
				o.hasFailed, o.wasDead = false, false
			}
		default:
			// The epoch has outlasted the last heartbeat by LivenessTTL.
			o.downAt, o.wasDead = now, o.wasDead || node.IsDead
			o.hasFailed = o.hasFailed || o.wasDead || now.Sub(o.liveAt) >= config.VoterTimeout-config.LivenessTTL
		}
		hasChanged = hasChanged || o.hasFailed != hadFailed
	}
	return hasChanged
}

// mayRejoin is placement.Node.IsRejoining. A copy of a disk has its ID written off without an operator, which must not end
// its region. The records do not say who has asked for a write-off, so each leader waits for a request to decommission.
func (l *Leader) mayRejoin(node *state.Node) bool {
	return node.IsRevoked() && node.Membership != meta.MembershipRemoved && !l.getSession(node.ID).isDecommissionConfirmed
}

// confirmDecommission follows an operator's request, which the command repeats while a written-off node keeps its replicas.
// It covers the region's other decommissioned nodes, whose commands may have returned while the group had no leader.
func (l *Leader) confirmDecommission(nodeID meta.NodeID) {
	for _, node := range l.state.Nodes {
		session := l.getSession(node.ID)
		isInRegion := node.Identity.Region == l.state.GetNode(nodeID).Identity.Region
		if isInRegion && node.Membership == meta.MembershipDecommissioning && !session.isDecommissionConfirmed {
			session.isDecommissionConfirmed, l.settledVersion = true, 0
		}
	}
}
