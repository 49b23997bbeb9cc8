package store

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// expiryTracker keeps the highest expiry of logged writes. Each can be acknowledged before this node applies it.
type expiryTracker struct {
	lastExpiry hlc.Timestamp
	command    replica.Command
}

func (t *expiryTracker) recordWrite(write *replica.StampedWrite) {
	t.lastExpiry = max(t.lastExpiry, write.GetExpiresAt(write.Timestamp))
	if write.Step != nil {
		for i := range write.Step.Part.Writes {
			converted := write.Step.Part.Writes[i].ConvertToWrite()
			t.lastExpiry = max(t.lastExpiry, converted.GetExpiresAt(write.Timestamp))
		}
	}
}

func (t *expiryTracker) recordEntries(entries []raftpb.Entry) {
	for i := range entries {
		// The applier reports an error if the entry commits.
		if replica.DecodeEntry(&entries[i], &t.command) == nil {
			for j := range t.command.Writes {
				t.recordWrite(&t.command.Writes[j])
			}
		}
		clear(t.command.Writes) // They alias the entry's data.
	}
}

func (t *expiryTracker) recordUndecidedWrites(r *localReplica) {
	for _, part := range r.machine.Transactions.ListPrepared() {
		t.recordWrite(&part.StampedWrite)
	}
	t.recordEntries(r.group.Log.GetEntriesAfter(r.state.AppliedIndex))
}

// findLastLoggedExpiry returns the highest expiry of the stored, prepared and logged rows. After a crash, each can be an acknowledged one.
func (s *Store) findLastLoggedExpiry() hlc.Timestamp {
	tracker := expiryTracker{lastExpiry: s.storage.versions.GetLastExpiry()}
	s.replicas.visitAll(tracker.recordUndecidedWrites)
	return tracker.lastExpiry
}

// getReportedExpiry returns meta.CollectionReport.LastExpiry. Until a heartbeat is answered, it omits the rows that have arrived since Open:
// the system group takes that report for the rows from before any step of the cluster time that the node has missed.
func (s *Store) getReportedExpiry() hlc.Timestamp {
	if !s.deps.Time.GetReading(s.now).HasSample() {
		return s.merges.expiryAtOpen
	}
	tracker := expiryTracker{lastExpiry: max(s.storage.versions.GetLastExpiry(), s.merges.expiryAtOpen)}
	for rangeID := range s.pipeline.appendedRanges {
		if r := s.replicas.GetReplica(rangeID); r != nil && (r.group.Log.GetLastIndex() > r.state.AppliedIndex || r.machine.Transactions.HasPrepared()) {
			tracker.recordUndecidedWrites(r)
		} else {
			delete(s.pipeline.appendedRanges, rangeID)
		}
	}
	return tracker.lastExpiry
}
