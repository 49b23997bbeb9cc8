package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	chunksPerBuffer, minChunkBytes = 128, 1 << 10
	// The buffer of versions has one hash bucket per bytesPerBucket. Unversioned keys are far fewer.
	bytesPerBucket, bytesPerUnversionedBucket = 256, 2048
)

// Config holds a store's settings.
type Config struct {
	// BufferBytes is the size from which the write buffer should be flushed.
	BufferBytes int64
	// LoadExtensionBytes is what a fast bulk load may add to that size.
	LoadExtensionBytes int64
	// MaxSortedRunCount is the number of sorted runs above which some are joined. It is at least 2.
	MaxSortedRunCount int
	// FindRangeEnd returns the end of the range that holds key, or nil. It affects only the cost of reads.
	FindRangeEnd func(key []byte) []byte
	// MinGapKeyCount is the length from which a series of absent keys is remembered. Zero selects minGapKeyCount.
	MinGapKeyCount int
	// CanFlushToBase, unless it is nil, reports whether a flush may write series of new keys to the base.
	CanFlushToBase func() bool
	// MustWriteTables, unless it is nil, reports whether new sorted runs need the format from before block files.
	MustWriteTables func() bool
	// MinBaseTTL is the remaining TTL up to which such a key stays in a sorted run, where its expiry costs nothing.
	MinBaseTTL time.Duration
	// Observer is nil, except in the simulation.
	Observer Observer
}

// Observer sees every change of what readers of versions find.
type Observer interface {
	// ObserveVersion, ObserveRangeTombstone and ObserveRemoval announce the content of the next change.
	ObserveVersion(key []byte, v Version)
	ObserveRangeTombstone(t RangeTombstone)
	ObserveRemoval()
	// ObserveChange must call apply, which makes the change.
	ObserveChange(apply func())
}

// Store holds the layers, and takes changes and flushes. Reader, Stager, Unversioned and Maintainer are its other interfaces.
// Its methods belong to the writer's thread, unless they say otherwise.
type Store struct {
	config  Config
	storage engine.Engine
	layers  atomic.Pointer[layerSet]

	versionPool, unversionedPool chunkPool
	// flushBytes is Config.BufferBytes, unless LimitBuffers has lowered it.
	flushBytes int64
	load       loadState
	// active is the first buffer of layers.
	active *bufferPair
	// lastChange numbers the changes of unversioned keys.
	lastChange hlc.Timestamp
	lastID     sortedRunID
	purge      purgePass
	pruner     indexPruner
	// hasAdoptedSinceMerge is true from SealStages until a merge is complete.
	hasAdoptedSinceMerge bool
	// hasLackedSpace is true if the last expiry failed although it was fitted to the free space.
	hasLackedSpace atomic.Bool
	// areMergesBlocked is true from a lack of space for a merge until another, except a fallback join, has stored a slice.
	areMergesBlocked atomic.Bool
	// nextExpiry is at most the ExpiresAt of the first entry of the expiry index.
	nextExpiry      atomic.Int64
	nextExpiryMutex sync.Mutex // serializes the changes of nextExpiry
	// sweepLimits maps each unfinished *Stage or *Flush to its sweepLimit. sweptThrough is the highest threshold of any sweep or expiry.
	sweepLimits  sync.Map
	sweptThrough hlc.Timestamp
	// lastBaseExpiry is at or above every ExpiresAt in the base. It is zero if no row has had one since Open.
	lastBaseExpiry hlc.Timestamp
	newestWrite    atomic.Int64
	gaps           gapCache
	// baseBounds holds the spans that stages have written to the base, each with its highest timestamp.
	baseBounds   atomic.Pointer[tombstoneTree]
	seriesBounds atomic.Pointer[seriesBounds]
	baseBlocks   atomic.Pointer[baseBlocks]
}

// layerSet is immutable. Both lists are ordered from the newest to the oldest.
type layerSet struct {
	// buffers holds the active one, and the sealed one while a flush is in progress.
	buffers    []*bufferPair
	sortedRuns []*sortedRun
	// runFilters has an element for each sorted run.
	runFilters []runFilter
	// weightedRunCount is the result of weighSortedRuns.
	weightedRunCount int
}

func newLayerSet(buffers []*bufferPair, sortedRuns []*sortedRun) *layerSet {
	return &layerSet{buffers: buffers, sortedRuns: sortedRuns, runFilters: listRunFilters(sortedRuns), weightedRunCount: weighSortedRuns(sortedRuns)}
}

// bufferPair is what one flush writes.
type bufferPair struct {
	versions, unversioned *buffer
	// referenceCount counts the cursors, and the store until the flush is published.
	referenceCount atomic.Int32
}

