package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/lease"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// maxUnreachablePeers is the most failed peers with which a node uses relays. More indicate the loss of a region,
// whose epochs end anyway, and hundreds of nodes would connect to the system group's members during its own failover.
const maxUnreachablePeers = 4

// maxUnansweredRequestCount bounds the requests per retransmitTimeout to an unreachable node that answers none. It is most likely dead.
const maxUnansweredRequestCount = 256

func admitRelayedRequest(q *peers.RelayedRequests, now hlc.Instant) bool {
	if now >= q.PeriodEnd {
		q.PeriodEnd, q.Count = now.Add(retransmitTimeout), 0
	}
	q.Count++
	return q.Count <= maxUnansweredRequestCount || q.AnsweredAt != 0 && now.Sub(q.AnsweredAt) < 2*retransmitTimeout
}

// requestMaxClosed asks a predecessor for its maximum closed timestamp: directly, and through the system group's members if it is unreachable or its network is degraded.
// If it is alive, the lease then settles in one or two round trips, and that node keeps its epoch and its other leases.
func (ls *leaseManager) requestMaxClosed(r *localReplica, predecessor lease.Holder) {
	member, isMember := r.state.Descriptor.FindNode(predecessor.NodeID)
	if !isMember || predecessor.NodeID == ls.config.NodeID {
		return
	}
	request := envelope{
		kind: envelopeMaxClosedTimestampRequest, rangeID: r.getRangeID(), from: r.group.GetID(), to: member.ID,
		origin: ls.config.NodeID, destination: predecessor.NodeID, leaseSequence: r.state.Lease.Sequence,
	}
	p := ls.peers.GetPeer(predecessor.NodeID)
	if p.IsUnresponsive() && ls.peers.CountUnreachable() <= maxUnreachablePeers && (admitRelayedRequest(&p.Relayed, ls.now) || r.isUrgent()) {
		ls.outboxes.sendEnvelope(predecessor.NodeID, &request) // Its messages may only be late, and a relay adds a round trip.
		ls.sendToRelays(&request)
		if p.Relayed.Count <= maxUnansweredRequestCount { // More would delay the updates.
			ls.outboxes.sendPriorityEnvelope(predecessor.NodeID, &request)
		}
	} else if p.IsLive() {
		ls.outboxes.sendEnvelope(predecessor.NodeID, &request)
	}
}

func (ls *leaseManager) sendToRelays(request *envelope) {
	for _, relay := range ls.deps.Cluster.ListSystemMembers() {
		if relay != request.origin && relay != request.destination {
			ls.outboxes.sendEnvelope(relay, request)
		}
	}
}

// routeRelayedEnvelope forwards e by at most one hop, or delivers it to r, the local replica of its range or nil.
func (ls *leaseManager) routeRelayedEnvelope(from meta.NodeID, r *localReplica, e *envelope) {
	switch {
	case e.destination != ls.config.NodeID:
		if record, _ := ls.deps.Cluster.GetNode(e.destination); from == e.origin && record.IsLive {
			ls.outboxes.sendEnvelope(e.destination, e)
		}
	case e.kind == envelopeMaxClosedTimestampRequest:
		ls.reportMaxClosed(from, r, e)
	case r != nil && r.group.GetID() == e.to:
		if p := ls.peers.GetPeer(e.origin); p != nil {
			p.Relayed.AnsweredAt = ls.now
		}
		ls.handleMaxClosed(r, meta.Replica{NodeID: e.origin, ID: e.from}, e)
	}
}

// reportMaxClosed answers for a committed lease that r may be unable, or slow, to apply. Once it has
// stepped down, it serves again only after committing an entry of a new term, and so after applying that lease.
// The same holds if r is nil because a split is unapplied: promises made after its append cover only the left half.
func (ls *leaseManager) reportMaxClosed(relay meta.NodeID, r *localReplica, request *envelope) {
	if r != nil && r.leader != nil && r.state.Lease.Sequence < request.leaseSequence {
		ls.roles.stepDown(r)
	}
	send := ls.outboxes.sendEnvelope
	if request.hasPriority {
		send = ls.outboxes.sendPriorityEnvelope
	}
	send(relay, &envelope{
		kind: envelopeMaxClosedTimestamp, rangeID: request.rangeID, from: request.to, to: request.from,
		origin: ls.config.NodeID, destination: request.origin,
		leaseSequence: request.leaseSequence, epoch: ls.health.getHolder().Epoch, maxClosed: ls.clock.GetHighWater(),
	})
}
