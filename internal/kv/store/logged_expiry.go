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

// undecidedSet has the replicas whose log or prepared parts may hold writes that storage lacks.
// Every write adds and removes its replica, which touches only recently used slots.
type undecidedSet struct {
	// slots has nil at the indexes in freeSlots.
	slots     []*localReplica
	freeSlots []int32
}

func (u *undecidedSet) addReplica(r *localReplica) {
	if r.undecidedSlot != 0 {
		return
	}
	if last := len(u.freeSlots) - 1; last >= 0 {
		r.undecidedSlot, u.freeSlots = u.freeSlots[last]+1, u.freeSlots[:last]
		u.slots[r.undecidedSlot-1] = r
	} else {
		u.slots = append(u.slots, r)
		r.undecidedSlot = int32(len(u.slots))
	}
}

// removeIfDecided reports whether r has no undecided write.
func (u *undecidedSet) removeIfDecided(r *localReplica) bool {
	isDecided := r.isDestroyed() || r.group.Log.GetLastIndex() <= r.state.AppliedIndex && !r.machine.Transactions.HasPrepared()
	if isDecided && r.undecidedSlot != 0 {
		u.slots[r.undecidedSlot-1], u.freeSlots, r.undecidedSlot = nil, append(u.freeSlots, r.undecidedSlot-1), 0
	}
	return isDecided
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
	for _, r := range s.pipeline.undecided.slots {
		if r != nil && !s.pipeline.undecided.removeIfDecided(r) {
			tracker.recordUndecidedWrites(r)
		}
	}
	return tracker.lastExpiry
}
