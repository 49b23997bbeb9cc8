package history

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// StageBatch adds finished stages to the store in one ingestion. Those of NewBaseStage that have few versions above the base share one sorted run.
//
// Its steps are Stager.SealStages, Commit, and the Publish of each stage in order. From the first to the last, no flush runs,
// and the write buffer holds none of the keys that a stage changes or clears.
type StageBatch struct {
	store     *Store
	stages    []*Stage
	ingestion engine.Ingestion
	// outputs is in the order of their IDs. The last is the shared one.
	outputs   []*sortedRunWriter
	baseBound hlc.Timestamp
}

// SealStages orders stages after all flushes so far, and before all later ones. Their spans must not overlap, and none may be obsolete.
func (st Stager) SealStages(stages ...*Stage) *StageBatch {
	b := &StageBatch{store: st.store, stages: stages, ingestion: st.store.storage.NewIngestion()}
	b.ingestion.SetPurpose(engine.PurposeSnapshot)
	st.store.hasAdoptedSinceMerge = true
	st.store.lastID++
	shared := st.store.newSortedRunWriter(st.store.lastID)
	b.outputs = append(b.outputs, shared)
	for _, stage := range stages {
		if stage.IsObsolete() {
			panic("history: SealStages is called with a stage whose span has been cleared")
		}
		if stage.destination = shared; stage.hasOwnSortedRun() {
			stage.destination, b.outputs = stage.output, append(b.outputs, stage.output)
		}
		if stage.destination.rank == "" {
			st.store.lastID++
			stage.destination.rank = st.store.lastID.makeRank()
		}
	}
	slices.SortFunc(b.outputs, func(a, b *sortedRunWriter) int { return cmp.Compare(a.id, b.id) })
	b.baseBound = st.store.addBaseBounds(stages)
	return b
}

// NewUnversionedWriter returns a writer for keys of one prefix, outside those of the stages. It may be used until Commit.
func (b *StageBatch) NewUnversionedWriter() engine.TableWriter { return b.ingestion.NewTableWriter() }

// Commit stores everything, atomically and durably. It blocks, and may run on any goroutine.
// Readers see the unversioned keys and the base at once, and the other versions after Publish.
func (b *StageBatch) Commit() error {
	defer b.ingestion.Discard()
	for _, stage := range b.stages {
		b.ingestion.AddTables(stage.ingestion.TakeTables())
	}
	b.writeSharedRun(b.outputs[len(b.outputs)-1])
	summaries := b.ingestion.NewTableWriter()
	for _, output := range b.outputs {
		if written, err := output.finishSortedRun(summaries, output.rank); err != nil {
			return err
		} else if written != nil {
			b.stages[slices.IndexFunc(b.stages, func(stage *Stage) bool { return stage.destination == output })].written = written
		}
	}
	writeBaseBound(summaries, b.baseBound)
	return b.ingestion.Commit()
}

func (b *StageBatch) writeSharedRun(shared *sortedRunWriter) {
	stages := slices.DeleteFunc(slices.Clone(b.stages), (*Stage).hasOwnSortedRun)
	for _, stage := range stages {
		shared.fences = shared.fences.withFences(stage.output.fences)
		for t := range stage.output.tombstones.listClipped(meta.Span{}) {
			shared.tombstones = shared.tombstones.withTombstone(t)
		}
	}
	stages = slices.DeleteFunc(stages, func(stage *Stage) bool { return len(stage.buffered) == 0 })
	slices.SortFunc(stages, func(a, b *Stage) int { return bytes.Compare(a.buffered[0].key, b.buffered[0].key) })
	shared.startOutput(b.ingestion, unknownKeyCount)
	for _, stage := range stages {
		stage.moveBufferedTo(shared)
	}
}

// Publish makes readers use the stage's versions.
func (s *Stage) Publish() {
	store := s.store
	store.sweepLimits.Delete(s)
	store.pruner.removeWriter(s, 0)
	layers, gaps := store.layers.Load(), &store.gaps
	sortedRuns := layers.sortedRuns
	if s.written != nil {
		sortedRuns = slices.Concat([]*sortedRun{s.written}, sortedRuns)
	}
	store.lastBaseExpiry = max(store.lastBaseExpiry, s.expiries.last)
	store.raiseNewestWrite(s.newest)
	store.observeRemoval()
	store.applyChange(func() {
		gaps.mutex.Lock()
		defer gaps.mutex.Unlock()
		if s.keys != nil {
			gaps.removeKeysLocked(s.keys.first, s.keys.last)
		}
		gaps.publishLocked()
		store.layers.Store(newLayerSet(layers.buffers, sortedRuns))
	})
}
