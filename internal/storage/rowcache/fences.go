package rowcache

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// fenceSet holds the spans whose content was replaced, and whose rows may be stale. The cache neither reads nor adds rows there.
type fenceSet struct {
	// queued is in the order of the commits, and belongs to the cache's writer.
	queued []meta.Span
	// sorted holds the same spans in the order of compareSpans. Thousands are queued when a node gives away its replicas.
	sorted []meta.Span
	// union is nil, or the same keys as sorted and disjoint spans.
	union atomic.Pointer[[]meta.Span]
}

func (f *fenceSet) addFence(span meta.Span) {
	index, _ := slices.BinarySearchFunc(f.sorted, span, compareSpans)
	f.queued, f.sorted = append(f.queued, span), slices.Insert(f.sorted, index, span)
	f.publishUnion()
}

func (f *fenceSet) removeOldest() {
	index, _ := slices.BinarySearchFunc(f.sorted, f.queued[0], compareSpans)
	f.queued, f.sorted = f.queued[1:], slices.Delete(f.sorted, index, index+1)
	f.publishUnion()
}

func compareSpans(a, b meta.Span) int {
	return cmp.Or(bytes.Compare(a.Start, b.Start), bytes.Compare(a.End, b.End))
}

func (f *fenceSet) publishUnion() {
	if len(f.queued) == 0 {
		f.union.Store(nil)
		return
	}
	previous := cmp.Or(f.union.Load(), new([]meta.Span))
	union := append(make([]meta.Span, 0, len(*previous)+1), f.sorted[0])
	for _, span := range f.sorted[1:] {
		if last := &union[len(union)-1]; !last.EndsAfter(span.Start) && !bytes.Equal(last.End, span.Start) {
			union = append(union, span)
		} else if !last.ContainsSpan(span) {
			last.End = span.End
		}
	}
	f.union.Store(&union)
}

// findFence returns the first fence that ends after key, or nil.
func findFence(union []meta.Span, key []byte) *meta.Span {
	if index := sort.Search(len(union), func(index int) bool { return union[index].EndsAfter(key) }); index < len(union) {
		return &union[index]
	}
	return nil
}

func (f *fenceSet) containsKey(key []byte) bool {
	union := f.union.Load()
	if union == nil {
		return false
	}
	fence := findFence(*union, key)
	return fence != nil && fence.ContainsKey(key)
}

func (f *fenceSet) overlapsSpan(span meta.Span) bool {
	union := f.union.Load()
	if union == nil {
		return false
	}
	fence := findFence(*union, span.Start)
	return fence != nil && span.EndsAfter(fence.Start)
}

// RemoveRows removes the rows of keys.
func (c *Cache) RemoveRows(keys [][]byte) {
	var hashes [prefetch.GroupSize]keyHash
	for group := range slices.Chunk(keys, len(hashes)) {
		c.table.prefetchKeys(group, &hashes)
		c.mutex.Lock()
		for index, key := range group {
			if slot, _ := c.table.findRow(hashes[index], key); slot != nil {
				c.clearSlotLocked(slot)
			}
		}
		c.mutex.Unlock()
	}
}

// LiftOldestFence lets the cache serve the first replaced span of ApplyCommit that it does not serve yet. The caller has
// passed to RemoveRows every key that the span held just before that commit, and just after it.
func (c *Cache) LiftOldestFence() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fences.removeOldest()
}
