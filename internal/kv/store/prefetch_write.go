package store

import (
	"iter"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/raftdriver"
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
	// partNextEntry is what the apply of the next entry touches, if that is committed: its data, the view,
	// the end of the retry records and the writes of the leader's oldest proposal.
	partNextEntry
	// partWaitingWrite is the oldest write that waits to be proposed.
	partWaitingWrite
	// partRecords is the retry records and their saved chunks.
	partRecords

	partsForMessages = partDescriptor | partLeadership | partReplication
	partsForApply    = partsForMessages | partNextEntry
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

// prefetchForWork requests one level of pointers at a time, so that the misses of a level overlap.
func prefetchForWork(replicas []*localReplica, parts replicaParts) {
	var batch prefetch.Batch
	for _, r := range replicas {
		r.prefetchFields(&batch, parts)
	}
	batch.Load()
	for _, r := range replicas {
		r.prefetchReferents(&batch, parts)
	}
	if batch.Load(); parts&partReplication == 0 {
		return
	}
	for _, r := range replicas {
		if r.leader != nil {
			r.leader.proposals.PrefetchEnds(&batch)
		}
		if entry := r.findEntryToPrefetch(parts); entry != nil {
			prefetch.AddSlice(&batch, entry.Data)
		} else if parts&partNextEntry != 0 && r.leader != nil {
			prefetch.AddSlice(&batch, r.group.FindDataToSend())
		}
		prefetch.AddObject(&batch, r.findWriteToPrefetch(parts))
	}
	batch.Load()
	for _, r := range replicas {
		if r.leader != nil && r.leader.proposals.GetLength() > 0 && r.findEntryToPrefetch(parts) != nil {
			prefetch.AddSlice(&batch, r.leader.proposals.GetAll()[0].writes)
		}
		if write := r.findWriteToPrefetch(parts); write != nil {
			prefetchContent(&batch, write)
		}
	}
	batch.Load()
}

func (r *localReplica) findEntryToPrefetch(parts replicaParts) *raftpb.Entry {
	if parts&partNextEntry == 0 {
		return nil
	}
	return r.group.FindEntryToApply()
}

func (r *localReplica) findWriteToPrefetch(parts replicaParts) *meta.Write {
	if parts&partWaitingWrite == 0 || r.waiting == nil || len(r.waiting.writes) == 0 {
		return nil
	}
	return r.waiting.writes[0].write
}

// prefetchWrites is for an entry of several writes.
func prefetchWrites(writes []pendingWrite) {
	var batch prefetch.Batch
	for i := range writes {
		prefetch.AddObject(&batch, writes[i].write)
	}
	batch.Load()
	for i := range writes {
		prefetchContent(&batch, writes[i].write)
	}
	batch.Load()
}

func prefetchContent(batch *prefetch.Batch, write *meta.Write) {
	prefetch.AddSlice(batch, write.Key)
	prefetch.AddSlice(batch, write.Value)
}

func (r *localReplica) prefetchFields(batch *prefetch.Batch, parts replicaParts) {
	if parts&(partReplication|partRecords) == 0 {
		batch.AddBytes(unsafe.Pointer(r), int(unsafe.Offsetof(r.search)))
		return
	}
	batch.AddBytes(unsafe.Pointer(r), int(unsafe.Offsetof(r.group))+raftdriver.CommonFieldBytes)
	if parts&partRecords != 0 {
		prefetch.AddObject(batch, &r.savedRequests)
	}
}

// prefetchReferents prefetches the objects to which the replica's fields point.
func (r *localReplica) prefetchReferents(batch *prefetch.Batch, parts replicaParts) {
	if parts&partDescriptor != 0 {
		r.state.Descriptor.Prefetch(batch)
	}
	if parts&partLeadership != 0 && r.leader != nil {
		prefetch.AddObject(batch, r.leader)
		r.group.PrefetchLeader(batch)
	}
	if parts&partReplication != 0 {
		r.group.PrefetchLogEnds(batch)
	}
	if entry := r.findEntryToPrefetch(parts); entry != nil {
		prefetch.AddObject(batch, entry)
		r.machine.Retries.PrefetchEnd(batch)
		parts |= partView
	}
	if v := r.view.Load(); parts&partView != 0 && v != nil {
		batch.AddBytes(unsafe.Pointer(v), int(unsafe.Offsetof(v.Info)+unsafe.Sizeof(v.Info)))
	}
	if parts&partRecords != 0 {
		r.savedRequests.PrefetchChunks(batch)
		r.machine.Retries.PrefetchRecords(batch)
	}
}
