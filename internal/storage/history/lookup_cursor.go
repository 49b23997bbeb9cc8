package history

import (
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// minFilterMatchCount filters must have a key before it counts as written. Of 32, one matches a quarter of all keys, and two 4%.
const minFilterMatchCount = 2

var lookupCursors = sync.Pool{New: func() any { return new(LookupCursor) }}

// LookupCursor is a Cursor over all keys whose memory is reused. Nothing may use it, or its Key, after Close.
type LookupCursor struct{ Cursor }

// OpenLookupCursor is OpenCursor for a few lookups. It is safe for concurrent use.
func (s *Store) OpenLookupCursor() (*LookupCursor, error) {
	c := lookupCursors.Get().(*LookupCursor)
	if err := s.attachEngineView(&c.Cursor); err != nil {
		return nil, err
	}
	c.expandsTombstones = true
	c.setVersionLayers(c.layerSet)
	return c, nil
}

// PrepareLookup makes the next lookups of key faster.
func (c *LookupCursor) PrepareLookup(key []byte) { prefetchFilters(c.layerSet.sortedRuns, key) }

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
	c.Cursor = Cursor{Key: c.Key, view: view{layers: c.layers, lookup: tableSource{seekBuffer: c.lookup.seekBuffer}}}
	lookupCursors.Put(c)
	return err
}
