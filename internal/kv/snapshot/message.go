package snapshot

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// progressTimeout is how long either side waits for the next message of a transfer. The window keeps their delay far below it.
const progressTimeout = 5 * time.Second

// maxChunkHeaderBytes bounds what the encoding of a message adds to its chunk.
const maxChunkHeaderBytes = 48

// Environment is what both sides of a transfer need from their node.
type Environment struct {
	// GetTime reads the monotonic clock.
	GetTime func() hlc.Instant
	// Send sends a message on meta.ChannelSnapshot.
	Send func(to meta.NodeID, payload []byte)
	// RunInBackground runs work on another thread, and then finish on the caller's. An error of work stops the node.
	RunInBackground func(action string, work func() error, finish func())
	Throttle        *Throttle
}

type messageKind uint8

// A transfer is an offer and, once that is accepted, the chunks of the encoded snapshot.
// An acceptance covers all messages up to its own, and an error ends the transfer.
const (
	kindOffer messageKind = iota
	kindChunk
	kindLastChunk
	kindAccept
	kindRefuse
)

// TransferID is unique among the transfers that one node ever sends.
type TransferID uint64

// Message is a message on meta.ChannelSnapshot.
type Message struct {
	kind       messageKind
	transferID TransferID
	// sequence numbers the messages of a transfer from 0. A reply repeats it.
	sequence int
	// after is Snapshot.After. The acceptance of the offer sets it, and each chunk repeats it.
	after hlc.Timestamp
	// maxWindowBytes is the sender's share of the receiver's memory, and isDelayed is that of the receiver's Throttle.
	maxWindowBytes int64 // kindAccept, kindRefuse
	isDelayed      bool  // kindAccept, kindRefuse
	offer          Offer // kindOffer
	// chunk is part of the snapshot. In the reply to the offer of a second copy, it is the varint of Destination.GetSpareBytes,
	// which an earlier release neither sends nor reads.
	chunk []byte
	// mayBeEarly means that the chunk and an earlier one may take different connections. It is encoded only if it is true.
	mayBeEarly bool
}

// Offer describes a snapshot.
type Offer struct {
	From, To meta.ReplicaID
	// LeaderTerm is zero if the sender is not the leader. Then it can create the replica, but not update it.
	LeaderTerm meta.Term
	State      replica.State
	// Closed is a promise for the applied index of State.
	Closed hlc.Timestamp
	// IsNeededForQuorum tells a receiver with a full disk that the range cannot commit without it.
	IsNeededForQuorum bool
	// IsHedge means that a sole voter is already sending the range's second copy to another node, or has yet to try one.
	IsHedge bool
}

// IsReply reports whether the message is for a Sender, and not for a Receiver.
func (m *Message) IsReply() bool { return m.kind == kindAccept || m.kind == kindRefuse }

func (m *Message) encodeMessage() []byte {
	buffer := wire.AppendInt(wire.AppendInt(make([]byte, 0, maxChunkHeaderBytes+len(m.chunk)), m.kind), m.transferID)
	if buffer = wire.AppendInt(wire.AppendInt(buffer, m.sequence), m.after); m.kind == kindOffer {
		buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, m.offer.From), m.offer.To), m.offer.LeaderTerm)
		buffer = wire.AppendBool(wire.AppendInt(m.offer.State.AppendTo(buffer), m.offer.Closed), m.offer.IsNeededForQuorum)
		buffer = wire.AppendBool(buffer, m.offer.IsHedge)
	} else if m.IsReply() {
		buffer = wire.AppendBool(wire.AppendInt(buffer, m.maxWindowBytes), m.isDelayed)
	}
	if buffer = wire.AppendBytes(buffer, m.chunk); m.mayBeEarly {
		buffer = wire.AppendBool(buffer, true)
	}
	return buffer
}

// DecodeMessage returns a message that aliases payload.
func DecodeMessage(payload []byte) (*Message, error) {
	decoder := wire.NewDecoder(payload)
	m := &Message{
		kind:       wire.ReadInt[messageKind](decoder),
		transferID: wire.ReadInt[TransferID](decoder),
		sequence:   wire.ReadInt[int](decoder),
		after:      wire.ReadInt[hlc.Timestamp](decoder),
	}
	switch m.kind {
	case kindOffer:
		m.offer = Offer{
			From:       wire.ReadInt[meta.ReplicaID](decoder),
			To:         wire.ReadInt[meta.ReplicaID](decoder),
			LeaderTerm: wire.ReadInt[meta.Term](decoder),
			State:      replica.DecodeState(decoder),
			Closed:     wire.ReadInt[hlc.Timestamp](decoder),
		}
		m.offer.IsNeededForQuorum, m.offer.IsHedge = decoder.ReadBool(), decoder.ReadBool()
	case kindAccept, kindRefuse:
		m.maxWindowBytes, m.isDelayed = wire.ReadInt[int64](decoder), decoder.ReadBool()
	case kindChunk, kindLastChunk:
	default:
		decoder.Fail()
	}
	m.chunk = decoder.ReadBytes()
	m.mayBeEarly = decoder.HasMore() && decoder.ReadBool()
	return m, decoder.Finish()
}
