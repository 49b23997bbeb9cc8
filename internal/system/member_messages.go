package system

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/wire"
)

type memberMessageKind uint8

const (
	// messageRaft has a raft message.
	messageRaft memberMessageKind = iota
	// messageChunk has a part of a snapshot, the addresses and term of a MsgSnap, and the transfer's ID as nonce.
	messageChunk
	// messageChunkAck has the nonce and the chunkIndex of a chunk that is durable.
	messageChunkAck
	// messageProbe asks a member for its counters. messageProbeReply echoes the nonce.
	messageProbe
	messageProbeReply
)

// memberMessage goes from one member to another.
type memberMessage struct {
	kind memberMessageKind
	// wall is the sender's clock, and counters is what it knows of the members' disks.
	wall     hlc.Timestamp
	counters []memberCounter

	raft       raftpb.Message
	nonce      uint64
	chunkIndex int
	chunk      []byte
}

func (m *memberMessage) encode() []byte {
	buffer := wire.AppendInt(make([]byte, 0, 128+m.raft.Size()+len(m.chunk)), m.kind)
	buffer = wire.AppendInt(buffer, m.wall)
	buffer = appendList(buffer, m.counters, memberCounter.appendTo)
	buffer = appendProto(&m.raft, buffer)
	buffer = wire.AppendInt(buffer, m.nonce)
	buffer = wire.AppendInt(buffer, m.chunkIndex)
	return wire.AppendBytes(buffer, m.chunk)
}

func decodeMemberMessage(payload []byte) (*memberMessage, error) {
	decoder := wire.NewDecoder(payload)
	m := &memberMessage{
		kind:       decodeEnum(decoder, messageProbeReply),
		wall:       wire.ReadInt[hlc.Timestamp](decoder),
		counters:   decodeList(decoder, decodeMemberCounter),
		raft:       decodeProto[raftpb.Message](decoder),
		nonce:      wire.ReadInt[uint64](decoder),
		chunkIndex: wire.ReadInt[int](decoder),
		chunk:      decoder.ReadBytes(),
	}
	return m, decoder.Finish()
}

// protoMessage is a pointer to a type of package raftpb.
type protoMessage[T any] interface {
	*T
	Size() int
	MarshalTo(buffer []byte) (int, error)
	Unmarshal(encoded []byte) error
}

func appendProto[T any, P protoMessage[T]](message P, buffer []byte) []byte {
	size := message.Size()
	buffer = append(wire.AppendInt(buffer, size), make([]byte, size)...)
	if _, err := message.MarshalTo(buffer[len(buffer)-size:]); err != nil {
		panic(err) // The generated code has no failing path.
	}
	return buffer
}

func decodeProto[T any, P protoMessage[T]](decoder *wire.Decoder) T {
	var message T
	if P(&message).Unmarshal(decoder.ReadBytes()) != nil {
		decoder.Fail()
	}
	return message
}
