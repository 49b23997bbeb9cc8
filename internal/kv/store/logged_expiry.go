package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
)

// findLastLoggedExpiry returns the highest expiry of the stored, prepared and logged rows. After a crash, each can be an acknowledged one.
func (s *Store) findLastLoggedExpiry() hlc.Timestamp {
	last := s.storage.versions.GetLastExpiry()
	addWrite := func(write *replica.StampedWrite) {
		last = max(last, write.GetExpiresAt(write.Timestamp))
		if write.Step != nil {
			for i := range write.Step.Part.Writes {
				converted := write.Step.Part.Writes[i].ConvertToWrite()
				last = max(last, converted.GetExpiresAt(write.Timestamp))
			}
		}
	}
	var command replica.Command
	s.replicas.visitAll(func(r *localReplica) {
		for _, part := range r.machine.Transactions.ListPrepared() {
			addWrite(&part.StampedWrite)
		}
		for _, entry := range r.group.Log.GetEntriesAfter(r.state.AppliedIndex) {
			if replica.DecodeEntry(&entry, &command) != nil {
				continue // The applier reports the error if the entry commits.
			}
			for i := range command.Writes {
				addWrite(&command.Writes[i])
			}
		}
	})
	return last
}

// getReportedExpiry returns meta.CollectionReport.LastExpiry. Until a heartbeat is answered, it omits the rows that have arrived since Open:
// the system group takes that report for the rows from before any step of the cluster time that the node has missed.
func (s *Store) getReportedExpiry() hlc.Timestamp {
	if !s.deps.Time.GetReading(s.now).HasSample() {
		return s.merges.expiryAtOpen
	}
	return s.storage.versions.GetLastExpiry()
}
