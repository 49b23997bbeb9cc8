package history

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxPendingGapCount is how many gaps a scan finds before it shares them.
	maxPendingGapCount = 64
	// maxExpectedRowCount bounds the rows that a scan requests ahead.
	maxExpectedRowCount = 256
)

// ScanCursor is a Cursor for reads at or above one timestamp, which passes absent keys without reading them.
// It may omit the versions that a range tombstone has deleted at or below that timestamp.
type ScanCursor struct {
	*Cursor
	store *Store
	// knownGaps holds in the cursor's view. pendingGaps are those that it has found itself.
	knownGaps   *gapTree
	pendingGaps []gap
	// current is the series of absent keys that the cursor is passing. Its End is still the last of them.
	current        gap
	skippedThrough hlc.Timestamp
}

// OpenScanCursor returns a cursor over span for reads from the timestamp at on.
func (r Reader) OpenScanCursor(span meta.Span, at hlc.Timestamp) (*ScanCursor, error) {
	for {
		gaps := r.store.gaps.published.Load()
		c, err := r.OpenCursor(span)
		if err != nil {
			return nil, err
		}
		if c.minReadTimestamp = at; r.store.gaps.published.Load() == gaps {
			return &ScanCursor{Cursor: c, store: r.store, knownGaps: gaps}, nil
		}
		if err := c.Close(); err != nil {
			return nil, err
		}
	}
}

// RestrictToTimestamp limits the cursor to MoveToRow at its own timestamp, so that it can skip the sorted runs and blocks
// that have only newer versions. It precedes the first seek.
func (c *ScanCursor) RestrictToTimestamp() {
	c.maxReadTimestamp = c.minReadTimestamp
	if flushed := c.store.baseBlocks.Load(); flushed != nil && flushed.layers == c.layerSet {
		base := &c.layers[len(c.layers)-1]
		*base = skippingBaseLayer{*base, flushed.blocks}
	}
}

// ExpectRows is SetBlocks for a cursor that will probably pass rowCount rows. blocks may be nil.
func (c *ScanCursor) ExpectRows(blocks *blockio.Set, rowCount int) {
	if blocks != nil {
		// The scan also reads its resume key. The margin is for absent keys, and for rows above the mean size.
		rowCount = min(rowCount, maxExpectedRowCount)
		blocks.ExpectedRowCount = rowCount + 1 + rowCount/16
		c.SetBlocks(blocks)
	}
}

// EndAfterExpectedRows shortens the cursor's span to the part in which the base has about the expected rows.
// Each layer then requests all the blocks that the scan needs in its first attempt, and no others.
// It follows ExpectRows, precedes the first seek, and returns the new end, or nil if the span is unchanged.
func (c *ScanCursor) EndAfterExpectedRows() (end []byte) {
	if c.expectedRowCount == 0 {
		return nil
	}
	lower, upper := baseFormat{}.encodeSpan(c.span)
	estimate, isKnown := c.lookup.iterator.EstimateKeyAt(lower, upper, c.expectedRowCount)
	if !isKnown || bytes.Compare(estimate, lower) <= 0 || bytes.Compare(estimate, upper) >= 0 {
		return nil
	}
	c.span.End = bytes.Clone(estimate[1:])
	return c.span.End
}

// HasSortedRunAbove reports whether a sorted run that may have keys in span has only versions above timestamp.
// It reads no table.
func (r Reader) HasSortedRunAbove(span meta.Span, timestamp hlc.Timestamp) bool {
	return slices.ContainsFunc(r.store.layers.Load().sortedRuns, func(g *sortedRun) bool { return g.oldest > timestamp && g.mayOverlap(span) })
}

// GetSkippedThrough returns a timestamp, at most the cursor's, from which all keys that it has omitted or skipped are absent.
func (c *ScanCursor) GetSkippedThrough() hlc.Timestamp { return max(c.skippedThrough, c.prunedThrough) }

// SkipAbsentKeys moves from the newest version of a key to that of the first key that may exist
// at or above the cursor's timestamp, which can be the same. It returns IsValid.
func (c *ScanCursor) SkipAbsentKeys() bool {
	for c.IsValid && c.Timestamp <= c.minReadTimestamp && c.IsAbsentAt(c.minReadTimestamp) {
		g := &c.current
		if g.keyCount == maxGapKeyCount {
			c.finishGap(c.Key, 0)
		}
		if g.keyCount%minGapKeyCount == 0 && c.skipKnownGaps() {
			continue
		}
		if g.keyCount++; g.keyCount == 1 && len(g.Start) == 0 {
			g.Start = append(g.Start, c.Key...)
		}
		g.End, g.validFrom = append(g.End[:0], c.Key...), max(g.validFrom, c.getAbsenceStart())
		c.MoveToNextKey()
	}
	if g := &c.current; g.keyCount > 0 {
		c.finishGap(append(g.End, 0), c.store.config.MinGapKeyCount)
	}
	c.current.Start = c.current.Start[:0]
	return c.IsValid
}

