package system

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/raftutil"
	"github.com/tidemark-db/tidemark/internal/wire"
)

type memberMessageKind uint8

const (
	// messageRaft has a raft message.
	messageRaft memberMessageKind = iota
	// messageChunk has a part of a snapshot, and the transfer's ID as nonce.
	messageChunk
	// messageChunkAck has the nonce and the chunkIndex of a chunk that is durable.
	messageChunkAck
	// messageProbe asks a member for its counters. messageProbeReply has the nonce, and the voters at its appliedIndex.
	messageProbe
	messageProbeReply
)

// memberMessage goes from one member to another.
type memberMessage struct {
	kind memberMessageKind
	// counters is what the sender knows of the members' disks.
	counters []memberCounter

	// raft has only From, To and Term, unless kind is messageRaft.
	raft         raftpb.Message
	nonce        uint64
	chunkIndex   int
	chunk        []byte
	appliedIndex uint64
	voters       voterConfig
}

func (m *memberMessage) encodeMessage() []byte {
	buffer := wire.AppendInt(make([]byte, 0, 128+m.raft.Size()+len(m.chunk)), m.kind)
	buffer = appendList(buffer, m.counters, memberCounter.appendTo)
	buffer = wire.AppendInt(wire.AppendInt(buffer, m.raft.From), m.raft.To)
	if m.kind == messageRaft {
		return raftutil.AppendMessage(buffer, &m.raft)
	}
	buffer = wire.AppendInt(buffer, m.raft.Term)
	buffer = wire.AppendInt(buffer, m.nonce)
	buffer = wire.AppendInt(buffer, m.chunkIndex)
	buffer = wire.AppendBytes(buffer, m.chunk)
	return m.voters.appendTo(wire.AppendInt(buffer, m.appliedIndex))
}

func decodeMemberMessage(payload []byte) (*memberMessage, error) {
	decoder := wire.NewDecoder(payload)
	m := &memberMessage{
		kind:     decodeEnum(decoder, messageProbeReply),
		counters: decodeList(decoder, decodeMemberCounter),
	}
	from, to := wire.ReadInt[uint64](decoder), wire.ReadInt[uint64](decoder)
	if m.kind == messageRaft {
		m.raft = raftutil.DecodeMessage(decoder)
	} else {
		m.raft.Term = wire.ReadInt[uint64](decoder)
		m.nonce = wire.ReadInt[uint64](decoder)
		m.chunkIndex = wire.ReadInt[int](decoder)
		m.chunk = decoder.ReadBytes()
		m.appliedIndex = wire.ReadInt[uint64](decoder)
		m.voters = decodeVoterConfig(decoder)
	}
	m.raft.From, m.raft.To = from, to
	return m, decoder.Finish()
}
