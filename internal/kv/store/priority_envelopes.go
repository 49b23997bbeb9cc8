package store

import (
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// A slow predecessor's Raft connections are the busy ones, and so the first to stall. A copy of the request for its maximum
// closed timestamp therefore uses ChannelClosedTimestamp, and so does the answer to that copy.

// priorityEnvelopeTag starts such a message. The sender's health.startEpoch and one envelope follow. A peers.Update starts with 0 or 1.
const priorityEnvelopeTag = 2

func isPriorityEnvelope(payload []byte) bool {
	return len(payload) > 0 && payload[0] == priorityEnvelopeTag
}

func (ob *outboxSet) sendPriorityEnvelope(to meta.NodeID, e *envelope) {
	if ob.err == nil && ob.canExchange(to, e.kind) && ob.deps.Versions.IsActive(clusterversion.PriorityEnvelopes) {
		ob.deps.Network.Send(to, meta.ChannelClosedTimestamp, e.appendTo(wire.AppendInt([]byte{priorityEnvelopeTag}, ob.health.startEpoch)))
	}
}

func (dp *dispatcher) handlePriorityEnvelope(p *peers.Peer, payload []byte) error {
	decoder := wire.NewDecoder(payload[1:])
	if !dp.admitSender(p, wire.ReadInt[meta.Epoch](decoder)) {
		return nil
	}
	var e envelope
	if err := e.decodeFrom(decoder); err != nil {
		return err
	}
	e.hasPriority = true
	dp.routeEnvelope(p.ID, &e)
	return nil
}
