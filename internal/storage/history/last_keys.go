package history

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// SuffixOptions describes the suffix that FindLastKeys returns.
type SuffixOptions struct {
	KeyCount, SizeBytes int
	// EstimatesBase counts the keys of the base through its indexes, and reads none of its blocks.
	// The suffix may then hold only keys that a scan skips.
	EstimatesBase bool
	// Blocks is that of Cursor.SetBlocks. Without EstimatesBase, the search has to wait.
	Blocks *blockio.Set
}

// FindLastKeys returns the start of a suffix of span that is not empty, and has about KeyCount keys, or values of
// about SizeBytes. It does not count the keys that a ScanCursor at the timestamp at skips unread,
// or that were first written after it. hasNewerBlocks is true if the suffix may have a long series of the latter.
//
// A descending scan reads such suffixes in ascending order, one after the other. So the result affects only its cost.
func (r Reader) FindLastKeys(span meta.Span, at hlc.Timestamp, options SuffixOptions) (start []byte, hasNewerBlocks bool, err error) {
	c, err := r.OpenScanCursor(span, at)
	if err != nil {
		return nil, false, err
	}
	c.RestrictToTimestamp()
	c.ExpectRows(options.Blocks, options.KeyCount)
	layers, keyCount, sizeBytes := c.layers, options.KeyCount, options.SizeBytes
	if options.EstimatesBase {
		if baseStart, isKnown := c.estimateBaseStart(span, keyCount); isKnown {
			layers, span.Start, c.span.Start = layers[:len(layers)-1], baseStart, baseStart
		}
	}
	var heads []descendingHead
	for layerIndex, l := range layers {
		for _, source := range l.openDescendingSources(&c.view, span) {
			heads = append(heads, descendingHead{source: source, newerLayers: c.layers[:layerIndex]})
			heads[len(heads)-1].skipHidden(c, source.seekBefore(span.End))
		}
	}
	if errors.Is(c.err, blockio.ErrWouldBlock) {
		if len(layers) < len(c.layers) {
			c.SeekKey(span.Start) // It requests the blocks of the probable suffix too, which saves an attempt.
		}
		return nil, false, c.Close()
	}
	for keyCount > 0 && sizeBytes > 0 {
		var highest *item
		for _, head := range heads {
			if head.item != nil && (highest == nil || bytes.Compare(head.key, highest.key) > 0) {
				highest = head.item
			}
		}
		if highest == nil || bytes.Compare(highest.key, span.Start) <= 0 {
			return span.Start, c.hasOmittedVersions, c.Close()
		}
		start = append(start[:0], highest.key...)
		// A descending source reaches a key's oldest version first.
		isCounted := slices.ContainsFunc(heads, func(h descendingHead) bool {
			return h.item != nil && h.Timestamp <= at && bytes.Equal(h.key, start)
		})
		valueBytes := 0
		for index := range heads {
			valueBytes += heads[index].skipKey(c, start)
		}
		if isCounted {
			keyCount, sizeBytes = keyCount-1, sizeBytes-valueBytes
		}
	}
	return start, c.hasOmittedVersions, c.Close()
}

// descendingHead is the position of a descendingSource.
type descendingHead struct {
	*item
	source      descendingSource
	newerLayers []layer
}

// skipKey moves past the versions of key, and returns an estimate of the size of the largest.
func (h *descendingHead) skipKey(c *ScanCursor, key []byte) (valueBytes int) {
	const unreadValueBytes = meta.MaxValueBytes / 16
	for stepCount := 0; h.item != nil && bytes.Equal(h.key, key); stepCount++ {
		if valueBytes = max(valueBytes, h.getValueBytes()); stepCount == maxStepCount {
			h.skipHidden(c, h.source.seekBefore(key))
			return max(valueBytes, unreadValueBytes)
		}
		h.skipHidden(c, h.source.moveToPrevious())
	}
	return valueBytes
}

// skipHidden moves from current to the first item that c would read.
func (h *descendingHead) skipHidden(c *ScanCursor, current *item) {
	for h.item = current; h.item != nil; {
		start, isHidden := h.findHiddenStart(c)
		if !isHidden {
			return
		}
		if h.item = nil; bytes.Compare(start, c.span.Start) > 0 {
			h.item = h.source.seekBefore(start)
		}
	}
}

// findHiddenStart returns the start of a fence, range tombstone or series of gaps that hides the current item.
func (h *descendingHead) findHiddenStart(c *ScanCursor) (start []byte, isHidden bool) {
	for _, l := range h.newerLayers {
		if found, isFound := l.getFences().findFence(h.key); isFound {
			return found.Start, true
		}
		if found := l.getTombstones().findWidest(h.key, c.minReadTimestamp, nil); found != nil {
			return found.Start, true
		}
	}
	visitGapsAfter(c.knownGaps, h.key, func(g gap) bool {
		for isFound := g.ContainsKey(h.key); isFound && g.validFrom <= c.minReadTimestamp; {
			start, isHidden = g.Start, true
			g, isFound = c.knownGaps.Get(gap{Span: meta.Span{End: start}})
		}
		return false
	})
	return start, isHidden
}
