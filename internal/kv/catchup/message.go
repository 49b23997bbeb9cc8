// Package catchup brings the replicas of a peer up to date in one stream, at a cost that follows the entries that it has missed.
//
// A replica keeps the entries that another lacks in memory, within a budget. Beyond that it gives them to the Sender, which has
// one queue on disk per peer. Once the peer is live, each node streams the part of its queue whose ranges it leads, in order,
// and the Receiver delivers that as Raft appends.
// A range's entries in the queue end where those in memory begin, so ordinary replication continues after its last batch.
//
// The queue holds only applied entries, and each append is one that the leader could have sent itself. So Raft's checks keep
// a catch-up safe, whatever is lost or repeated. A range with a gap leaves the queue, and gets a snapshot.
//
// Both types belong to one thread, and do no I/O on it. journal/catch-up-stream.md has the reasons.
package catchup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
)

// Batch identifies consecutive applied entries of one range, for one follower.
type Batch struct {
	RangeID meta.RangeID
	To      meta.ReplicaID
	// PreviousTerm is the term of the entry before the first.
	PreviousTerm meta.Term
	LastIndex    meta.LogIndex
}

// Leader is what the sender of a batch adds to it.
type Leader struct {
	ID   meta.ReplicaID
	Term meta.Term
	// CompactableIndex is an index that all other replicas have applied.
	CompactableIndex meta.LogIndex
}

// encodedBatch is a batch with its entries in the encoding of raftutil.AppendEntries.
type encodedBatch struct {
	Batch
	entries []byte
}

func (b *encodedBatch) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, b.RangeID), b.To), b.PreviousTerm)
	return wire.AppendBytes(wire.AppendInt(buffer, b.LastIndex), b.entries)
}

// decodeBatch returns a batch that aliases the decoder's buffer.
func decodeBatch(decoder *wire.Decoder) encodedBatch {
	return encodedBatch{
		Batch: Batch{
			RangeID:      wire.ReadInt[meta.RangeID](decoder),
			To:           wire.ReadInt[meta.ReplicaID](decoder),
			PreviousTerm: wire.ReadInt[meta.Term](decoder),
			LastIndex:    wire.ReadInt[meta.LogIndex](decoder),
		},
		entries: decoder.ReadBytes(),
	}
}

// Append is a batch as the receiver gets it. It has at least one entry.
type Append struct {
	Batch
	Leader  Leader
	Entries []raftpb.Entry
}

func appendToChunk(chunk []byte, leader Leader, batch *encodedBatch) []byte {
	return batch.appendTo(wire.AppendInt(wire.AppendInt(wire.AppendInt(chunk, leader.ID), leader.Term), leader.CompactableIndex))
}

// decodeChunk returns appends that do not alias chunk.
func decodeChunk(chunk []byte) (appends []Append, _ error) {
	decoder := wire.NewDecoder(chunk)
	for decoder.HasMore() {
		leader := Leader{
			ID:               wire.ReadInt[meta.ReplicaID](decoder),
			Term:             wire.ReadInt[meta.Term](decoder),
			CompactableIndex: wire.ReadInt[meta.LogIndex](decoder),
		}
		batch := decodeBatch(decoder)
		entryDecoder := wire.NewDecoder(batch.entries)
		entries := raftutil.DecodeEntries(entryDecoder)
		if entryDecoder.Finish() != nil || len(entries) == 0 || entries[0].Index == 0 || leader.Term == 0 {
			return nil, wire.ErrMalformed
		}
		if last := &entries[len(entries)-1]; meta.LogIndex(last.Index) != batch.LastIndex || meta.Term(last.Term) > leader.Term {
			return nil, wire.ErrMalformed
		}
		appends = append(appends, Append{Batch: batch.Batch, Leader: leader, Entries: entries})
	}
	return appends, decoder.Err()
}

type messageKind uint8

// The messages share meta.ChannelSnapshot with those of package snapshot, whose kinds are lower.
const (
	kindChunk messageKind = 64 + iota
	kindAcknowledgement
)

// maxHeaderBytes bounds the encoding of a message without its body, and of an append without its entries.
const maxHeaderBytes = 64

// Message is a chunk of a stream, or the reply to some.
type Message struct {
	kind     messageKind
	streamID snapshot.TransferID
	// sequence numbers the chunks of a stream from 0. In an acknowledgement, it is the number of finished chunks.
	sequence int
	chunk    []byte // kindChunk
	// maxWindowBytes is the sender's share of the receiver's memory.
	maxWindowBytes int64 // kindAcknowledgement
	// arrived lists the sequences of the chunks that have arrived since the last acknowledgement. They take several connections.
	arrived []int // kindAcknowledgement
	// refused lists the batches since the last acknowledgement that their replica has not appended.
	refused []Batch // kindAcknowledgement
}

// IsMessage reports whether a payload of meta.ChannelSnapshot belongs to this package.
func IsMessage(payload []byte) bool { return len(payload) > 0 && messageKind(payload[0]) >= kindChunk }

// IsReply reports whether the message is for a Sender, and not for a Receiver.
func (m *Message) IsReply() bool { return m.kind == kindAcknowledgement }

// appendTo encodes a chunk last and without a length, so the caller may extend it.
func (m *Message) appendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, m.kind), m.streamID), m.sequence)
	if m.kind == kindChunk {
		return append(buffer, m.chunk...)
	}
	buffer = wire.AppendInt(wire.AppendInt(buffer, m.maxWindowBytes), len(m.arrived))
	for _, sequence := range m.arrived {
		buffer = wire.AppendInt(buffer, sequence)
	}
	for _, batch := range m.refused {
		buffer = (&encodedBatch{Batch: batch}).appendTo(buffer)
	}
	return buffer
}

// DecodeMessage returns a message that aliases payload.
func DecodeMessage(payload []byte) (*Message, error) {
	decoder := wire.NewDecoder(payload)
	m := &Message{
		kind:     wire.ReadInt[messageKind](decoder),
		streamID: wire.ReadInt[snapshot.TransferID](decoder),
		sequence: wire.ReadInt[int](decoder),
	}
	switch m.kind {
	case kindChunk:
		m.chunk = decoder.ReadRest()
	case kindAcknowledgement:
		m.maxWindowBytes = wire.ReadInt[int64](decoder)
		for range decoder.ReadCount() {
			m.arrived = append(m.arrived, wire.ReadInt[int](decoder))
		}
		for decoder.HasMore() {
			m.refused = append(m.refused, decodeBatch(decoder).Batch)
		}
	default:
		decoder.Fail()
	}
	return m, decoder.Finish()
}
