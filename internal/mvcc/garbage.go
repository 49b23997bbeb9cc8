package mvcc

import (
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

	span             meta.Span
	replacementCount uint64  // of the store, before the search
	versions         []write // without values
}

// IsEmpty reports whether there is nothing to collect.
func (g *Garbage) IsEmpty() bool { return len(g.versions) == 0 }

// FindGarbage returns at most maxCount versions in span that no read at or above threshold needs.
// It includes a key's last tombstone only with everything below it. Call it in the background.
func (s *Store) FindGarbage(span meta.Span, threshold hlc.Timestamp, maxCount int) (*Garbage, error) {
	garbage := &Garbage{span: span, replacementCount: s.replacements.count.Load()}
	c, err := openCursor(s.storage, span)
	if err != nil {
		return nil, err
	}
	for c.seekKey(span.Start); c.isValid && !garbage.IsPartial; {
		if c.skipNewerVersions(threshold) {
			garbage.addKey(c, maxCount)
		}
	}
	if err := c.close(); err != nil {
		return nil, err
	}
	return garbage, nil
}

// addKey adds the garbage of one key. c is at the version that is visible at the threshold.
func (g *Garbage) addKey(c *cursor, maxCount int) {
	key, visible := cloneKey(c.key), version{timestamp: c.timestamp, isTombstone: c.isTombstone}
	for !g.IsPartial && c.nextVersion() && !c.isNewKey {
		g.addVersion(key, c.version, maxCount)
	}
	if visible.isTombstone {
		g.addVersion(key, visible, maxCount)
	}
}

func (g *Garbage) addVersion(key []byte, v version, maxCount int) {
	if len(g.versions) >= maxCount {
		g.IsPartial = true
		return
	}
	g.Bytes += GetVersionSize(key, v.value)
	v.value = nil
	g.versions = append(g.versions, write{key, v})
}

// Collect removes the versions in garbage and returns true. If ClearSpan or Import may have changed their
// span since FindGarbage, it does nothing and returns false: a snapshot can bring back versions below a
// tombstone, and removing the tombstone would then expose them.
func (b *Batch) Collect(garbage *Garbage) bool {
	if b.store.replacements.mayOverlap(garbage.span, garbage.replacementCount) ||
		slices.ContainsFunc(b.replacedSpans, garbage.span.Overlaps) {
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
