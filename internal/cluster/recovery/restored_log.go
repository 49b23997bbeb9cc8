package recovery

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

// The original cluster has run on since the copies were taken, and may have replaced their last entries and refused those writes.
// So a restore commits only the entries that can have been acknowledged before the first copy.

// findAcknowledgedEnd returns the last unapplied entry of the elected log r that can have been acknowledged.
// It is zero, or the end of a reported prefix or log. If r has no unapplied entry, it is the end of r.
func (s *survivors) findAcknowledgedEnd(r survivingReplica) (end replica.EntryID) {
	descriptor := r.Applied.Info.Descriptor
	// An earlier release reports no prefixes.
	lacksPrefixes := func(other survivingReplica) bool { return len(other.Logged) > 0 && len(other.Prefixes) == 0 }
	if len(r.Logged) == 0 || slices.ContainsFunc(s.replicas[descriptor.RangeID], lacksPrefixes) {
		return r.LastEntry
	}
	for _, prefix := range r.Prefixes {
		if limit := s.findAcknowledgementLimit(r, descriptor); limit.Index < prefix.LastEntry.Index {
			return slices.MaxFunc([]replica.EntryID{end, limit}, compareLogs)
		}
		end, descriptor = prefix.LastEntry, prefix.Copies[0].Info.Descriptor
	}
	return end
}

// findAcknowledgementLimit returns the last entry of r's log that can have been acknowledged under descriptor.
// Such an entry is on a quorum of its voters, and in every log that they can elect.
func (s *survivors) findAcknowledgementLimit(r survivingReplica, descriptor *meta.Descriptor) (limit replica.EntryID) {
	// No leader has replaced an entry that is still on the original disk of a voter which every quorum includes.
	if !s.reports[r.nodeID].IsCopy && !descriptor.HasQuorum(func(voter meta.Replica) bool { return voter.ID != r.ID }) {
		return r.LastEntry
	}
	replicas := s.replicas[descriptor.RangeID]
	for _, other := range replicas {
		if common := findLastCommonEntry(r, other); common.Index > limit.Index && s.mayBeOnQuorum(r, descriptor, common.Index) {
			limit = common
		}
	}
	for _, other := range replicas {
		if common := findLastCommonEntry(r, other); common.Index < limit.Index && s.canWinElection(descriptor, other.LastEntry) {
			limit = common
		}
	}
	return limit
}

// mayBeOnQuorum reports whether the voters that have r's log through index, or whose log is lost, are a quorum of descriptor.
func (s *survivors) mayBeOnQuorum(r survivingReplica, descriptor *meta.Descriptor, index meta.LogIndex) bool {
	return descriptor.HasQuorum(func(voter meta.Replica) bool {
		return s.isLogLost(descriptor.RangeID, voter) || slices.ContainsFunc(s.replicas[descriptor.RangeID], func(other survivingReplica) bool {
			return other.ID == voter.ID && max(findLastCommonEntry(r, other).Index, other.Applied.Index) >= index
		})
	})
}

// findLastCommonEntry returns the last entry that is in both logs. The result can be earlier, or zero, if one replica has applied that entry.
// Logs that have entries of the same term are equal through the earlier of those.
func findLastCommonEntry(a, b survivingReplica) (common replica.EntryID) {
	for _, entryOfA := range listPrefixEnds(a.ReplicaInventory) {
		for _, entryOfB := range listPrefixEnds(b.ReplicaInventory) {
			if index := min(entryOfA.Index, entryOfB.Index); entryOfA.Term == entryOfB.Term && index > common.Index {
				common = replica.EntryID{Index: index, Term: entryOfA.Term}
			}
		}
	}
	return common
}

func listPrefixEnds(r *store.ReplicaInventory) []replica.EntryID {
	ends := []replica.EntryID{r.LastEntry}
	for _, prefix := range r.Prefixes {
		ends = append(ends, prefix.LastEntry)
	}
	return ends
}

// truncateLog returns r as if its log ended at end, or nil if no reported prefix does.
func truncateLog(r *store.ReplicaInventory, end replica.EntryID) *store.ReplicaInventory {
	if r.LastEntry == end {
		return r
	}
	index := slices.IndexFunc(r.Prefixes, func(prefix store.LogPrefix) bool { return prefix.LastEntry == end })
	if index < 0 {
		return nil
	}
	truncated := *r
	truncated.LastEntry, truncated.Logged, truncated.Prefixes = end, r.Prefixes[index].Copies, r.Prefixes[:index+1]
	return &truncated
}