// MoveToRow moves from the newest version of a key to the visible version of the first key that exists
// at the cursor's timestamp, which can be the same. It returns IsValid.
func (c *ScanCursor) MoveToRow() bool {
	for c.SkipAbsentKeys() {
		if !c.SkipNewerVersions(c.minReadTimestamp) {
			continue
		}
		if !c.IsAbsentAt(c.minReadTimestamp) {
			return true
		}
		c.MoveToNextKey()
	}
	return false
}

// skipKnownGaps seeks past the adjacent gaps from the cursor's key on, and reports whether there are any.
func (c *ScanCursor) skipKnownGaps() bool {
	var start, end []byte
	next := c.Key
	visitGapsAfter(c.knownGaps, c.Key, func(g gap) bool {
		if g.validFrom > c.minReadTimestamp || bytes.Compare(g.Start, next) > 0 {
			return false
		}
		if end == nil {
			start = g.Start
		}
		next, end, c.skippedThrough = g.End, g.End, max(c.skippedThrough, g.validFrom)
		return c.span.EndsAfter(end)
	})
	if end == nil {
		return false
	}
	// The gaps on both sides are made adjacent to these, so that one seek passes all.
	if c.current.keyCount > 0 || len(c.current.Start) > 0 {
		c.finishGap(start, 0)
	}
	c.current.Start = append(c.current.Start, end...)
	if c.IsValid = c.span.EndsAfter(end); c.IsValid {
		c.SeekKey(end)
	}
	return true
}

// finishGap ends the current series of absent keys at end, before which the view has no other key.
func (c *ScanCursor) finishGap(end []byte, minKeyCount int) {
	g := &c.current
	// A gap must also hold for later reads, which would see the omitted versions.
	if !c.hasOmittedVersions && g.keyCount >= minKeyCount && bytes.Compare(g.Start, end) < 0 {
		span := meta.Span{Start: bytes.Clone(g.Start), End: bytes.Clone(end)}
		c.pendingGaps = append(c.pendingGaps, gap{Span: span, validFrom: max(g.validFrom, c.prunedThrough), keyCount: g.keyCount})
	}
	c.skippedThrough = max(c.skippedThrough, g.validFrom)
	g.Start, g.validFrom, g.keyCount = g.Start[:0], 0, 0
	if len(c.pendingGaps) == maxPendingGapCount {
		c.shareGaps()
	}
}

func (c *ScanCursor) shareGaps() {
	if len(c.pendingGaps) > 0 && c.err == nil {
		c.store.addGaps(c.pendingGaps, c.layerSet, c.layers[0].(*bufferLayer).cut.end)
	}
	c.pendingGaps = nil
}

// Close is that of Cursor.
func (c *ScanCursor) Close() error {
	c.shareGaps()
	return c.Cursor.Close()
}

// FindGaps records the gaps, at the timestamp at, that start at key or continue the last gap before it.
// It returns the spans that it has passed.
func (r Reader) FindGaps(key []byte, at hlc.Timestamp) (passed []meta.Span, err error) {
	c, err := r.OpenScanCursor(meta.Span{}, at)
	if err != nil {
		return nil, err
	}
	starts := [][]byte{key}
	visitGapsAfter(c.knownGaps, key, func(g gap) bool {
		if g.ContainsKey(key) {
			starts = nil
		}
		return false
	})
	if c.knownGaps != nil && starts != nil {
		c.knownGaps.DescendLessOrEqual(gap{Span: meta.Span{End: key}}, func(g gap) bool {
			starts = [][]byte{g.Start, key}
			return false
		})
	}
	for _, start := range starts {
		if len(passed) > 0 && passed[0].ContainsKey(start) {
			break
		}
		if passed = append(passed, meta.Span{Start: start}); c.SeekKey(start) && c.SkipAbsentKeys() {
			passed[len(passed)-1].End = bytes.Clone(c.Key)
		}
	}
	return passed, c.Close()
}
