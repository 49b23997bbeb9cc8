package history

import (
	"errors"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// minFilterMatchCount filters must have a key before it counts as written. Of 32, one matches a quarter of all keys, and two 4%.
const minFilterMatchCount = 2

var lookupCursors = sync.Pool{New: func() any { return new(LookupCursor) }}

// LookupCursor is a Cursor over the key of the last SelectKey, which must precede any seek. Its memory is reused,
// so nothing may use it, or its Key, after Close.
type LookupCursor struct {
	Cursor
	// bookmark is nil, or that of a read with one key. Its index counts the sorted runs that have nothing of that key.
	bookmark *blockio.Bookmark
}

// OpenLookupCursor is OpenCursor for a few lookups.
func (r Reader) OpenLookupCursor() (*LookupCursor, error) {
	c := lookupCursors.Get().(*LookupCursor)
	if err := r.store.attachEngineView(&c.Cursor); err != nil {
		return nil, err
	}
	c.expandsTombstones = true
	c.setBufferLayers(c.layerSet)
	return c, nil
}

// SelectKey limits the layers to those that may affect key.
//
// bookmark is nil, unless the cursor selects no other key in any of the attempts that share it. The lookup then continues at the
// sorted run where SeekNewest has blocked, unless the sorted runs have changed. The write buffers are searched again.
func (c *LookupCursor) SelectKey(key []byte, bookmark *blockio.Bookmark) {
	set := c.layerSet
	c.bookmark, c.layers = bookmark, c.layers[:len(set.buffers)]
	if bookmark == nil || bookmark.Structure != set {
		c.addMatchingRuns(key)
	} else if remaining := set.sortedRuns[bookmark.Index:]; len(remaining) > 0 {
		c.layers = appendSortedRuns(append(c.layers, enteredRun{remaining[0]}), remaining[1:])
	}
	c.layers = append(c.layers, baseLayer)
}

// addMatchingRuns overlaps the processor's cache misses in all filters.
func (c *LookupCursor) addMatchingRuns(key []byte) {
	var batch prefetch.Batch
	hash, filters := hashFilterKey(key), c.layerSet.runFilters
	for index := range filters {
		filters[index].prefetchLine(&batch, hash)
	}
	batch.Load()
	for index := range filters {
		if filters[index].mayContain(hash) {
			c.layers = append(c.layers, c.layerSet.sortedRuns[index])
		}
	}
}

// enteredRun is a sorted run whose filters and intervals are known to have the key.
type enteredRun struct{ *sortedRun }

func (r enteredRun) findVersion(v *view, key []byte, at hlc.Timestamp) Version {
	if r.oldest > at {
		return Version{}
	}
	return r.readVersion(v, key, at, false)
}

// SeekNewest moves to key's newest version.
func (c *LookupCursor) SeekNewest(key []byte) bool {
	isFound := c.SeekVersion(key, hlc.MaxTimestamp)
	if c.bookmark != nil && errors.Is(c.err, blockio.ErrWouldBlock) {
		switch blocked := c.layers[c.layerIndex].(type) {
		case *sortedRun:
			*c.bookmark = blockio.Bookmark{Structure: c.layerSet, Index: slices.Index(c.layerSet.sortedRuns, blocked)}
		case tableLayer:
			*c.bookmark = blockio.Bookmark{Structure: c.layerSet, Index: len(c.layerSet.sortedRuns)}
		}
	}
	return isFound
}

// IsProbablyWrittenAfter estimates, without reading a table, whether key has versions above the timestamp after. It can err both ways.
func (c *LookupCursor) IsProbablyWrittenAfter(key []byte, after hlc.Timestamp) bool {
	matchCount := 0
	for _, g := range c.layerSet.sortedRuns {
		if g.oldest <= after || matchCount == minFilterMatchCount {
			break
		}
		if len(g.filter) > 0 && g.mayContain(key) {
			matchCount++
		}
	}
	return matchCount == minFilterMatchCount
}

// Close is that of Cursor.
func (c *LookupCursor) Close() error {
	err := c.Cursor.Close()
	clear(c.layers[:cap(c.layers)])
	*c = LookupCursor{Cursor: Cursor{Key: c.Key, view: view{layers: c.layers, lookup: tableSource{seekBuffer: c.lookup.seekBuffer}}}}
	lookupCursors.Put(c)
	return err
}
