package member

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/nodelog"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
)

// Log is a member's own log. Its checkpoints are records, so it is replayed from whichever segment is the oldest.
type Log interface {
	nodelog.Log
	GetOldestSegment() uint64
}

// recordKind is the first byte of a record of the system log.
//
// Each segment begins with a member record and a raft record with all unapplied entries.
// The chunks of one snapshot follow, mixed with ordinary records. Once a record has adopted
// that snapshot and is durable, the earlier segments are removed.
type recordKind uint8

const (
	// recordMember has a MemberID and whether that replica exists. A change of either discards the previous replica.
	recordMember recordKind = iota
	// recordCounters is only in logs of the first release, and is skipped.
	recordCounters
	// recordRaft has a snapshotUse, a hard state (empty if unchanged) and entries, which replace any from their first index on.
	recordRaft
	// recordChunk has a chunk's index in its snapshot, and the chunk.
	recordChunk
	// recordExclusion has the absence of the excluded voter, or a zero one. It is only in logs of version 2.
	recordExclusion
	// recordExclusions has the absences of the excluded voters, and the overridden nodes. One precedes each sync.
	recordExclusions
)

// snapshotUse says what a raft record does with the snapshot whose chunks precede it.
type snapshotUse uint8

const (
	snapshotUnused snapshotUse = iota
	// snapshotCheckpoint replaces the entries up to the snapshot's index.
	snapshotCheckpoint
	// snapshotInstall replaces all entries.
	snapshotInstall
)

func encodeMemberRecord(id state.MemberID, isPresent bool) []byte {
	return wire.AppendBool(wire.AppendInt([]byte{byte(recordMember)}, id), isPresent)
}

func encodeExclusionRecord(excluded protocol.Absences, overridden []meta.NodeID) []byte {
	return codec.AppendList(codec.AppendList([]byte{byte(recordExclusions)}, excluded, appendAbsence), overridden, codec.AppendInt)
}

func encodeRaftRecord(use snapshotUse, hardState raftpb.HardState, entries []raftpb.Entry) []byte {
	return raftutil.AppendEntries(raftutil.AppendHardState([]byte{byte(recordRaft), byte(use)}, hardState), entries)
}

func encodeChunkRecord(chunkIndex int, chunk []byte) []byte {
	return wire.AppendBytes(wire.AppendInt([]byte{byte(recordChunk)}, chunkIndex), chunk)
}

func appendAbsence(a protocol.Absence, buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, a.NodeID), a.Epoch), a.Version)
}

func decodeAbsence(decoder *wire.Decoder) protocol.Absence {
	return protocol.Absence{NodeID: wire.ReadInt[meta.NodeID](decoder), Epoch: wire.ReadInt[meta.Epoch](decoder), Version: wire.ReadInt[system.ViewVersion](decoder)}
}
