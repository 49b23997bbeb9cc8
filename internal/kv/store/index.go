package store

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// replicaIndex finds replicas by range ID and by key. Lookups are safe for concurrent use.
// The spans of its replicas never overlap, and a replica's start key never changes.
type replicaIndex struct {
	*environment

	// byID is a two-level array, since range IDs are dense. A lookup costs one cache miss, where a
	// concurrent map costs five. The first level is replaced when it changes.
	byID atomic.Pointer[[]*indexPage]

	_ cacheLinePadding // keeps what readers write out of the cache line of byID
	// pointReadCount selects the reads of ReadPoints that are sampled. A counter per replica would cost each a cache miss.
	pointReadCount atomic.Uint32
	mutex          sync.RWMutex
	byStart        *btree.BTreeG[indexEntry]
	former         formerRanges
}

const indexPageSize = 512

type indexPage [indexPageSize]indexSlot

// indexSlot repeats the replica's view, so that a read needs no cache line of the replica itself.
type indexSlot struct {
	replica atomic.Pointer[localReplica]
	view    atomic.Pointer[view]
}

type indexEntry struct {
	start   []byte
	replica *localReplica
}

func (ix *replicaIndex) initializeIndex() {
	ix.byID.Store(new([]*indexPage))
	ix.byStart = btree.NewG(32, func(a, b indexEntry) bool { return bytes.Compare(a.start, b.start) < 0 })
}

func (ix *replicaIndex) insertReplica(r *localReplica) {
	ix.getOrCreateSlot(r.getRangeID()).replica.Store(r)
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	ix.byStart.ReplaceOrInsert(indexEntry{start: r.state.Descriptor.Span.Start, replica: r})
}

func (ix *replicaIndex) removeReplica(r *localReplica) {
	ix.setView(r, nil)
	ix.getOrCreateSlot(r.getRangeID()).replica.Store(nil)
	ix.mutex.Lock()
	defer ix.mutex.Unlock()
	ix.byStart.Delete(indexEntry{start: r.state.Descriptor.Span.Start})
}

func (ix *replicaIndex) getReplica(rangeID meta.RangeID) *localReplica {
	if slot := ix.findSlot(rangeID); slot != nil {
		return slot.replica.Load()
	}
	return nil
}

// setView does nothing if r has been removed.
func (ix *replicaIndex) setView(r *localReplica, v *view) {
	if slot := ix.findSlot(r.getRangeID()); slot != nil && slot.replica.Load() == r {
		slot.view.Store(v)
	}
}

func (ix *replicaIndex) findSlot(rangeID meta.RangeID) *indexSlot {
	if page := ix.findPage(rangeID); page != nil {
		return &page[rangeID%indexPageSize]
	}
	return nil
}

func (ix *replicaIndex) findPage(rangeID meta.RangeID) *indexPage {
	if pages := *ix.byID.Load(); rangeID/indexPageSize < meta.RangeID(len(pages)) {
		return pages[rangeID/indexPageSize]
	}
	return nil
}

func (ix *replicaIndex) getOrCreateSlot(rangeID meta.RangeID) *indexSlot {
	if ix.findPage(rangeID) == nil {
		old := *ix.byID.Load()
		pages := make([]*indexPage, max(len(old), int(rangeID/indexPageSize)+1))
		copy(pages, old)
		pages[rangeID/indexPageSize] = new(indexPage)
		ix.byID.Store(&pages)
	}
	return ix.findSlot(rangeID)
}

// findPreceding returns the replica with the highest start at or below key. It may end before key.
func (ix *replicaIndex) findPreceding(key []byte) (found *localReplica) {
	ix.mutex.RLock()
	defer ix.mutex.RUnlock()
	ix.byStart.DescendLessOrEqual(indexEntry{start: key}, func(entry indexEntry) bool {
		found = entry.replica
		return false
	})
	return found
}

// visitFrom visits the replicas in key order, from the one that findPreceding returns, until visit returns false.
func (ix *replicaIndex) visitFrom(key []byte, visit func(indexEntry) bool) {
	ix.mutex.RLock()
	defer ix.mutex.RUnlock()
	first := indexEntry{start: key}
	ix.byStart.DescendLessOrEqual(first, func(entry indexEntry) bool {
		first = entry
		return false
	})
	ix.byStart.AscendGreaterOrEqual(first, visit)
}

