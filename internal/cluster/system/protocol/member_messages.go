package protocol

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/liveness"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// MemberMessageKind says which fields of a MemberMessage are set.
type MemberMessageKind uint8

// The kinds of member messages.
const (
	// MessageRaft has a raft message.
	MessageRaft MemberMessageKind = iota
	// MessageChunk has a part of a snapshot, and the transfer's ID as nonce.
	MessageChunk
	// MessageChunkAck has the nonce and the ChunkIndex of a chunk that is durable.
	MessageChunkAck
	// MessageProbe has the sender's exclusions as absences. MessageProbeReply repeats that, and has a report and the prober's incarnation as nonce.
	MessageProbe
	MessageProbeReply
	// MessageLeases has lease hints as chunk, and a nonce that MessageLeasesAck repeats.
	MessageLeases
	MessageLeasesAck
	// MessageOverride only delivers overridden.
	MessageOverride
	// MessageDiverged has a node that has stopped with ErrDiverged as nonce.
	MessageDiverged
)

// MemberMessage goes from one member to another.
type MemberMessage struct {
	Kind MemberMessageKind
	// Incarnation is that of the sender.
	Incarnation liveness.Incarnation
	// Overridden is the sender's overrides.nodeIDs.
	Overridden []meta.NodeID

	// Raft has only From, To and Term, unless kind is MessageRaft.
	Raft       raftpb.Message
	Nonce      uint64
	ChunkIndex int
	Chunk      []byte
	Absences   Absences
	Report     MemberReport
	// Address, BootCounter and StoreID describe the sender's process, unless Kind is MessageRaft.
	Address     string
	BootCounter meta.DiskCounter
	StoreID     system.StoreID
}

// GetChannel keeps large messages from delaying Raft's heartbeats.
func (m *MemberMessage) GetChannel() meta.Channel {
	if m.Kind == MessageChunk || m.Kind == MessageLeases {
		return meta.ChannelSystemCopy
	}
	return meta.ChannelSystemRaft
}
