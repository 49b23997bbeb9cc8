package store

import (
	"iter"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// prefetchDepth says how much of a replica the work on it will touch.
type prefetchDepth uint8

const (
	// depthState covers the applied state, the descriptor and the view.
	depthState prefetchDepth = iota
	// depthSave adds the retry records and their saved chunks. The later depths do not include it.
	depthSave
	// depthRaft adds the end of the log, and the leader's followers and proposals.
	depthRaft
	// depthApply adds the next entry to apply, and the retry records.
	depthApply
)

// visitPrefetched yields items in order, each after a prefetch of its replica, which may be nil.
// A range's last work was usually long enough ago that none of its some 20 objects is in the cache.
func visitPrefetched[T any](items []T, depth prefetchDepth, getReplica func(*T) *localReplica) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		var buffer [prefetch.GroupSize]*localReplica
		for start := 0; start < len(items); start += len(buffer) {
			group, replicas := items[start:min(start+len(buffer), len(items))], buffer[:0]
			for i := range group {
				if r := getReplica(&group[i]); r != nil {
					replicas = append(replicas, r)
				}
			}
			prefetchForWork(replicas, depth)
			for i := range group {
				if !yield(&group[i]) {
					return
				}
			}
		}
	}
}

// visitReplicasPrefetched is visitPrefetched for a list of replicas.
func visitReplicasPrefetched(replicas []*localReplica, depth prefetchDepth) iter.Seq[*localReplica] {
	return func(yield func(*localReplica) bool) {
		for r := range visitPrefetched(replicas, depth, func(r **localReplica) *localReplica { return *r }) {
			if !yield(*r) {
				return
			}
		}
	}
}

// prefetchForWork requests one level of pointers per loop, so that the misses of a level overlap.
func prefetchForWork(replicas []*localReplica, depth prefetchDepth) {
	for _, r := range replicas {
		prefetch.LoadObject(r)
	}
	for _, r := range replicas {
		prefetch.LoadObject(r.state.Descriptor)
		prefetch.LoadObject(r.view.Load())
		prefetch.LoadObject(r.leader)
		if depth >= depthRaft {
			r.group.PrefetchLastEntries()
		} else if depth == depthSave {
			prefetch.LoadSlice(r.savedRequests.chunks)
			r.machine.Retries.PrefetchRecords()
		}
	}
	for _, r := range replicas {
		prefetch.LoadSlice(r.state.Descriptor.Replicas)
		if depth != depthRaft {
			prefetch.LoadSlice(r.state.Descriptor.Span.Start)
			prefetch.LoadSlice(r.state.Descriptor.Span.End)
		}
		if depth >= depthRaft && r.leader != nil {
			prefetch.LoadSlice(r.leader.followers)
			prefetch.LoadSlice(r.leader.proposals)
		}
		if depth == depthApply {
			prefetch.LoadSlice(r.group.GetNextEntryData())
			r.machine.Retries.PrefetchEnd()
		}
	}
}
