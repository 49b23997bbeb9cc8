package store

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/snapshot"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
)

func (s *Store) initializeTransfers() {
	environment := snapshot.Environment{
		GetTime:         func() hlc.Instant { return s.now },
		RunInBackground: s.runInBackground,
		Send: func(to meta.NodeID, payload []byte) {
			if s.err == nil {
				s.deps.Network.Send(to, meta.ChannelSnapshot, payload)
			}
		},
	}
	s.outgoing = snapshot.Sender{
		Environment: environment, Source: &snapshotSource{store: s},
		MaxPieceBytes: s.config.SnapshotChunkBytes, BytesPerSecond: s.config.SnapshotBytesPerSecond,
	}
	s.incoming = snapshot.Receiver{
		Environment: environment, Destination: snapshotDestination{s},
		Versions: s.versions, MemoryBytes: s.config.IncomingSnapshotBytes, Logger: s.deps.Logger,
	}
}

func (s *Store) handleSnapshotMessage(from meta.NodeID, payload []byte) error {
	m, err := snapshot.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if m.IsReply() {
		s.outgoing.HandleReply(from, m)
	} else {
		s.incoming.HandleMessage(from, m)
	}
	return nil
}

func (r *localReplica) logSnapshot(sn *snapshot.Snapshot) {
	r.store.appendRecord(r, &logRecord{kind: recordSnapshot, snapshot: sn.Encoded, snapshotAfter: sn.After, isStaged: sn.IsStaged})
}

// persistSnapshot restarts the replica's entries after a snapshot, and appends it to the log unless a checkpoint has done so.
func (r *localReplica) persistSnapshot(sn *snapshot.Snapshot) {
	if !sn.IsStaged {
		r.logSnapshot(sn)
	}
	r.group.ResetLog(sn.State.AppliedIndex, sn.State.AppliedTerm)
}

// installSnapshot replaces the replica's data and state. Readers continue meanwhile:
// what they may read under the restricted view is the same before and after.
func (r *localReplica) installSnapshot(sn *snapshot.Snapshot) {
	s, previous := r.store, r.state.Descriptor
	if sn.After != 0 && sn.After != r.state.LastWrite {
		s.recordFatalError(fmt.Errorf("a snapshot of range %d continues timestamp %d, but the last write is at %d", r.getRangeID(), sn.After, r.state.LastWrite))
		return
	}
	sn.State.CollectionThreshold = max(sn.State.CollectionThreshold, r.state.CollectionThreshold)
	r.restrictView(sn.State.Descriptor, sn.State.CollectionThreshold)

	s.commitBatch()
	if sn.IsStaged {
		r.publishStage(sn)
	} else {
		r.importChunks(sn)
	}
	r.deleteSavedRequests()
	r.machine = replica.Machine{State: sn.State}
	s.recordFatalError(r.machine.LoadRecords(sn.Records))
	r.markDirty()
	s.commitBatch()

	r.recordMissedSplits(previous.Span)
	r.handleDescriptorChange(previous)
	r.resumeMaintenance()
	s.counts.SnapshotCount++
}

func (r *localReplica) importChunks(sn *snapshot.Snapshot) {
	s, span := r.store, sn.State.Descriptor.Span
	if sn.After == 0 {
		s.recordFatalError(s.pipeline.batch.clearData(r.state.Descriptor.Span))
	} else {
		s.requests.ClearSpan(span)
	}
	for _, chunk := range sn.VersionChunks {
		s.recordFatalError(s.pipeline.batch.Import(span, chunk))
	}
	for _, chunk := range sn.RequestChunks {
		s.recordFatalError(requeststore.VisitChunk(span, chunk, s.pipeline.batch.WriteRequest))
	}
}
