package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/closedts"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

type recordKind uint8

const (
	// recordAppend sets the hard state, and replaces the replica's log from its first entry on.
	recordAppend recordKind = iota
	// recordSnapshot replaces the replica, or creates it. Keeping the data in the log makes a
	// small snapshot durable with the next group commit. That of a staged one is in the engine; see adoption.
	recordSnapshot
	// recordDestroy deletes the replica.
	recordDestroy
	// recordWatermarks saves closed timestamps. It belongs to no replica.
	recordWatermarks
	// recordExclusions replaces the excluded nodes and the spans that they do not cover, to which recordUncovered adds. Both belong to no replica.
	recordExclusions
	recordUncovered
	// recordAcknowledgedCounter has the disk counter of a committed heartbeat. It belongs to no replica.
	recordAcknowledgedCounter
	// recordIncarnations replaces the incarnations of the node's last processes. It belongs to no replica.
	recordIncarnations
)

// logRecord is one record of the node's shared log. Replaying the records in order, and applying
// entries as soon as a hard state commits them, repeats everything that the engine may have lost.
type logRecord struct {
	kind      recordKind
	rangeID   meta.RangeID
	replicaID meta.ReplicaID

	hardState    raftpb.HardState             // recordAppend
	entries      []raftpb.Entry               // recordAppend
	snapshot     []byte                       // recordSnapshot
	watermarks   closedts.Record              // recordWatermarks
	exclusions   restartcheck.Absences        // recordExclusions
	uncovered    []restartcheck.UncoveredSpan // recordExclusions and recordUncovered
	counter      meta.DiskCounter             // recordAcknowledgedCounter
	incarnations []uint64                     // recordIncarnations
	// These are the fields of snapshot.Snapshot. A recordSnapshot of format 1 ends before them.
	snapshotAfter hlc.Timestamp
	isStaged      bool
}

// AppendTo implements wire.Appender.
func (l *logRecord) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, l.kind), l.rangeID), l.replicaID)
	switch l.kind {
	case recordAppend:
		buffer = raftutil.AppendEntries(raftutil.AppendHardState(buffer, l.hardState), l.entries)
	case recordSnapshot:
		if buffer = wire.AppendBytes(buffer, l.snapshot); l.snapshotAfter != 0 || l.isStaged {
			buffer = wire.AppendBool(wire.AppendInt(buffer, l.snapshotAfter), l.isStaged)
		}
	case recordWatermarks:
		buffer = l.watermarks.AppendTo(buffer)
	case recordExclusions:
		buffer = restartcheck.AppendUncoveredSpans(l.exclusions.AppendTo(buffer), l.uncovered)
	case recordUncovered:
		buffer = restartcheck.AppendUncoveredSpans(buffer, l.uncovered)
	case recordAcknowledgedCounter:
		buffer = wire.AppendInt(buffer, l.counter)
	case recordIncarnations:
		buffer = wire.AppendInt(buffer, len(l.incarnations))
		for _, incarnation := range l.incarnations {
			buffer = wire.AppendInt(buffer, incarnation)
		}
	case recordDestroy:
	}
	return buffer
}

// decodeLogRecord returns a record whose snapshot aliases encoded.
func decodeLogRecord(encoded []byte) (logRecord, error) {
	decoder := wire.NewDecoder(encoded)
	l := logRecord{
		kind:      wire.ReadInt[recordKind](decoder),
		rangeID:   wire.ReadInt[meta.RangeID](decoder),
		replicaID: wire.ReadInt[meta.ReplicaID](decoder),
	}
	switch l.kind {
	case recordAppend:
		l.hardState, l.entries = raftutil.DecodeHardState(decoder), raftutil.DecodeEntries(decoder)
	case recordSnapshot:
		if l.snapshot = decoder.ReadBytes(); decoder.HasMore() {
			l.snapshotAfter, l.isStaged = wire.ReadInt[hlc.Timestamp](decoder), decoder.ReadBool()
		}
	case recordWatermarks:
		l.watermarks = closedts.DecodeRecord(decoder)
	case recordExclusions:
		l.exclusions, l.uncovered = restartcheck.DecodeAbsences(decoder), restartcheck.DecodeUncoveredSpans(decoder)
	case recordUncovered:
		l.uncovered = restartcheck.DecodeUncoveredSpans(decoder)
	case recordAcknowledgedCounter:
		l.counter = wire.ReadInt[meta.DiskCounter](decoder)
	case recordIncarnations:
		for range decoder.ReadCount() {
			l.incarnations = append(l.incarnations, wire.ReadInt[uint64](decoder))
		}
	case recordDestroy:
	default:
		decoder.Fail()
	}
	return l, decoder.Finish()
}
