// Package raftutil holds what every user of etcd/raft needs: compact encodings and a logger.
package raftutil

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// AppendEntries appends consecutive entries to buffer.
func AppendEntries(buffer []byte, entries []raftpb.Entry) []byte {
	buffer = wire.AppendInt(buffer, len(entries))
	if len(entries) > 0 {
		buffer = wire.AppendInt(buffer, entries[0].Index)
	}
	for i := range entries {
		buffer = wire.AppendInt(wire.AppendInt(buffer, entries[i].Term), entries[i].Type)
		buffer = wire.AppendBytes(buffer, entries[i].Data)
	}
	return buffer
}

// DecodeEntries consumes entries. It copies their data, so that a retained entry does not retain the buffer.
func DecodeEntries(decoder *wire.Decoder) []raftpb.Entry { return decodeEntriesInto(decoder, nil) }

func decodeEntriesInto(decoder *wire.Decoder, buffer []raftpb.Entry) []raftpb.Entry {
	count := decoder.ReadCount()
	if count == 0 {
		return nil
	}
	firstIndex := wire.ReadInt[uint64](decoder)
	entries := slices.Grow(buffer[:0], count)[:count]
	for i := range entries {
		entries[i] = raftpb.Entry{
			Index: firstIndex + uint64(i),
			Term:  wire.ReadInt[uint64](decoder),
			Type:  wire.ReadInt[raftpb.EntryType](decoder),
			Data:  bytes.Clone(decoder.ReadBytes()),
		}
	}
	return entries
}

// AppendHardState appends state to buffer.
func AppendHardState(buffer []byte, state raftpb.HardState) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, state.Term), state.Vote), state.Commit)
}

// DecodeHardState consumes a hard state.
func DecodeHardState(decoder *wire.Decoder) raftpb.HardState {
	return raftpb.HardState{
		Term:   wire.ReadInt[uint64](decoder),
		Vote:   wire.ReadInt[uint64](decoder),
		Commit: wire.ReadInt[uint64](decoder),
	}
}

// AppendMessage appends an append, vote, heartbeat or timeout message, or a reply to one.
// It omits From and To, which the envelope carries, and Context, which only CheckQuorum and ReadIndex use.
func AppendMessage(buffer []byte, message *raftpb.Message) []byte {
	buffer = wire.AppendInt(wire.AppendInt(buffer, message.Type), message.Term)
	buffer = wire.AppendInt(wire.AppendInt(buffer, message.LogTerm), message.Index)
	buffer = wire.AppendInt(wire.AppendBool(buffer, message.Reject), message.RejectHint)
	return AppendEntries(wire.AppendInt(buffer, message.Commit), message.Entries)
}

// DecodeMessage replaces message, reusing the capacity of its entries. A type that nodes do not exchange, or a zero term,
// which Raft would take for a local message, fails the decoder.
func DecodeMessage(decoder *wire.Decoder, message *raftpb.Message) {
	*message = raftpb.Message{
		Type:       wire.ReadInt[raftpb.MessageType](decoder),
		Term:       wire.ReadInt[uint64](decoder),
		LogTerm:    wire.ReadInt[uint64](decoder),
		Index:      wire.ReadInt[uint64](decoder),
		Reject:     decoder.ReadBool(),
		RejectHint: wire.ReadInt[uint64](decoder),
		Commit:     wire.ReadInt[uint64](decoder),
		Entries:    decodeEntriesInto(decoder, message.Entries),
	}
	if message.Term == 0 || !isExchanged(message.Type) {
		decoder.Fail()
	}
}

func isExchanged(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return true
	default:
		return false
	}
}
