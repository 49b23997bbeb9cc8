package history

import (
	"bytes"
	"math"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The model tests lower these, because they have few keys.
var (
	// versionsPerTimestampBlock is the smallest length of a timestampBlock.
	versionsPerTimestampBlock = 64
	// newerItemsPerSkip consecutive items must be newer than the read before a source looks for blocks to skip.
	// A skip ends the cursor's search for gaps, so it must not follow from a few scattered writes.
	newerItemsPerSkip = 16
)

// timestampBlock bounds the timestamps of one layer's keys from firstKey up to the next block.
type timestampBlock struct {
	firstKey []byte
	oldest   hlc.Timestamp
}

// timestampBlocks lets a scan skip long series of keys that were first written after its timestamp,
// such as the newest events of a log. The blocks are in key order, and exist only in memory.
type timestampBlocks []timestampBlock

// findNewerBlock returns the index of the block that contains key, or -1 if that may have a version at or below at.
func (b timestampBlocks) findNewerBlock(key []byte, at hlc.Timestamp) int {
	index := sort.Search(len(b), func(index int) bool { return bytes.Compare(b[index].firstKey, key) > 0 }) - 1
	if index < 0 || b[index].oldest <= at {
		return -1
	}
	return index
}

// timestampBlockWriter builds timestampBlocks from versions in order.
type timestampBlockWriter struct {
	blocks timestampBlocks
	// versionCount is that of the last block.
	versionCount int
}

// addVersion starts a block only at a new key.
func (w *timestampBlockWriter) addVersion(key []byte, timestamp hlc.Timestamp, isNewKey bool) {
	if len(w.blocks) == 0 || isNewKey && w.versionCount >= versionsPerTimestampBlock {
		w.blocks, w.versionCount = append(w.blocks, timestampBlock{bytes.Clone(key), timestamp}), 0
	}
	last := &w.blocks[len(w.blocks)-1]
	last.oldest = min(last.oldest, timestamp)
	w.versionCount++
}

// endSeries adds a block from end up to the next version, which is never skipped because the layer may have other keys there.
func (w *timestampBlockWriter) endSeries(end []byte) {
	w.blocks, w.versionCount = append(w.blocks, timestampBlock{firstKey: end}), math.MaxInt
}

// bidirectionalSource is a stored sequence of items. One caller uses only one of its directions.
type bidirectionalSource interface {
	source
	descendingSource
}

// blockSkippingSource may omit the blocks whose versions are all above view.maxReadTimestamp.
type blockSkippingSource struct {
	bidirectionalSource
	view      *view
	getBlocks func() timestampBlocks
	// newerCount is the number of consecutive items above view.maxReadTimestamp.
	newerCount int
}

// skipNewerBlocks returns stored itself, unless the view serves only one timestamp and stored has versions above that.
func (v *view) skipNewerBlocks(stored bidirectionalSource, newest hlc.Timestamp, getBlocks func() timestampBlocks) bidirectionalSource {
	if !v.isAboveReads(newest) {
		return stored
	}
	return &blockSkippingSource{bidirectionalSource: stored, view: v, getBlocks: getBlocks}
}

// baseBlocks covers the series that the last flush has written to the base. It holds only for the layers that this flush has published,
// because any later change may add older keys within a series.
type baseBlocks struct {
	layers *layerSet
	blocks timestampBlocks
}

// skippingBaseLayer is the base with its baseBlocks.
type skippingBaseLayer struct {
	layer
	blocks timestampBlocks
}

func (l skippingBaseLayer) openSource(v *view, span meta.Span) source {
	stored := l.layer.openSource(v, span)
	if stored == nil || len(l.blocks) == 0 {
		return stored
	}
	return v.skipNewerBlocks(stored.(bidirectionalSource), hlc.MaxTimestamp, func() timestampBlocks { return l.blocks })
}

func (l skippingBaseLayer) openDescendingSources(v *view, span meta.Span) []descendingSource {
	return listDescendingTableSource(l.openSource(v, span))
}

// findSkippedBlock returns the index of the block of current if the source should skip it, and otherwise -1.
func (s *blockSkippingSource) findSkippedBlock(current *item) int {
	if current == nil || !s.view.isAboveReads(current.Timestamp) {
		s.newerCount = 0
		return -1
	}
	if s.newerCount++; s.newerCount%newerItemsPerSkip != 0 {
		return -1
	}
	index := s.getBlocks().findNewerBlock(current.key, s.view.maxReadTimestamp)
	s.view.hasOmittedVersions = s.view.hasOmittedVersions || index >= 0
	return index
}

func (s *blockSkippingSource) next() *item {
	current := s.bidirectionalSource.next()
	index := s.findSkippedBlock(current)
	if index < 0 {
		return current
	}
	for _, block := range s.getBlocks()[index:] {
		if !s.view.isAboveReads(block.oldest) {
			return s.seek(block.firstKey, hlc.MaxTimestamp)
		}
	}
	return nil
}

func (s *blockSkippingSource) skipTo(key []byte, at hlc.Timestamp) *item {
	return stepOrSeek(s, key, at)
}

func (s *blockSkippingSource) moveToPrevious() *item {
	current := s.bidirectionalSource.moveToPrevious()
	index := s.findSkippedBlock(current)
	if index < 0 {
		return current
	}
	blocks := s.getBlocks()
	for index > 0 && s.view.isAboveReads(blocks[index-1].oldest) {
		index--
	}
	// The base may have older keys before its first block. No key precedes the empty one, which seekBefore would take for no bound.
	if len(blocks[index].firstKey) == 0 {
		return nil
	}
	return s.seekBefore(blocks[index].firstKey)
}
