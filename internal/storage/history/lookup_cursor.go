package history

import (
	"errors"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// minFilterMatchCount filters must have a key before it counts as written. Of 32, one matches a quarter of all keys, and two 4%.
const minFilterMatchCount = 2

var lookupCursors = sync.Pool{New: func() any { return new(LookupCursor) }}

// LookupCursor is a Cursor over all keys whose memory is reused. Nothing may use it, or its Key, after Close.
type LookupCursor struct {
	Cursor
	// bookmark is nil, or that of a read with one key. Its index counts the sorted runs that have nothing of that key.
	bookmark *blockio.Bookmark
	// skippedCount sorted runs are missing from the layers.
	skippedCount int
}

// OpenLookupCursor is OpenCursor for a few lookups.
func (r Reader) OpenLookupCursor() (*LookupCursor, error) {
	c := lookupCursors.Get().(*LookupCursor)
	if err := r.store.attachEngineView(&c.Cursor); err != nil {
		return nil, err
	}
	c.expandsTombstones = true
	c.setVersionLayers(c.layerSet)
	return c, nil
}

// PrepareLookup makes the next lookups of key faster.
func (c *LookupCursor) PrepareLookup(key []byte) { prefetchFilters(c.layerSet.sortedRuns, key) }

// PrepareOnlyLookup is PrepareLookup for a cursor that looks up no other key, in any of the attempts that share bookmark.
// It continues at the sorted run where SeekNewest has blocked, unless the sorted runs have changed. The write buffers are searched again.
func (c *LookupCursor) PrepareOnlyLookup(key []byte, bookmark *blockio.Bookmark) {
	if c.bookmark = bookmark; bookmark.Structure != c.layerSet {
		c.PrepareLookup(key)
		return
	}
	start := len(c.layerSet.buffers)
	c.layers, c.skippedCount = slices.Delete(c.layers, start, start+bookmark.Index), bookmark.Index
	if g, isSortedRun := c.layers[start].(*sortedRun); isSortedRun {
		c.layers[start] = enteredRun{g}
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
	if index := c.layerIndex - len(c.layerSet.buffers); c.bookmark != nil && index >= 0 && errors.Is(c.err, blockio.ErrWouldBlock) {
		*c.bookmark = blockio.Bookmark{Structure: c.layerSet, Index: c.skippedCount + index}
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
	clear(c.layers)
	*c = LookupCursor{Cursor: Cursor{Key: c.Key, view: view{layers: c.layers, lookup: tableSource{seekBuffer: c.lookup.seekBuffer}}}}
	lookupCursors.Put(c)
	return err
}
