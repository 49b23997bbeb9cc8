package nodelog

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Kind says what a Record holds.
type Kind uint8

// The kinds of records.
const (
	// KindAppend sets the hard state, and replaces the replica's log from its first entry on.
	KindAppend Kind = iota
	// KindSnapshot replaces the replica, or creates it. Keeping the data in the log makes a
	// small snapshot durable with the next group commit. That of a staged one is in the engine.
	KindSnapshot
	// KindDestroy deletes the replica.
	KindDestroy
	// KindWatermarks saves closed timestamps. It belongs to no replica.
	KindWatermarks
	// KindExclusions replaces the excluded nodes and the spans that they do not cover, to which KindUncovered adds. Both belong to no replica.
	KindExclusions
	KindUncovered
	// KindAcknowledgedCounter has the disk counter of a committed heartbeat. It belongs to no replica.
	KindAcknowledgedCounter
	// KindIncarnations replaces the incarnations of the node's last processes. It belongs to no replica.
	KindIncarnations
)

// Record is one record of the node's shared log. Replaying the records in order, and applying
// entries as soon as a hard state commits them, repeats everything that the engine may have lost.
type Record struct {
	Kind      Kind
	RangeID   meta.RangeID
	ReplicaID meta.ReplicaID

	HardState    raftpb.HardState             // KindAppend
	Entries      []raftpb.Entry               // KindAppend
	Snapshot     []byte                       // KindSnapshot
	Watermarks   closedts.Record              // KindWatermarks
	Exclusions   restartcheck.Absences        // KindExclusions
	Uncovered    []restartcheck.UncoveredSpan // KindExclusions and KindUncovered
	Counter      meta.DiskCounter             // KindAcknowledgedCounter
	Incarnations []uint64                     // KindIncarnations
	// These are the fields of snapshot.Snapshot. A KindSnapshot of format 1 ends before them.
	SnapshotAfter hlc.Timestamp
	IsStaged      bool
}

// AppendTo implements wire.Appender.
func (r *Record) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, r.Kind), r.RangeID), r.ReplicaID)
	switch r.Kind {
	case KindAppend:
		buffer = raftutil.AppendEntries(raftutil.AppendHardState(buffer, r.HardState), r.Entries)
	case KindSnapshot:
		if buffer = wire.AppendBytes(buffer, r.Snapshot); r.SnapshotAfter != 0 || r.IsStaged {
			buffer = wire.AppendBool(wire.AppendInt(buffer, r.SnapshotAfter), r.IsStaged)
		}
	case KindWatermarks:
		buffer = r.Watermarks.AppendTo(buffer)
	case KindExclusions:
		buffer = restartcheck.AppendUncoveredSpans(r.Exclusions.AppendTo(buffer), r.Uncovered)
	case KindUncovered:
		buffer = restartcheck.AppendUncoveredSpans(buffer, r.Uncovered)
	case KindAcknowledgedCounter:
		buffer = wire.AppendInt(buffer, r.Counter)
	case KindIncarnations:
		buffer = wire.AppendInt(buffer, len(r.Incarnations))
		for _, incarnation := range r.Incarnations {
			buffer = wire.AppendInt(buffer, incarnation)
		}
	case KindDestroy:
	}
	return buffer
}

// DecodeRecord returns a record whose snapshot aliases encoded.
func DecodeRecord(encoded []byte) (Record, error) {
	decoder := wire.NewDecoder(encoded)
	r := Record{
		Kind:      wire.ReadInt[Kind](decoder),
		RangeID:   wire.ReadInt[meta.RangeID](decoder),
		ReplicaID: wire.ReadInt[meta.ReplicaID](decoder),
	}
	switch r.Kind {
	case KindAppend:
		r.HardState, r.Entries = raftutil.DecodeHardState(decoder), raftutil.DecodeEntries(decoder)
	case KindSnapshot:
		if r.Snapshot = decoder.ReadBytes(); decoder.HasMore() {
			r.SnapshotAfter, r.IsStaged = wire.ReadInt[hlc.Timestamp](decoder), decoder.ReadBool()
		}
	case KindWatermarks:
		r.Watermarks = closedts.DecodeRecord(decoder)
	case KindExclusions:
		r.Exclusions, r.Uncovered = restartcheck.DecodeAbsences(decoder), restartcheck.DecodeUncoveredSpans(decoder)
	case KindUncovered:
		r.Uncovered = restartcheck.DecodeUncoveredSpans(decoder)
	case KindAcknowledgedCounter:
		r.Counter = wire.ReadInt[meta.DiskCounter](decoder)
	case KindIncarnations:
		for range decoder.ReadCount() {
			r.Incarnations = append(r.Incarnations, wire.ReadInt[uint64](decoder))
		}
	case KindDestroy:
	default:
		decoder.Fail()
	}
	return r, decoder.Finish()
}
