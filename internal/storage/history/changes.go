package history

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// skippedKeyBytes is what a visited key counts toward ChangeQuery.MaxBytes, so that a page takes bounded time.
const skippedKeyBytes = 8

// skippedLayer hides the versions of a layer, and keeps its fences and range tombstones.
type skippedLayer struct{ layer }

func (skippedLayer) findVersion(*view, []byte, hlc.Timestamp) Version { return Version{} }

func (skippedLayer) openSource(*view, meta.Span) source { return nil }

// OpenChangeCursor is OpenStoredCursor without the layers that have no version in (after, through].
// It may still show other versions. after must be at least the collection threshold of span.
func (r Reader) OpenChangeCursor(span meta.Span, after, through hlc.Timestamp) (*Cursor, error) {
	c, skipUnchangedLayers, err := r.OpenRestrictableCursor(span)
	if err == nil {
		skipUnchangedLayers(after, through)
	}
	return c, err
}

// OpenRestrictableCursor is OpenStoredCursor for a caller that learns the arguments of OpenChangeCursor later, before its first move.
// The collection threshold that bounds after is that at the time of this call.
func (r Reader) OpenRestrictableCursor(span meta.Span) (_ *Cursor, skipUnchangedLayers func(after, through hlc.Timestamp), _ error) {
	c, err := r.OpenStoredCursor(span)
	newestWrite, base := r.GetNewestWrite(), r.store.getBaseTimestamps()
	return c, func(after, through hlc.Timestamp) {
		for index, l := range c.layers {
			var hasChanges bool
			switch l := l.(type) {
			case *bufferLayer:
				hasChanges, l.after = newestWrite > after, after
			case *sortedRun:
				hasChanges = l.newest > after && l.oldest <= through
			default:
				hasChanges = base.hasVersionsAbove(span, after)
			}
			if !hasChanges {
				c.layers[index] = skippedLayer{l}
			}
		}
	}, err
}

// ReadChanges returns one page of query, whose After is at least the collection threshold.
func (r Reader) ReadChanges(query meta.ChangeQuery) (page meta.ChangePage, err error) {
	if bytes.Compare(query.Position.Key, query.Span.Start) < 0 {
		query.Position = meta.ChangePosition{Key: query.Span.Start}
	}
	covered := query.Span
	if covered.Start = query.Position.Key; !covered.EndsAfter(covered.Start) {
		return meta.ChangePage{IsLast: true}, nil
	}
	after, through := max(query.After, query.Position.Timestamp), query.Through
	if after > query.After {
		covered.End = getNextKey(covered.Start)
	}
	c, err := r.OpenChangeCursor(covered, after, through)
	if err != nil {
		return page, err
	}
	covered.End = c.findDeletionLimit(after, through, query.MaxBytes)
	c.span.End = covered.End
	page = c.readVersionPage(after, through, max(query.MaxBytes, 1))
	switch {
	case page.Next.Timestamp != 0:
		c.span.End, through = getNextKey(covered.Start), page.Next.Timestamp
	case !page.IsLast:
		c.span.End = page.Next.Key
	case !bytes.Equal(covered.End, query.Span.End):
		page.Next.Key, page.IsLast = covered.End, false
	}
	page.Changes = c.appendDeletions(page.Changes, after, through)
	slices.SortFunc(page.Changes, meta.CompareChanges)
	if err := c.Close(); err != nil || page.IsLast || page.Next.Timestamp != 0 || !query.MayOmitAbsentKeys {
		return page, err
	}
	page.Next.Key, page.IsLast, err = r.store.skipAbsentKeys(meta.Span{Start: page.Next.Key, End: query.Span.End}, query.After)
	return page, err
}

// skipAbsentKeys returns the first key of span that may have a row at or above at. It uses and fills the gap cache.
func (s *Store) skipAbsentKeys(span meta.Span, at hlc.Timestamp) (key []byte, isAtEnd bool, _ error) {
	c, err := s.GetReader().OpenScanCursor(span, at)
	if err != nil {
		return nil, false, err
	}
	if isAtEnd = !c.SeekKey(span.Start) || !c.SkipAbsentKeys(); !isAtEnd {
		key = bytes.Clone(c.Key)
	}
	return key, isAtEnd, c.Close()
}

