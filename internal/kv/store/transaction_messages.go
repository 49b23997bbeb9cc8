package store

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/peers"
)

// inquiryKind says what an inquiryMessage asks or answers.
type inquiryKind uint8

const (
	// inquiryQuery asks for a meta.StepQuery.
	inquiryQuery inquiryKind = iota
	// inquiryProgress asks whether a part of a committed attempt is decided.
	inquiryProgress
	// inquiryVote answers inquiryQuery.
	inquiryVote
	// inquiryDecided and inquiryReplicated answer inquiryProgress. The latter means that all replicas have applied the decision.
	inquiryDecided
	inquiryReplicated
	// inquiryRedirect answers either question with the leaseholder that the node knows.
	inquiryRedirect
	// inquiryRelayHeader is only encoded. It precedes a message that has an origin.
	inquiryRelayHeader
)

// inquiryTag is chosen by the sender of a question, and repeated in the answer. This release sends the question's kind.
type inquiryTag uint64

// inquiryMessage passes between the leaseholders of an attempt. A message on meta.ChannelTransaction is a sequence of them.
type inquiryMessage struct {
	kind    inquiryKind
	inquiry inquiryTag
	// part is the one that is asked about.
	part meta.PartID

	// These are the fields of a question. rangeID is a hint.
	anchor          []byte
	rangeID         meta.RangeID
	commitTimestamp hlc.Timestamp

	vote        meta.Vote
	leaseholder meta.NodeID

	// origin is zero unless a follower may relay the message. destination is zero until that follower has set it to its leaseholder.
	origin, destination meta.NodeID
}

func (m *inquiryMessage) appendTo(buffer []byte) []byte {
	if m.origin != 0 {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, inquiryRelayHeader), m.origin), m.destination)
	}
	buffer = m.part.AppendTo(wire.AppendInt(wire.AppendInt(buffer, m.kind), m.inquiry))
	switch m.kind {
	case inquiryQuery, inquiryProgress:
		return wire.AppendInt(wire.AppendInt(wire.AppendBytes(buffer, m.anchor), m.rangeID), m.commitTimestamp)
	case inquiryRedirect:
		return wire.AppendInt(buffer, m.leaseholder)
	case inquiryVote:
		return m.vote.AppendTo(buffer)
	default:
		return buffer
	}
}

// decodeInquiryMessage returns a message whose anchor aliases the decoder's buffer.
func decodeInquiryMessage(decoder *wire.Decoder) inquiryMessage {
	m := inquiryMessage{kind: wire.ReadInt[inquiryKind](decoder)}
	if m.kind == inquiryRelayHeader {
		m.origin, m.destination, m.kind = wire.ReadInt[meta.NodeID](decoder), wire.ReadInt[meta.NodeID](decoder), wire.ReadInt[inquiryKind](decoder)
	}
	m.inquiry, m.part = wire.ReadInt[inquiryTag](decoder), meta.DecodePartID(decoder)
	switch m.kind {
	case inquiryQuery, inquiryProgress:
		m.anchor, m.rangeID, m.commitTimestamp = decoder.ReadBytes(), wire.ReadInt[meta.RangeID](decoder), wire.ReadInt[hlc.Timestamp](decoder)
	case inquiryRedirect:
		m.leaseholder = wire.ReadInt[meta.NodeID](decoder)
	case inquiryVote:
		m.vote = meta.DecodeVote(decoder)
	case inquiryDecided, inquiryReplicated:
	default:
		decoder.Fail()
	}
	return m
}

// inquiryOutbox collects one message per node during a pass. The nodes need not be peers.
type inquiryOutbox struct {
	*environment
	messages map[meta.NodeID][]byte
}

func (o *inquiryOutbox) sendMessage(to meta.NodeID, message *inquiryMessage) {
	if o.messages == nil {
		o.messages = map[meta.NodeID][]byte{}
	}
	payload := message.appendTo(o.messages[to])
	if o.messages[to] = payload; len(payload) >= peers.MaxDeferredBytes {
		o.flushMessages()
	}
}

func (o *inquiryOutbox) flushMessages() {
	if len(o.messages) == 0 || o.err != nil {
		return
	}
	for _, nodeID := range slices.Sorted(maps.Keys(o.messages)) {
		o.deps.Network.Send(nodeID, meta.ChannelTransaction, o.messages[nodeID])
	}
	clear(o.messages)
}
