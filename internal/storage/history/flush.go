package history

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Flush makes one write buffer durable. Its steps are Store.Seal, Write and Publish. One runs at a time.
type Flush struct {
	store   *Store
	sealed  *bufferPair
	id      sortedRunID
	output  *sortedRunWriter
	written *sortedRun // nil if the buffer held no version for it, range tombstone or fence
	base    baseFlush
	// isLarge is true from half of a write buffer on. The log is larger than the buffer, and so usually causes the flush.
	isLarge bool
	// hasLoadSpace is true if the disk has space for an extended write buffer.
	hasLoadSpace bool
}

// Seal commits the pending changes, and directs later ones to a new write buffer.
func (s *Store) Seal() *Flush {
	s.Commit()
	layers := s.layers.Load()
	if len(layers.buffers) > 1 {
		panic("history: Seal is called while a flush is in progress")
	}
	s.lastID++
	flush := &Flush{store: s, sealed: s.active, id: s.lastID, output: s.newSortedRunWriter(s.lastID)}
	flush.isLarge = s.active.getSizeBytes() >= s.flushBytes/2
	flush.planBaseFlush()
	s.active = s.newBufferPair()
	s.publishLayers([]*bufferPair{s.active, flush.sealed}, layers.sortedRuns)
	return flush
}

// FlushNow runs all steps of a flush on the caller's goroutine.
func (s *Store) FlushNow() error {
	flush := s.Seal()
	err := flush.Write()
	if err == nil {
		flush.Publish()
	}
	return err
}

// Write stores the sealed buffer, atomically and durably. It blocks, and may run on any goroutine.
func (f *Flush) Write() (err error) {
	older, layers, err := f.store.openEngineView(meta.Span{})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, older.Close()) }()
	versions, unversioned := f.sealed.versions.getLayer(), f.sealed.unversioned.getLayer()
	olderLayers := append(appendSortedRuns(nil, layers.sortedRuns), baseLayer)
	older.layers = olderLayers
	fences := older.selectHidingFences(versions.cut.fences)
	ingestion := f.store.storage.NewIngestion()
	defer ingestion.Discard()
	remaining := f.selectSeries(&older.view, versions, versions.listSorted())
	if err := f.writeSeries(ingestion, versions); err != nil {
		return err
	}
	older.layers = []layer{tableLayer{unversionedFormat{}}}
	unversionedFences := older.selectHidingFences(unversioned.cut.fences)

	tables := newTableWriter(ingestion, unversionedFormat{}, unversionedFences)
	for c := unversioned.openRun(unversioned.listSorted()); c.IsValid; c.MoveToNextKey() {
		tables.replaceKey(c.Key, c.Version)
	}
	tables.finishTables()
	// The fences would hide these rows until their merge, which clears them again. Their space is needed sooner.
	f.clearBase(ingestion, fences)
	orphanBytes, err := f.store.estimateOrphanBytes(fences)
	if err != nil {
		return err
	}
	output := f.output
	output.fences, output.tombstones = fences, versions.cut.tombstones
	output.startOutput(ingestion, len(remaining))
	for c := versions.openRun(remaining); c.IsValid; c.MoveToNextVersion() {
		output.addVersion(c.Key, c.Version)
	}
	older.layers = olderLayers
	output.isBulkLoad = f.isBulkLoad(older, &output.samples.values)
	f.hasLoadSpace = f.store.storage.GetFreeBytes()/loadSpaceFactor >= f.store.config.LoadExtensionBytes
	output.isSparse = output.isBulkLoad && output.usesFiles && output.isSparseAbove(layers.sortedRuns)
	summaries := ingestion.NewTableWriter()
	if f.written, err = output.finishSortedRun(summaries, f.id.makeRank()); err != nil || older.err != nil {
		return err
	}
	if len(f.base.bounds) > 0 {
		bounds := f.store.seriesBounds.Load().withBounds(f.base.bounds, f.store.config.BufferBytes/seriesBoundsShareDivisor)
		summaries.Set([]byte(seriesBoundsKey), wire.EncodeSequence(bounds, RangeTombstone.appendTo))
		f.store.seriesBounds.Store(&bounds)
	}
	firstExpiry := f.base.index.writeChanges(ingestion.NewTableWriter())
	defer f.store.lowerNextExpiry(firstExpiry)
	if firstExpiry != hlc.MaxTimestamp {
		var spans fenceSet
		for _, series := range f.base.bounds {
			spans = spans.withFence(fence{Span: series.Span})
		}
		f.store.pruner.addWriter(f, spans)
	}
	if orphanBytes > 0 {
		defer f.store.pruner.addOrphanBytes(orphanBytes)
	}
	return ingestion.Commit()
}

// clearBase starts another table after each series, because the tables of one ingestion must not overlap.
func (f *Flush) clearBase(ingestion engine.Ingestion, fences fenceSet) {
	var start []byte
	for _, series := range f.base.bounds {
		if len(series.Start) > 0 {
			newTableWriter(ingestion, baseFormat{}, fences.clipTo(meta.Span{Start: start, End: series.Start})).finishTables()
		}
		start = series.End
	}
	newTableWriter(ingestion, baseFormat{}, fences.clipTo(meta.Span{Start: start})).finishTables()
}

// selectHidingFences omits the fences that hide nothing in the view, such as that of a new replica's snapshot.
func (v *view) selectHidingFences(fences fenceSet) (selected fenceSet) {
	for f := range fences.listAll() {
		hidesTombstone := slices.ContainsFunc(v.layers, func(l layer) bool { return l.getTombstones().hasOverlap(f.Span) })
		if s := v.openSource(f.Span); hidesTombstone || s != nil && s.seek(f.Start, hlc.MaxTimestamp) != nil {
			selected = selected.withFence(f)
		}
		v.closeClones()
	}
	return selected
}

// listSorted returns the positions of all records in order.
func (l *bufferLayer) listSorted() []position {
	run := l.listPositions(0, l.cut.end)
	l.sortPositions(run)
	return run
}

// openRun returns a cursor at the first version in run, which is sorted. It needs no Close.
func (l *bufferLayer) openRun(run []position) *Cursor {
	c := &Cursor{source: &runSource{layer: l, run: run}, isSourceOpen: true}
	c.SeekKey(nil)
	return c
}

// Publish replaces the sealed buffer by the sorted run that Write has stored.
func (f *Flush) Publish() {
	s := f.store
	s.sweepLimits.Delete(f)
	s.pruner.removeWriter(f, 0)
	s.lastBaseExpiry = max(s.lastBaseExpiry, f.base.lastExpiry)
	sortedRuns := s.layers.Load().sortedRuns
	if f.written != nil {
		sortedRuns = slices.Concat([]*sortedRun{f.written}, sortedRuns)
	}
	s.publishLayers([]*bufferPair{s.active}, sortedRuns)
	s.baseBlocks.Store(&baseBlocks{layers: s.layers.Load(), blocks: f.base.blockWriter.blocks})
	f.updateLoadState()
	releaseBuffers([]*bufferPair{f.sealed})
}
