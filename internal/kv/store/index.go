package store

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// replicaIndex finds replicas by range ID and by key. Lookups are safe for concurrent use.
// The spans of its replicas never overlap, and a replica's start key never changes.
type replicaIndex struct {
	// byID is a two-level array, since range IDs are dense. A lookup costs one cache miss, where a
	// concurrent map costs five. The first level is replaced when it changes.
	byID atomic.Pointer[[]*indexPage]

	_ [128]byte // keeps what readers write out of the cache line of byID
	// pointReadCount selects the reads of ReadPoints that are sampled. A counter per replica would cost each a cache miss.
	pointReadCount atomic.Uint32
	mutex          sync.RWMutex
	byStart        *btree.BTreeG[indexEntry]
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

func (x *replicaIndex) initializeIndex() {
	x.byID.Store(new([]*indexPage))
	x.byStart = btree.NewG(32, func(a, b indexEntry) bool { return bytes.Compare(a.start, b.start) < 0 })
}

func (x *replicaIndex) insertReplica(r *localReplica) {
	x.getOrCreateSlot(r.getRangeID()).replica.Store(r)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.byStart.ReplaceOrInsert(indexEntry{start: r.state.Descriptor.Span.Start, replica: r})
}

func (x *replicaIndex) removeReplica(r *localReplica) {
	x.setView(r, nil)
	x.getOrCreateSlot(r.getRangeID()).replica.Store(nil)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.byStart.Delete(indexEntry{start: r.state.Descriptor.Span.Start})
}

func (x *replicaIndex) getReplica(rangeID meta.RangeID) *localReplica {
	if slot := x.findSlot(rangeID); slot != nil {
		return slot.replica.Load()
	}
	return nil
}

// setView does nothing if r has been removed.
func (x *replicaIndex) setView(r *localReplica, v *view) {
	if slot := x.findSlot(r.getRangeID()); slot != nil && slot.replica.Load() == r {
		slot.view.Store(v)
	}
}

func (x *replicaIndex) findSlot(rangeID meta.RangeID) *indexSlot {
	if page := x.findPage(rangeID); page != nil {
		return &page[rangeID%indexPageSize]
	}
	return nil
}

func (x *replicaIndex) findPage(rangeID meta.RangeID) *indexPage {
	if pages := *x.byID.Load(); rangeID/indexPageSize < meta.RangeID(len(pages)) {
		return pages[rangeID/indexPageSize]
	}
	return nil
}

func (x *replicaIndex) getOrCreateSlot(rangeID meta.RangeID) *indexSlot {
	if x.findPage(rangeID) == nil {
		old := *x.byID.Load()
		pages := make([]*indexPage, max(len(old), int(rangeID/indexPageSize)+1))
		copy(pages, old)
		pages[rangeID/indexPageSize] = new(indexPage)
		x.byID.Store(&pages)
	}
	return x.findSlot(rangeID)
}

// findPreceding returns the replica with the highest start at or below key. It may end before key.
func (x *replicaIndex) findPreceding(key []byte) (found *localReplica) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.byStart.DescendLessOrEqual(indexEntry{start: key}, func(entry indexEntry) bool {
		found = entry.replica
		return false
	})
	return found
}

// visitFrom visits the replicas in key order, from the one that findPreceding returns, until visit returns false.
func (x *replicaIndex) visitFrom(key []byte, visit func(indexEntry) bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	first := indexEntry{start: key}
	x.byStart.DescendLessOrEqual(first, func(entry indexEntry) bool {
		first = entry
		return false
	})
	x.byStart.AscendGreaterOrEqual(first, visit)
}

// prefetchViews prefetches the replicas and views of up to prefetch.GroupSize ranges. It is safe for concurrent use.
func (x *replicaIndex) prefetchViews(rangeIDs []meta.RangeID) {
	for _, rangeID := range rangeIDs {
		if slot := x.findSlot(rangeID); slot != nil {
			prefetch.LoadObject(slot.view.Load())
			if r := slot.replica.Load(); r != nil {
				prefetch.LoadObject(&r.view)
			}
		}
	}
	for _, rangeID := range rangeIDs {
		if slot := x.findSlot(rangeID); slot != nil {
			if v := slot.view.Load(); v != nil {
				prefetch.LoadObject(v.info.Descriptor)
			}
		}
	}
}

// The remaining methods run on the store's thread, the only writer, and so need no lock.

// overlapsOther reports whether the descriptor's span overlaps the replica of another range.
func (x *replicaIndex) overlapsOther(descriptor *meta.Descriptor) (overlaps bool) {
	if r := x.findPreceding(descriptor.Span.Start); r != nil && r.getRangeID() != descriptor.RangeID {
		overlaps = r.state.Descriptor.Span.Overlaps(descriptor.Span)
	}
	x.byStart.AscendGreaterOrEqual(indexEntry{start: descriptor.Span.Start}, func(entry indexEntry) bool {
		if entry.replica.getRangeID() == descriptor.RangeID {
			return true
		}
		overlaps = overlaps || descriptor.Span.EndsAfter(entry.start)
		return false
	})
	return overlaps
}

func (x *replicaIndex) getCount() int { return x.byStart.Len() }

// visitAll is for events that concern every replica of the node, such as a new epoch.
func (x *replicaIndex) visitAll(visit func(*localReplica)) {
	group := make([]*localReplica, 0, prefetch.GroupSize)
	visitGroup := func() {
		for _, r := range group {
			visit(r)
		}
		group = group[:0]
	}
	x.byStart.Ascend(func(entry indexEntry) bool {
		prefetch.LoadObject(&entry.replica.machine.State)
		if group = append(group, entry.replica); len(group) == cap(group) {
			visitGroup()
		}
		return true
	})
	visitGroup()
}
