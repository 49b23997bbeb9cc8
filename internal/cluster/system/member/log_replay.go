package member

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/cluster/system/protocol"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
)

// replayedLog accumulates the records of the system log. Its zero value is an empty log.
type replayedLog struct {
	memberID   state.MemberID
	isPresent  bool
	absences   protocol.Absences
	overridden []meta.NodeID
	hardState  raftpb.HardState
	state      *state.State // nil before the first snapshot
	entries    []raftpb.Entry
	snapshot   state.SnapshotDecoder
	// logBytes is the size of the records after the last snapshot, and snapshotBytes is the size of its chunks.
	logBytes, snapshotBytes int
}

func (r *replayedLog) replayRecord(record []byte) error {
	decoder := wire.NewDecoder(record)
	r.logBytes += len(record)
	switch codec.DecodeEnum(decoder, recordExclusions) {
	case recordMember:
		if id, isPresent := wire.ReadInt[state.MemberID](decoder), decoder.ReadBool(); id != r.memberID || isPresent != r.isPresent {
			*r = replayedLog{memberID: id, isPresent: isPresent}
		}
	case recordCounters:
		decoder.ReadRest()
	case recordExclusion:
		r.absences = slices.DeleteFunc(protocol.Absences{decodeAbsence(decoder)}, func(a protocol.Absence) bool { return a.NodeID == 0 })
	case recordExclusions:
		r.absences, r.overridden = codec.DecodeList(decoder, decodeAbsence), codec.DecodeList(decoder, codec.DecodeNodeID)
	case recordRaft:
		use, hardState := codec.DecodeEnum(decoder, snapshotInstall), raftutil.DecodeHardState(decoder)
		entries := raftutil.DecodeEntries(decoder)
		if hardState != (raftpb.HardState{}) {
			r.hardState = hardState
		}
		if err := r.adoptSnapshot(use); err != nil {
			return err
		}
		if err := r.appendEntries(entries); err != nil {
			return err
		}
	case recordChunk:
		chunkIndex, chunk := wire.ReadInt[int](decoder), decoder.ReadBytes()
		if chunkIndex == 0 {
			r.snapshot, r.snapshotBytes = state.SnapshotDecoder{}, 0
		}
		if chunkIndex != r.snapshot.ChunkCount {
			return fmt.Errorf("found snapshot chunk %d, expected chunk %d", chunkIndex, r.snapshot.ChunkCount)
		}
		r.snapshotBytes += len(chunk)
		if err := r.snapshot.DecodeChunk(chunk); err != nil {
			return err
		}
	}
	return decoder.Finish()
}

func (r *replayedLog) adoptSnapshot(use snapshotUse) error {
	if use == snapshotUnused {
		return nil
	}
	if !r.snapshot.IsComplete {
		return fmt.Errorf("the snapshot is incomplete after %d chunks", r.snapshot.ChunkCount)
	}
	r.state, r.snapshot, r.logBytes = r.snapshot.State, state.SnapshotDecoder{}, 0
	for len(r.entries) > 0 && (use == snapshotInstall || r.entries[0].Index <= r.state.AppliedIndex) {
		r.entries = r.entries[1:]
	}
	return nil
}

func (r *replayedLog) appendEntries(entries []raftpb.Entry) error {
	for _, entry := range entries {
		for len(r.entries) > 0 && r.entries[len(r.entries)-1].Index >= entry.Index {
			r.entries = r.entries[:len(r.entries)-1]
		}
		if len(r.entries) > 0 && r.entries[len(r.entries)-1].Index+1 != entry.Index {
			return fmt.Errorf("entry %d follows entry %d", entry.Index, r.entries[len(r.entries)-1].Index)
		}
		r.entries = append(r.entries, entry)
	}
	return nil
}

// checkOwner refuses a log that was written under another node ID, such as this node's former one.
// The node's own log is then lost, and with it any votes that it held.
func (r *replayedLog) checkOwner(nodeID meta.NodeID) error {
	if owner := r.memberID.GetNodeID(); owner != 0 && owner != nodeID {
		return fmt.Errorf("%w: the system log is that of node %d, expected node %d", system.ErrStaleDisk, owner, nodeID)
	}
	return nil
}

// checkConsistency checks that the snapshot, the entries and the hard state fit together.
func (r *replayedLog) checkConsistency() error {
	var snapshotIndex uint64
	if r.state != nil {
		snapshotIndex = r.state.AppliedIndex
	}
	if len(r.entries) > 0 && (r.state == nil || r.entries[0].Index != snapshotIndex+1) {
		return fmt.Errorf("entry %d follows a snapshot at index %d", r.entries[0].Index, snapshotIndex)
	}
	if lastIndex := snapshotIndex + uint64(len(r.entries)); r.hardState.Commit < snapshotIndex || r.hardState.Commit > lastIndex {
		return fmt.Errorf("commit index %d is outside [%d, %d]", r.hardState.Commit, snapshotIndex, lastIndex)
	}
	return nil
}
