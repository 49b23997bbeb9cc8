package history

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// maxStepCount is how many versions a source steps over before it seeks. A seek costs about that many steps.
const maxStepCount = 8

// layer holds versions and range tombstones that are newer than those of the same keys in the layers below it.
type layer interface {
	// findVersion returns key's newest version at or below at, or the zero Version. It is valid until the view's next lookup.
	findVersion(v *view, key []byte, at hlc.Timestamp) Version
	// openSource returns nil if the layer has nothing in span. The source must not be moved to a key before span.
	openSource(v *view, span meta.Span) source
	// openDescendingSources is openSource for the other direction.
	openDescendingSources(v *view, span meta.Span) []descendingSource
	getFences() fenceSet
	// getTombstones returns the range tombstones, which the layer's own fences do not hide.
	getTombstones() *tombstoneTree
}

// view is a consistent state of some layers.
type view struct {
	// layers is ordered from the newest to the oldest.
	layers []layer
	// bufferLayers is the memory of those that are write buffers.
	bufferLayers [2]bufferLayer
	// layerSet is the store's at the time of the view.
	layerSet *layerSet
	// expandsTombstones shows a range tombstone as a tombstone of each key in it. Otherwise only stored versions are read.
	expandsTombstones bool
	// Sources omit what range tombstones at or below minReadTimestamp have deleted in older layers.
	// prunedThrough is the newest of those that has had an effect.
	minReadTimestamp, prunedThrough hlc.Timestamp
	// Sources may omit the versions above maxReadTimestamp, unless it is zero. hasOmittedVersions is true once one may have.
	maxReadTimestamp   hlc.Timestamp
	hasOmittedVersions bool
	// lookup has an iterator over the whole engine, and clones holds the copies of it that sources use.
	lookup tableSource
	clones []engine.Iterator
	// fileLookup, which is nil until it is needed, and fileCursors are the same for block files.
	fileLookup  *blockfile.Cursor
	fileCursors []*blockfile.Cursor
	// expectedRowCount is that of the view's blockio.Set, or zero.
	expectedRowCount int
	// buffers holds the write buffers to release.
	buffers []*bufferPair
	err     error
}

// isAboveReads reports whether no read through the view can see a version at timestamp.
func (v *view) isAboveReads(timestamp hlc.Timestamp) bool {
	return v.maxReadTimestamp != 0 && timestamp > v.maxReadTimestamp
}

// openSource returns nil if no layer has anything in span.
func (v *view) openSource(span meta.Span) source {
	var sources []source
	var fenceSets []fenceSet
	var trees []*tombstoneTree
	var deletingLayers []layer
	for _, l := range v.layers {
		if s := l.openSource(v, span); s != nil {
			if len(fenceSets) > 0 {
				s = &fencedSource{source: s, fenceSets: slices.Clip(fenceSets)}
			}
			if len(trees) > 0 && v.minReadTimestamp > 0 {
				s = &prunedSource{source: s, view: v, trees: slices.Clip(trees)}
			}
			sources = append(sources, s)
		}
		hasFences, hasTombstones := l.getFences().hasOverlap(span), v.expandsTombstones && l.getTombstones().hasOverlap(span)
		if hasFences {
			fenceSets = append(fenceSets, l.getFences())
		}
		if hasTombstones {
			trees = append(trees, l.getTombstones())
		}
		if hasFences || hasTombstones {
			deletingLayers = append(deletingLayers, l)
		}
		if widest := l.getTombstones().findWidest(span.Start, v.minReadTimestamp, nil); widest != nil && widest.ContainsSpan(span) {
			v.prunedThrough = max(v.prunedThrough, widest.Timestamp)
			break
		}
	}
	if len(sources) > 0 && len(trees) > 0 {
		return &expandedSource{source: mergeSources(sources), layers: deletingLayers, minReadTimestamp: v.minReadTimestamp}
	}
	return mergeSources(sources)
}

func (v *view) closeClones() {
	for _, clone := range v.clones {
		v.err = cmp.Or(v.err, clone.Close())
	}
	for _, cursor := range v.fileCursors {
		cursor.Close()
	}
	if v.fileLookup != nil {
		v.fileLookup.Close()
	}
	v.clones, v.fileCursors, v.fileLookup = nil, nil, nil
}

// Cursor reads the versions in a span as of its creation: keys ascending, each key's newest version first.
// It reads nothing before its first seek, and may be handed to another goroutine. After an error it is not valid.
type Cursor struct {
	IsValid bool
	// IsNewKey is true if the last move reached another key than the one before it.
	IsNewKey bool
	// Key and Version are valid until the next move.
	Key []byte
	Version

	view
	span meta.Span
	// source is opened by the first SeekKey, and stays nil if span is empty.
	source       source
	isSourceOpen bool
	// isLookup is true from a SeekVersion to the next SeekKey. layerIndex is then the layer of Version.
	isLookup   bool
	layerIndex int
}

