package store

import (
	"iter"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// replicaParts selects the objects, beyond the localReplica itself, that the work on a replica will touch.
// Each costs a miss in the cache and one in the TLB.
type replicaParts uint8

const (
	partDescriptor replicaParts = 1 << iota
	partView
	// partReplication is the end of the log, and the leader's followers and proposals.
	partReplication
	// partNextEntry is the data of the next entry to apply, and the end of the retry records.
	partNextEntry
	// partWrites is the writes of the leader's oldest proposal.
	partWrites
	// partRecords is the retry records and their saved chunks.
	partRecords

	partsForMessages = partDescriptor | partReplication
	partsForApply    = partsForMessages | partView | partNextEntry | partWrites
)

// visitPrefetched yields items in order, each after a prefetch of its replica, which may be nil.
// A range's last work was usually long enough ago that none of its objects is in the cache.
func visitPrefetched[T any](items []T, parts replicaParts, getReplica func(*T) *localReplica) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		var buffer [prefetch.GroupSize]*localReplica
		for start := 0; start < len(items); start += len(buffer) {
			group, replicas := items[start:min(start+len(buffer), len(items))], buffer[:0]
			for i := range group {
				if r := getReplica(&group[i]); r != nil {
					replicas = append(replicas, r)
				}
			}
			prefetchForWork(replicas, parts)
			for i := range group {
				if !yield(&group[i]) {
					return
				}
			}
		}
	}
}

// visitReplicasPrefetched is visitPrefetched for a list of replicas.
func visitReplicasPrefetched(replicas []*localReplica, parts replicaParts) iter.Seq[*localReplica] {
	return func(yield func(*localReplica) bool) {
		for r := range visitPrefetched(replicas, parts, func(r **localReplica) *localReplica { return *r }) {
			if !yield(*r) {
				return
			}
		}
	}
}

// prefetchForWork requests one level of pointers per loop, so that the misses of a level overlap.
func prefetchForWork(replicas []*localReplica, parts replicaParts) {
	for _, r := range replicas {
		prefetch.LoadObject(r)
	}
	for _, r := range replicas {
		if parts&partDescriptor != 0 {
			r.state.Descriptor.Prefetch()
			prefetch.LoadObject(r.leader)
		}
		if v := r.view.Load(); parts&partView != 0 && v != nil {
			prefetch.LoadObject(&v.closed)
			prefetch.LoadObject(&v.info)
		}
		if parts&partReplication != 0 {
			r.group.PrefetchLastEntries()
		}
		if parts&partRecords != 0 {
			prefetch.LoadSlice(r.savedRequests.chunks)
			r.machine.Retries.PrefetchRecords()
		}
	}
	if parts&partReplication == 0 {
		return
	}
	for _, r := range replicas {
		if r.leader != nil {
			prefetch.LoadSlice(r.leader.proposals)
		}
		if parts&partNextEntry != 0 {
			prefetch.LoadSlice(r.group.GetNextEntryData())
			r.machine.Retries.PrefetchEnd()
		}
	}
	for _, r := range replicas {
		if parts&partWrites != 0 && r.leader != nil && len(r.leader.proposals) > 0 {
			prefetch.LoadSlice(r.leader.proposals[0].writes)
		}
	}
}
