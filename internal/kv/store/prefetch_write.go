package store

import (
	"iter"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// replicaParts selects what, beyond the applied state and the promises, the work on a replica will touch.
// Each cache line costs about 25 ns even when prefetched.
type replicaParts uint8

const (
	partDescriptor replicaParts = 1 << iota
	partView
	// partLeadership is a leader's own state, and its last index.
	partLeadership
	// partReplication is the Raft group with the ends of its log and of a leader's proposals.
	partReplication
	// partNextEntry is the data of the next entry to apply, and the end of the retry records.
	partNextEntry
	// partWrites is the writes of the leader's oldest proposal.
	partWrites
	// partRecords is the retry records and their saved chunks.
	partRecords

	partsForMessages = partDescriptor | partLeadership | partReplication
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
		prefetch.LoadBytes(unsafe.Pointer(r), int(unsafe.Offsetof(r.search)))
		if parts&(partReplication|partRecords) != 0 {
			prefetch.LoadObject(&r.search)
			r.group.PrefetchState()
		}
		if parts&partRecords != 0 {
			prefetch.LoadObject(&r.savedRequests)
		}
	}
	for _, r := range replicas {
		if parts&partDescriptor != 0 {
			r.state.Descriptor.Prefetch()
		}
		if parts&partLeadership != 0 && r.leader != nil {
			prefetch.LoadObject(r.leader)
			r.group.PrefetchLeader()
		}
		if v := r.view.Load(); parts&partView != 0 && v != nil {
			prefetch.LoadObject(&v.closed)
			prefetch.LoadObject(&v.info)
		}
		if parts&partReplication != 0 {
			r.group.PrefetchLogEnds()
		}
		if parts&partRecords != 0 {
			r.savedRequests.PrefetchChunks()
			r.machine.Retries.PrefetchRecords()
		}
	}
	if parts&partReplication == 0 {
		return
	}
	for _, r := range replicas {
		if r.leader != nil {
			r.leader.proposals.PrefetchEnds()
		}
		if parts&partNextEntry != 0 {
			prefetch.LoadSlice(r.group.GetNextEntryData())
			r.machine.Retries.PrefetchEnd()
		}
	}
	for _, r := range replicas {
		if parts&partWrites != 0 && r.leader != nil && r.leader.proposals.GetLength() > 0 {
			prefetch.LoadSlice(r.leader.proposals.GetAll()[0].writes)
		}
	}
}