// SetBlocks is that of engine.Iterator.
func (c *Cursor) SetBlocks(blocks *blockio.Set) {
	if c.lookup.iterator.SetBlocks(blocks); blocks != nil {
		c.expectedRowCount = blocks.ExpectedRowCount
	}
}

// Err returns the error, if any, that ended the iteration.
func (c *Cursor) Err() error { return c.err }

// Close returns the first error that the cursor met. After one, its results must be discarded.
func (c *Cursor) Close() error {
	c.closeClones()
	releaseBuffers(c.buffers)
	c.IsValid, c.buffers = false, nil
	return cmp.Or(c.err, c.lookup.iterator.Close())
}

// ListRangeTombstones returns the parts of the range tombstones that lie in the cursor's span, in the order of their starts.
func (c *Cursor) ListRangeTombstones() []RangeTombstone {
	return slices.Collect(collectTombstones(c.layers, c.span).listClipped(meta.Span{}))
}

// ReleaseSources frees the blocks and key buffers that the cursor holds in each layer. It keeps its view, and the next move must be a seek.
func (c *Cursor) ReleaseSources() {
	c.closeClones()
	c.IsValid, c.source, c.isSourceOpen, c.Value = false, nil, false, nil
}

// SeekKey moves to the newest version of the first key at or after key.
func (c *Cursor) SeekKey(key []byte) bool {
	if !c.isSourceOpen {
		c.source, c.isSourceOpen = c.openSource(c.span), true
	}
	if bytes.Compare(key, c.span.Start) < 0 {
		key = c.span.Start
	}
	c.isLookup, c.IsValid, c.Key = false, false, append(c.Key[:0], key...)
	return c.source != nil && c.finishMove(c.source.seek(c.Key, hlc.MaxTimestamp))
}

// SeekVersion moves to key's newest version at or below at. Until the next seek, the cursor sees no other key.
func (c *Cursor) SeekVersion(key []byte, at hlc.Timestamp) bool {
	c.isLookup, c.layerIndex, c.IsNewKey, c.Key = true, 0, true, append(c.Key[:0], key...)
	return c.lookUpVersion(at)
}

// lookUpVersion probes the layers in order, so a recent version costs no probe of the older ones.
func (c *Cursor) lookUpVersion(at hlc.Timestamp) bool {
	for c.IsValid = false; c.layerIndex < len(c.layers) && c.err == nil; c.layerIndex++ {
		l := c.layers[c.layerIndex]
		if c.Version = l.findVersion(&c.view, c.Key, at); c.err != nil {
			break
		}
		if tree := l.getTombstones(); tree != nil && c.expandsTombstones {
			if deletedAt := tree.findNewest(c.Key, c.Timestamp, at); deletedAt > c.Timestamp {
				c.Version = Version{Timestamp: deletedAt, IsTombstone: true}
			}
		}
		if c.Timestamp != 0 {
			c.IsValid = true
			break
		}
		if _, isCleared := l.getFences().findFence(c.Key); isCleared {
			break
		}
	}
	return c.IsValid
}

// MoveToNextVersion moves to the next older version, or else to the next key.
func (c *Cursor) MoveToNextVersion() bool {
	if c.isLookup {
		c.IsNewKey = false
		return c.lookUpVersion(c.Timestamp - 1)
	}
	// Between a merge's ingestion and its publication, a version is in two layers.
	previous := c.Timestamp
	for c.finishMove(c.source.next()) && !c.IsNewKey && c.Timestamp == previous { //nolint:revive // The condition does the work.
	}
	return c.IsValid
}

// MoveToNextKey moves to the newest version of the next key. It must not follow SeekVersion.
func (c *Cursor) MoveToNextKey() bool {
	c.SkipNewerVersions(0)
	return c.IsValid
}

// SkipNewerVersions moves to the current key's newest version at or below at.
// If there is none, it moves to the next key and returns false. It must not follow SeekVersion.
func (c *Cursor) SkipNewerVersions(at hlc.Timestamp) bool {
	return c.Timestamp <= at || c.finishMove(c.source.skipTo(c.Key, at)) && !c.IsNewKey
}

func (c *Cursor) finishMove(found *item) bool {
	wasValid := c.IsValid
	if c.IsValid = found != nil && c.err == nil; !c.IsValid {
		return false
	}
	if c.Version, c.IsNewKey = found.Version, !wasValid || !bytes.Equal(found.key, c.Key); c.IsNewKey {
		c.Key = append(c.Key[:0], found.key...)
	}
	if found.largeValue != nil {
		c.readLargeValue(found.largeValue)
	}
	return c.IsValid
}