func (s *Store) newBufferPair() *bufferPair {
	pair := &bufferPair{
		versions:    newBuffer(&s.versionPool, int(s.getBufferLimit()/bytesPerBucket+1)),
		unversioned: newBuffer(&s.unversionedPool, int(s.flushBytes/bytesPerUnversionedBucket+1)),
	}
	pair.referenceCount.Store(1)
	return pair
}

func (p *bufferPair) getSizeBytes() int64 { return p.versions.sizeBytes + p.unversioned.sizeBytes }

// tryAcquire fails if the buffers have been released.
func (p *bufferPair) tryAcquire() bool {
	for count := p.referenceCount.Load(); count > 0; count = p.referenceCount.Load() {
		if p.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func releaseBuffers(pairs []*bufferPair) {
	for _, pair := range pairs {
		if pair.referenceCount.Add(-1) == 0 {
			pair.versions.releaseChunks()
			pair.unversioned.releaseChunks()
		}
	}
}

// Open loads the sorted runs in storage, and removes the files and tables that a crash has left outside them.
func Open(storage engine.Engine, config Config) (*Store, error) {
	s := &Store{config: config, storage: storage, lastChange: storedTimestamp}
	if s.config.FindRangeEnd == nil {
		s.config.FindRangeEnd = func([]byte) []byte { return nil }
	}
	s.config.MinGapKeyCount, s.gaps.current = cmp.Or(config.MinGapKeyCount, minGapKeyCount), newGapTree()
	chunkBytes := max(int(config.BufferBytes/chunksPerBuffer), minChunkBytes)
	s.versionPool.chunkBytes, s.unversionedPool.chunkBytes = chunkBytes, chunkBytes
	s.LimitBuffers(config.BufferBytes)
	sortedRuns, err := s.loadSortedRuns()
	if err != nil {
		return nil, err
	}
	for _, g := range sortedRuns {
		s.raiseNewestWrite(g.newest)
	}
	s.active = s.newBufferPair()
	s.layers.Store(newLayerSet([]*bufferPair{s.active}, sortedRuns))
	err = cmp.Or(s.removeOrphanedFiles(sortedRuns), s.removeOrphanedTables(sortedRuns), s.loadNextExpiry(), s.loadLastExpiry(), s.loadBaseBound(), s.loadSeriesBounds())
	if s.getNextExpiry() != hlc.MaxTimestamp {
		s.pruner.addOrphanBytes(unknownOrphanBytes)
	}
	return s, err
}

func (s *Store) loadSortedRuns() (sortedRuns []*sortedRun, err error) {
	lower := []byte{engine.PrefixSummary}
	iterator, err := s.storage.NewIterator(lower, []byte(baseBoundKey))
	if err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(lower); isValid && err == nil; isValid = iterator.Next() {
		if len(iterator.Key()) != len(s.lastID.getSummaryKey()) {
			err = fmt.Errorf("%w: %q is not the key of a summary", ErrCorrupt, iterator.Key())
			break
		}
		var loaded *sortedRun
		if loaded, err = decodeSummary(sortedRunID(binary.BigEndian.Uint64(iterator.Key()[1:])), bytes.Clone(iterator.Value())); err == nil {
			sortedRuns, s.lastID = append(sortedRuns, loaded), max(s.lastID, loaded.id, loaded.rank.getFlushID())
		}
	}
	if err = cmp.Or(iterator.Close(), err); err != nil {
		return nil, err
	}
	sortByRank(sortedRuns)
	return sortedRuns, nil
}

// removeOrphanedFiles removes none if a file of sortedRuns is missing.
func (s *Store) removeOrphanedFiles(sortedRuns []*sortedRun) error {
	orphans := map[engine.FileID]struct{}{}
	for _, id := range s.storage.ListFiles() {
		orphans[id] = struct{}{}
	}
	for _, g := range sortedRuns {
		for _, file := range g.files {
			if _, exists := orphans[file.Index.File]; !exists {
				return fmt.Errorf("%w: the file %06d.run of sorted run %d is missing", ErrCorrupt, file.Index.File, g.id)
			}
			delete(orphans, file.Index.File)
		}
	}
	return s.removeFiles(slices.Sorted(maps.Keys(orphans)))
}

func (s *Store) removeFiles(ids []engine.FileID) error {
	if len(ids) == 0 {
		return nil
	}
	return s.storage.RemoveFiles(ids)
}

func (s *Store) removeOrphanedTables(sortedRuns []*sortedRun) error {
	lower := []byte{engine.PrefixHistory}
	iterator, err := s.storage.NewIterator(lower, []byte{engine.PrefixHistory + 1})
	if err != nil {
		return err
	}
	for err == nil && iterator.SeekGE(lower) {
		format := versionFormat(iterator.Key()[:min(len(iterator.Key()), len(s.lastID.getFormat()))])
		// A merge has taken the versions before a sorted run's first interval.
		var orphaned meta.Span
		index := slices.IndexFunc(sortedRuns, func(g *sortedRun) bool { return g.format == format && len(g.intervals) > 0 })
		if index >= 0 {
			orphaned.End = sortedRuns[index].intervals[0].first
		}
		if start, end := format.encodeSpan(orphaned); index < 0 || len(orphaned.End) > 0 && bytes.Compare(iterator.Key(), end) < 0 {
			err = s.storage.Excise(start, end)
		}
		_, lower = format.encodeSpan(meta.Span{})
	}
	return cmp.Or(iterator.Close(), err)
}

// AddVersion adds a version of key, which the store does not hold. It returns its copies of key and v.Value, which are valid until the next Seal.
// The version must be newer than those of key that preceded the last Seal, unless ClearSpan has hidden them.
// That includes the range tombstones that contain key. The versions of different keys may arrive in any order.
func (s *Store) AddVersion(key []byte, v Version) (storedKey, storedValue []byte) {
	if v.Timestamp <= 0 {
		panic(fmt.Sprintf("history: write to key %q at timestamp %d, which is not positive", key, v.Timestamp))
	}
	if v.ExpiresAt != 0 && (v.IsTombstone || v.ExpiresAt <= v.Timestamp) {
		panic(fmt.Sprintf("history: write to key %q at timestamp %d with ExpiresAt %d and IsTombstone %t", key, v.Timestamp, v.ExpiresAt, v.IsTombstone))
	}
	if s.config.Observer != nil {
		s.config.Observer.ObserveVersion(key, v)
	}
	return s.active.versions.addVersion(key, &v)
}

// AddRangeTombstone is AddVersion for a tombstone of every key in a span. It reads nothing, and copies the span.
func (s *Store) AddRangeTombstone(t RangeTombstone) {
	if t.Timestamp <= 0 || !t.EndsAfter(t.Start) {
		panic(fmt.Sprintf("history: range tombstone [%q, %q) at timestamp %d is empty, or its timestamp is not positive", t.Start, t.End, t.Timestamp))
	}
	if s.config.Observer != nil {
		s.config.Observer.ObserveRangeTombstone(t)
	}
	s.active.versions.addRangeTombstone(RangeTombstone{cloneSpan(t.Span), t.Timestamp})
}

func cloneSpan(span meta.Span) meta.Span {
	return meta.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}
}

// ClearSpan removes all versions and range tombstones in span, without reading anything.
func (s *Store) ClearSpan(span meta.Span) {
	s.observeRemoval()
	clearBuffer(s.active.versions, span)
}

func clearBuffer(b *buffer, span meta.Span) {
	if span.EndsAfter(span.Start) {
		b.addFence(cloneSpan(span))
	}
}

// Commit shows the changes since the last call to the cursors that are opened later. Each sees all or none of those in its kind of keys.
func (s *Store) Commit() {
	s.active.unversioned.commitChanges()
	if s.config.Observer != nil {
		s.config.Observer.ObserveChange(s.commitVersions)
	} else {
		s.commitVersions() // applyChange would allocate a closure.
	}
}

func (s *Store) commitVersions() {
	active := s.active.versions
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	if s.gaps.current.Len() > 0 {
		for _, added := range active.unlinked {
			s.gaps.applyRecordLocked(active.getRecord(added.position))
		}
		s.gaps.publishLocked()
	}
	active.commitChanges()
	s.raiseNewestWrite(active.newest)
}

func (s *Store) raiseNewestWrite(timestamp hlc.Timestamp) {
	if timestamp > s.GetReader().GetNewestWrite() {
		s.newestWrite.Store(int64(timestamp))
	}
}

func (s *Store) observeRemoval() {
	if s.config.Observer != nil {
		s.config.Observer.ObserveRemoval()
	}
}

func (s *Store) applyChange(apply func()) {
	if s.config.Observer != nil {
		s.config.Observer.ObserveChange(apply)
	} else {
		apply()
	}
}

// publishLayers must precede the removal of any table that the former layers name.
func (s *Store) publishLayers(buffers []*bufferPair, sortedRuns []*sortedRun) {
	s.observeRemoval()
	s.applyChange(func() { s.layers.Store(newLayerSet(buffers, sortedRuns)) })
}

func (v *view) setVersionLayers(layers *layerSet) {
	v.setBufferLayers(layers)
	v.layers = append(appendSortedRuns(v.layers, layers.sortedRuns), baseLayer)
}

// setBufferLayers leaves capacity for the other layers.
func (v *view) setBufferLayers(layers *layerSet) {
	v.layers = slices.Grow(v.layers[:0], len(layers.buffers)+len(layers.sortedRuns)+1)
	for index, pair := range layers.buffers {
		v.bufferLayers[index] = *pair.versions.getLayer()
		v.layers = append(v.layers, &v.bufferLayers[index])
	}
}

// openBaseCursor returns a cursor over the base that keeps no write buffer in memory.
func (s *Store) openBaseCursor() (*Cursor, error) {
	c, _, err := s.openEngineView(meta.Span{})
	if err != nil {
		return nil, err
	}
	releaseBuffers(c.buffers)
	c.layers, c.layerSet, c.buffers = []layer{baseLayer}, nil, nil
	return c, nil
}

func (b *buffer) getLayer() *bufferLayer { return &bufferLayer{buffer: b, cut: b.committed.Load()} }

func appendSortedRuns(layers []layer, sortedRuns []*sortedRun) []layer {
	for _, g := range sortedRuns {
		layers = append(layers, g)
	}
	return layers
}

// openEngineView returns a cursor without layers, and layers that its view of the engine holds in full. The view may
// also hold the result of a flush or merge of those layers, which changes no read at or above the merge's limits.
func (s *Store) openEngineView(span meta.Span) (*Cursor, *layerSet, error) {
	c := &Cursor{span: span}
	if err := s.attachEngineView(c); err != nil {
		return nil, nil, err
	}
	return c, c.layerSet, nil
}

var engineKeysEnd = []byte{engine.PrefixHistory + 1}

// attachEngineView is openEngineView for a cursor that the caller has allocated.
func (s *Store) attachEngineView(c *Cursor) error {
	for {
		layers := s.layers.Load()
		iterator, err := s.storage.NewIterator(nil, engineKeysEnd)
		if err != nil {
			return err
		}
		c.layerSet, c.lookup.view, c.lookup.iterator = layers, &c.view, iterator
		for _, pair := range layers.buffers {
			if !pair.tryAcquire() {
				break
			}
			c.buffers = layers.buffers[:len(c.buffers)+1]
		}
		if s.layers.Load() == layers {
			return nil
		}
		if err := c.Close(); err != nil {
			return err
		}
	}
}

// Stats describes the layers above the base.
type Stats struct {
	BufferBytes, SortedRunBytes int64
	SortedRunCount              int
	IsOverloaded                bool
}

// GetStats returns the current sizes.
func (s *Store) GetStats() Stats {
	layers := s.layers.Load()
	stats := Stats{SortedRunCount: len(layers.sortedRuns), SortedRunBytes: sumSizes(layers.sortedRuns), IsOverloaded: s.IsOverloaded()}
	for _, pair := range layers.buffers {
		stats.BufferBytes += pair.getSizeBytes()
	}
	return stats
}

// HasRangeTombstoneCapacity reports whether the range tombstones, which stay in memory until
// they are collected, take less of it than a write buffer.
func (s *Store) HasRangeTombstoneCapacity() bool {
	layers, sizeBytes := s.layers.Load(), int64(0)
	for _, pair := range layers.buffers {
		sizeBytes += pair.versions.pending.tombstones.getTotalBytes()
	}
	for _, g := range layers.sortedRuns {
		sizeBytes += g.tombstones.getTotalBytes()
	}
	return sizeBytes < s.config.BufferBytes
}

// LimitBuffers sets the size from which the write buffer should be flushed to bufferBytes, up to Config.BufferBytes.
func (s *Store) LimitBuffers(bufferBytes int64) {
	s.flushBytes = min(bufferBytes, s.config.BufferBytes)
	maxFreeCount := int(chunksPerBuffer * (s.getBufferLimit() + 1) / (s.config.BufferBytes + 1))
	s.versionPool.limitFreeChunks(maxFreeCount)
	s.unversionedPool.limitFreeChunks(maxFreeCount)
}

// NeedsFlush reports whether the write buffer has reached its limit.
func (s *Store) NeedsFlush() bool { return s.active.getSizeBytes() >= s.getBufferLimit() }

// IsOverloaded reports whether flushes, merges or the engine's compactions are so far behind that writes should wait.
// Merges that lack space do not count, because only the writes that delete rows can let them continue.
func (s *Store) IsOverloaded() bool {
	layers := s.layers.Load()
	areMergesBehind := layers.weightedRunCount > 2*s.config.MaxSortedRunCount && !s.areMergesBlocked.Load()
	return len(layers.buffers) > 1 && s.NeedsFlush() || areMergesBehind || s.storage.IsOverloaded()
}

// IsFull reports whether the write buffer has exceeded its limit by the usual size during one flush. It should then get no more.
func (s *Store) IsFull() bool {
	return s.active.getSizeBytes() >= s.getBufferLimit()+s.flushBytes && len(s.layers.Load().buffers) > 1
}
