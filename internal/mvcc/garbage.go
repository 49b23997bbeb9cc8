package mvcc

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// Garbage is a set of versions that no read at or above a threshold needs.
type Garbage struct {
	// IsPartial is true if the search stopped at its limit, so that more garbage may remain.
	IsPartial bool
	// Bytes is the sum of GetVersionSize over the versions.
	Bytes int64

	search   garbageSearch
	next     garbageSearch // set if IsPartial
	versions []write       // without values
}

// garbageSearch holds the parameters of one step of a search.
type garbageSearch struct {
	span             meta.Span
	threshold        hlc.Timestamp
	maxCount         int
	replacementCount uint64 // of the store, before the first step
	// Earlier steps have covered the keys below span.Start, and the older versions of that key above startTimestamp.
	startTimestamp hlc.Timestamp
}

// IsEmpty reports whether there is nothing to collect.
func (g *Garbage) IsEmpty() bool { return len(g.versions) == 0 }

// FindGarbage returns at most maxCount versions in span that no read at or above threshold needs.
// It includes a key's last tombstone only with everything below it. Call it in the background.
func (s *Store) FindGarbage(span meta.Span, threshold hlc.Timestamp, maxCount int) (*Garbage, error) {
	return s.searchGarbage(garbageSearch{span, threshold, maxCount, s.replacements.count.Load(), hlc.MaxTimestamp})
}

// FindMoreGarbage continues the search that returned collected, which must be partial, collected and committed.
// A new search would step over the engine's tombstones of all earlier steps, and so take quadratic time.
func (s *Store) FindMoreGarbage(collected *Garbage) (*Garbage, error) {
	return s.searchGarbage(collected.next)
}

func (s *Store) searchGarbage(search garbageSearch) (*Garbage, error) {
	garbage := &Garbage{search: search}
	c, err := openCursor(s.storage, search.span)
	if err != nil {
		return nil, err
	}
	for c.seekKey(search.span.Start); c.isValid && !garbage.IsPartial; {
		if c.skipNewerVersions(search.threshold) {
			garbage.addKey(c)
		}
	}
	if err := c.closeIterator(); err != nil {
		return nil, err
	}
	return garbage, nil
}

// addKey adds the garbage of one key. c is at the version that is visible at the threshold.
func (g *Garbage) addKey(c *cursor) {
	key, visible := cloneKey(c.key), version{timestamp: c.timestamp, isTombstone: c.isTombstone}
	if g.search.startTimestamp < visible.timestamp && bytes.Equal(key, g.search.span.Start) {
		c.seekOlderVersion(g.search.startTimestamp)
	} else {
		c.moveToNextVersion()
	}
	for ; c.isValid && !c.isNewKey; c.moveToNextVersion() {
		if !g.addVersion(key, c.version, c.timestamp) {
			return
		}
	}
	if visible.isTombstone {
		g.addVersion(key, visible, 0)
	}
}

// addVersion returns false at the limit, and then sets the next step to start at key and startTimestamp.
func (g *Garbage) addVersion(key []byte, v version, startTimestamp hlc.Timestamp) bool {
	if len(g.versions) >= g.search.maxCount {
		g.IsPartial, g.next = true, g.search
		g.next.span.Start, g.next.startTimestamp = key, startTimestamp
		return false
	}
	g.Bytes += GetVersionSize(key, v.value)
	v.value = nil
	g.versions = append(g.versions, write{key: key, version: v})
	return true
}

// Collect removes the versions in garbage and returns true. If ClearSpan or Import may have changed their
// span since FindGarbage, it does nothing and returns false: a snapshot can bring back versions below a
// tombstone, and removing the tombstone would then expose them.
func (b *Batch) Collect(garbage *Garbage) bool {
	if b.store.replacements.mayOverlap(garbage.search.span, garbage.search.replacementCount) ||
		slices.ContainsFunc(b.replacedSpans, garbage.search.span.Overlaps) {
		return false
	}
	for _, v := range garbage.versions {
		b.deleteVersion(v.key, v.timestamp)
		if v.isTombstone {
			b.cacheChanges.collectedKeys = append(b.cacheChanges.collectedKeys, v.key)
		}
	}
	return true
}

// replacementHistory remembers the latest committed spans of ClearSpan and Import.
// Only count is safe for concurrent use.
type replacementHistory struct {
	count atomic.Uint64
	spans [64]meta.Span // replacement n is at n modulo the length
}

func (h *replacementHistory) addSpans(spans []meta.Span) {
	for _, span := range spans {
		h.spans[(h.count.Add(1)-1)%uint64(len(h.spans))] = span
	}
}

// mayOverlap reports whether a replacement after the first skipCount may overlap span.
func (h *replacementHistory) mayOverlap(span meta.Span, skipCount uint64) bool {
	count, capacity := h.count.Load(), uint64(len(h.spans))
	if count-skipCount > capacity {
		return true
	}
	for number := skipCount; number < count; number++ {
		if h.spans[number%capacity].Overlaps(span) {
			return true
		}
	}
	return false
}
