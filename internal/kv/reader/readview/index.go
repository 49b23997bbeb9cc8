package readview

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const pageSize = 512

// Index finds replicas by range ID and by key. The spans of its replicas never overlap, and a start key never changes.
// Its methods are safe for concurrent use, except those that say that they run on the one thread that changes it.
type Index[R any] struct {
	// byID is a two-level array, since range IDs are dense. A lookup costs one cache miss, where a
	// concurrent map costs five. The first level is replaced when it changes.
	byID atomic.Pointer[[]*page[R]]

	_       [128]byte // keeps what readers write out of the cache line of byID
	mutex   sync.RWMutex
	byStart *btree.BTreeG[entry[R]]
}

type page[R any] [pageSize]Slot[R]

// Slot repeats a replica's view, so that a read needs no cache line of the replica itself.
type Slot[R any] struct {
	replica atomic.Pointer[R]
	View    Pointer[R]
}

type entry[R any] struct {
	start   []byte
	replica *R
}

// Init must precede all other calls.
func (x *Index[R]) Init() {
	x.byID.Store(new([]*page[R]))
	x.byStart = btree.NewG(32, func(a, b entry[R]) bool { return bytes.Compare(a.start, b.start) < 0 })
}

// InsertReplica adds a replica that has no view yet. It runs on the changing thread.
func (x *Index[R]) InsertReplica(descriptor *meta.Descriptor, replica *R) {
	x.getOrCreateSlot(descriptor.RangeID).replica.Store(replica)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.byStart.ReplaceOrInsert(entry[R]{start: descriptor.Span.Start, replica: replica})
}

// RemoveReplica runs on the changing thread. A reader that has found the replica before still needs a ReplaceView.
func (x *Index[R]) RemoveReplica(descriptor *meta.Descriptor) {
	slot := x.getOrCreateSlot(descriptor.RangeID)
	slot.View.view.Store(nil)
	slot.replica.Store(nil)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.byStart.Delete(entry[R]{start: descriptor.Span.Start})
}

// ReplaceView makes next, which may be nil, the view of replica, whose field is current. It runs on the changing thread.
func (x *Index[R]) ReplaceView(rangeID meta.RangeID, replica *R, current *Pointer[R], next *View[R]) {
	old := current.view.Swap(next)
	if slot := x.FindSlot(rangeID); slot != nil && slot.replica.Load() == replica {
		slot.View.view.Store(next)
	}
	if old != nil {
		old.isReplaced.Store(true)
	}
}

// GetCount returns the number of replicas. It runs on the changing thread.
func (x *Index[R]) GetCount() int { return x.byStart.Len() }

// GetReplica returns the replica of a range, or nil.
func (x *Index[R]) GetReplica(rangeID meta.RangeID) *R {
	if slot := x.FindSlot(rangeID); slot != nil {
		return slot.replica.Load()
	}
	return nil
}

// FindSlot returns nil or an empty slot if the range has no replica. It touches no memory of the slot.
func (x *Index[R]) FindSlot(rangeID meta.RangeID) *Slot[R] {
	if pages := *x.byID.Load(); rangeID/pageSize < meta.RangeID(len(pages)) && pages[rangeID/pageSize] != nil {
		return &pages[rangeID/pageSize][rangeID%pageSize]
	}
	return nil
}

func (x *Index[R]) getOrCreateSlot(rangeID meta.RangeID) *Slot[R] {
	if x.FindSlot(rangeID) == nil {
		old := *x.byID.Load()
		pages := make([]*page[R], max(len(old), int(rangeID/pageSize)+1))
		copy(pages, old)
		pages[rangeID/pageSize] = new(page[R])
		x.byID.Store(&pages)
	}
	return x.FindSlot(rangeID)
}

// FindPreceding returns the replica with the highest start at or below key, or nil. It may end before key.
func (x *Index[R]) FindPreceding(key []byte) *R {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.findPrecedingLocked(key).replica
}

// FindBelow returns the replica with the highest start below key, or nil.
func (x *Index[R]) FindBelow(key []byte) (found *R) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.byStart.DescendLessOrEqual(entry[R]{start: key}, func(e entry[R]) bool {
		if !bytes.Equal(e.start, key) {
			found = e.replica
		}
		return found == nil
	})
	return found
}

// findPrecedingLocked returns an entry without a replica, at key, if none precedes it.
func (x *Index[R]) findPrecedingLocked(key []byte) entry[R] {
	found := entry[R]{start: key}
	x.byStart.DescendLessOrEqual(found, func(preceding entry[R]) bool {
		found = preceding
		return false
	})
	return found
}

// VisitFrom visits the replicas in key order, from the one that FindPreceding returns, until visit returns false.
// visit must not change the index.
func (x *Index[R]) VisitFrom(key []byte, visit func(start []byte, replica *R) bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.byStart.AscendGreaterOrEqual(x.findPrecedingLocked(key), func(e entry[R]) bool { return visit(e.start, e.replica) })
}