// findDeletionLimit returns the end of the cursor's span, or an earlier key before which the range tombstones in (after, through]
// that start within the span reach maxBytes in one layer. Those from before the span add to that limit, because each page repeats them.
func (c *Cursor) findDeletionLimit(after, through hlc.Timestamp, maxBytes int) (end []byte) {
	span := c.span
	for _, l := range c.layers {
		remainingBytes := int64(maxBytes)
		l.getTombstones().visitClipped(span, after, through, func(t RangeTombstone) bool {
			if bytes.Equal(t.Start, span.Start) {
				remainingBytes += t.GetSizeBytes()
				return true
			}
			if remainingBytes <= 0 {
				span.End = t.Start
				return false
			}
			remainingBytes -= t.GetSizeBytes()
			return true
		})
	}
	return span.End
}

// appendDeletions appends the parts of the range tombstones in (after, through] that lie in the cursor's span, and that no fence hides.
func (c *Cursor) appendDeletions(changes []meta.Change, after, through hlc.Timestamp) []meta.Change {
	var fenceSets []fenceSet
	for _, l := range c.layers {
		l.getTombstones().visitClipped(c.span, after, through, func(t RangeTombstone) bool {
			visitUnfenced(t.Span, fenceSets, func(span meta.Span) {
				changes = append(changes, meta.Change{Kind: meta.ChangeDeleteRange, Key: span.Start, End: span.End, Timestamp: t.Timestamp})
			})
			return true
		})
		if l.getFences().hasOverlap(c.span) {
			fenceSets = append(fenceSets, l.getFences())
		}
	}
	return changes
}

func getNextKey(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// readVersionPage reads whole keys from the start of the cursor's span, or else the oldest versions of that very key.
func (c *Cursor) readVersionPage(after, through hlc.Timestamp, maxBytes int) (page meta.ChangePage) {
	sizeBytes := 0
	for c.SeekKey(nil); c.IsValid; sizeBytes += skippedKeyBytes {
		if sizeBytes >= maxBytes {
			page.Next.Key = bytes.Clone(c.Key)
			return page
		}
		if !c.SkipNewerVersions(through) {
			continue
		}
		if c.Timestamp <= after {
			c.MoveToNextKey()
			continue
		}
		key := bytes.Clone(c.Key)
		changes, keyBytes, isComplete := c.appendKeyChanges(page.Changes, key, after, maxBytes)
		switch {
		case isComplete:
			page.Changes, sizeBytes = changes, sizeBytes+keyBytes
		case bytes.Equal(key, c.span.Start):
			return c.readOldestVersions(key, after, maxBytes)
		default:
			page.Next.Key = key
			return page
		}
	}
	page.IsLast = true
	return page
}

// appendKeyChanges appends the current version and the older ones above after, and moves to the next key.
// If they exceed maxBytes, it stops at the first that it omits.
func (c *Cursor) appendKeyChanges(changes []meta.Change, key []byte, after hlc.Timestamp, maxBytes int) (_ []meta.Change, sizeBytes int, isComplete bool) {
	for c.Timestamp > after {
		if sizeBytes >= maxBytes {
			return changes, sizeBytes, false
		}
		change := meta.Change{Kind: meta.ChangeDelete, Key: key, Timestamp: c.Timestamp}
		if !c.IsTombstone {
			change.Kind, change.Value, change.ExpiresAt = meta.ChangePut, bytes.Clone(c.Value), c.ExpiresAt
		}
		changes, sizeBytes = append(changes, change), sizeBytes+change.GetSizeBytes()
		if !c.MoveToNextVersion() || c.IsNewKey {
			return changes, sizeBytes, true
		}
	}
	c.MoveToNextKey()
	return changes, sizeBytes, true
}

// readOldestVersions follows an incomplete appendKeyChanges. A cursor moves only to older versions, so it bisects the timestamps.
func (c *Cursor) readOldestVersions(key []byte, after hlc.Timestamp, maxBytes int) meta.ChangePage {
	// The key has no version in (after, low], and has one at high.
	for low, high := after, c.Timestamp; c.err == nil; {
		middle := high - (high-low)/2
		if !c.SeekKey(key) || !c.SkipNewerVersions(middle) || c.Timestamp <= after {
			low = middle
		} else if changes, _, isComplete := c.appendKeyChanges(nil, key, after, maxBytes); isComplete {
			return meta.ChangePage{Changes: changes, Next: meta.ChangePosition{Key: key, Timestamp: middle}}
		} else {
			high = c.Timestamp
		}
	}
	return meta.ChangePage{}
}
