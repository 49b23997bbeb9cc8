package rowcache

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/spantree"
)

// fenceSet holds the spans whose content was replaced, and whose rows may be stale. The cache neither reads nor adds rows there.
// Tens of thousands are queued, on the store's thread, when a replica catches up over deletions of intervals.
type fenceSet struct {
	// queued is in the order of the commits. It and lastID belong to the cache's writer.
	queued []*spantree.Entry[struct{}]
	lastID uint64
	// tree has the entries of queued.
	tree atomic.Pointer[spantree.Tree[struct{}]]
}

func (f *fenceSet) addFence(span meta.Span) {
	f.lastID++
	added := &spantree.Entry[struct{}]{Span: span, ID: f.lastID}
	f.queued = append(f.queued, added)
	f.tree.Store(f.tree.Load().WithEntry(added))
}

func (f *fenceSet) removeOldest() {
	f.tree.Store(f.tree.Load().WithoutEntry(f.queued[0]))
	f.queued[0], f.queued = nil, f.queued[1:]
}

func compareSpans(a, b meta.Span) int {
	return cmp.Or(bytes.Compare(a.Start, b.Start), bytes.Compare(a.End, b.End))
}

func (f *fenceSet) containsKey(key []byte) bool {
	tree := f.tree.Load()
	return tree != nil && tree.ContainsKey(key)
}

func (f *fenceSet) overlapsSpan(span meta.Span) bool { return f.tree.Load().OverlapsSpan(span) }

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