// prefetchViews prefetches the replicas and views of up to prefetch.GroupSize ranges. It is safe for concurrent use.
func (ix *replicaIndex) prefetchViews(rangeIDs []meta.RangeID) {
	for _, rangeID := range rangeIDs {
		if slot := ix.findSlot(rangeID); slot != nil {
			prefetch.LoadObject(slot.view.Load())
			if r := slot.replica.Load(); r != nil {
				prefetch.LoadObject(&r.view)
			}
		}
	}
	for _, rangeID := range rangeIDs {
		if slot := ix.findSlot(rangeID); slot != nil {
			if v := slot.view.Load(); v != nil {
				prefetch.LoadObject(v.info.Descriptor)
			}
		}
	}
}

// The remaining methods run on the store's thread, the only writer, and so need no lock.

// overlapsOther reports whether the descriptor's span overlaps the replica of another range.
func (ix *replicaIndex) overlapsOther(descriptor *meta.Descriptor) (overlaps bool) {
	if r := ix.findPreceding(descriptor.Span.Start); r != nil && r.getRangeID() != descriptor.RangeID {
		overlaps = r.state.Descriptor.Span.Overlaps(descriptor.Span)
	}
	ix.byStart.AscendGreaterOrEqual(indexEntry{start: descriptor.Span.Start}, func(entry indexEntry) bool {
		if entry.replica.getRangeID() == descriptor.RangeID {
			return true
		}
		overlaps = overlaps || descriptor.Span.EndsAfter(entry.start)
		return false
	})
	return overlaps
}

func (ix *replicaIndex) getCount() int { return ix.byStart.Len() }

// visitAll is for events that concern every replica of the node, such as a new epoch.
func (ix *replicaIndex) visitAll(visit func(*localReplica)) {
	group := make([]*localReplica, 0, prefetch.GroupSize)
	visitGroup := func() {
		for _, r := range group {
			visit(r)
		}
		group = group[:0]
	}
	ix.byStart.Ascend(func(entry indexEntry) bool {
		prefetch.LoadObject(&entry.replica.machine.State)
		if group = append(group, entry.replica); len(group) == cap(group) {
			visitGroup()
		}
		return true
	})
	visitGroup()
}

// findReplica returns the readable replica of rangeID or, if that is zero, of key. It is safe for concurrent use.
func (ix *replicaIndex) findReplica(rangeID meta.RangeID, key []byte) *localReplica {
	var r *localReplica
	if rangeID != 0 {
		r = ix.getReplica(rangeID)
	} else {
		r = ix.findPreceding(key)
	}
	if r == nil {
		return nil
	}
	if v := r.view.Load(); v == nil || rangeID == 0 && !v.info.Descriptor.Span.EndsAfter(key) {
		return nil
	}
	return r
}

func (ix *replicaIndex) findRange(key []byte) (meta.RangeInfo, bool) {
	if r := ix.findReplica(0, key); r != nil {
		if v := r.view.Load(); v != nil && v.info.Descriptor.Span.ContainsKey(key) {
			return v.info, true
		}
	}
	return meta.RangeInfo{}, false
}

// visitNamedReplicas visits the replica of each range, or nil, in order. It is safe for concurrent use.
func (ix *replicaIndex) visitNamedReplicas(ranges []meta.RangeGeneration, visit func(index int, r *localReplica)) {
	index := 0
	for group := range slices.Chunk(ranges, prefetch.GroupSize) {
		var rangeIDs [prefetch.GroupSize]meta.RangeID
		for i, named := range group {
			rangeIDs[i] = named.RangeID
		}
		ix.prefetchViews(rangeIDs[:len(group)])
		for _, named := range group {
			visit(index, ix.getReplica(named.RangeID))
			index++
		}
	}
}

// postToReplica runs task on the store's thread with the replica of rangeID, or else of key.
func (ix *replicaIndex) postToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) {
	ix.postTask(ix.bindToReplica(rangeID, key, fail, task))
}

// bindToReplica returns the task that postToReplica posts.
func (ix *replicaIndex) bindToReplica(rangeID meta.RangeID, key []byte, fail func(*meta.Error), task func(*localReplica)) func() {
	return func() {
		if r := ix.findReplica(rangeID, key); r != nil {
			task(r)
		} else {
			fail(ix.newNoReplicaError(rangeID))
		}
	}
}
