package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// stageIndexShareDivisor bounds baseStage.index to a share of a write buffer. Many stages are written at once.
const stageIndexShareDivisor = 32

var errLateRangeTombstone = errors.New("a range tombstone follows a version in a stage")

// baseStage is the part of a Stage that writes the oldest version of each key to the base, where no merge rewrites it.
// That version may be above the collection threshold, because every read of the base compares timestamps.
type baseStage struct {
	span   meta.Span
	tables *tableWriter
	// last is the version that has yet to be written, since only the next one shows whether it is the oldest of its key.
	last item
	// The entries of the expiry index are not in the order of the keys, so they are committed in parts, before their versions.
	// They are above sweepLimit, which no sweep passes until the stage ends.
	index      indexBatch
	sweepLimit hlc.Timestamp
	// committedIndexBytes is the size of the parts so far.
	committedIndexBytes int64
}

// NewBaseStage returns a stage that replaces the versions of span, which nothing may read until the stage is published.
// CheckVacancy must precede its changes. A version that expires at or below now does not go to the base.
func (st Stager) NewBaseStage(span meta.Span, now hlc.Timestamp) *Stage {
	stage := st.NewStage()
	if stage.canShareSortedRun = true; st.store.hasFenceIn(span) {
		stage.ClearSpan(span)
		return stage
	}
	stage.base = &baseStage{span: span, tables: newTableWriter(stage.ingestion, baseFormat{}, fenceSet{}), sweepLimit: max(now, st.store.sweptThrough)}
	st.store.sweepLimits.Store(stage, stage.base.sweepLimit)
	return stage
}

// hasFenceIn reports whether a fence hides a part of span in the base. The merge of such a fence also clears the base.
func (s *Store) hasFenceIn(span meta.Span) bool {
	layers := s.layers.Load()
	return slices.ContainsFunc(layers.buffers, func(pair *bufferPair) bool { return pair.versions.pending.fences.hasOverlap(span) }) ||
		slices.ContainsFunc(layers.sortedRuns, func(g *sortedRun) bool { return g.fences.hasOverlap(span) })
}

// CheckVacancy gives up the base, for a fence and a sorted run, if the store has anything in the span of NewBaseStage. It blocks.
func (s *Stage) CheckVacancy() error {
	if s.base == nil {
		return nil
	}
	c, err := s.store.GetReader().OpenStoredCursor(s.base.span)
	if err != nil {
		return err
	}
	if c.SeekKey(nil) || len(c.ListRangeTombstones()) > 0 {
		s.ClearSpan(s.base.span)
		s.base = nil
	}
	return c.Close()
}

// IsObsolete reports whether the span of NewBaseStage has been cleared since, so that the stage must be discarded.
// Whatever was added to that span after CheckVacancy must have been cleared. It belongs to the writer's thread.
func (s *Stage) IsObsolete() bool { return s.base != nil && s.store.hasFenceIn(s.base.span) }

func (s *Stage) writeLastVersion(isOldest bool) {
	b := s.base
	switch key, v := b.last.key, b.last.Version; {
	case v.Timestamp == 0:
	// A range tombstone deletes all that older layers hold, whatever its timestamp.
	case !isOldest || v.IsAbsentAt(b.sweepLimit) || s.output.tombstones.findNewest(key, 0, v.Timestamp) > 0:
		s.addAboveBase(key, v)
	default:
		if b.tables.addVersion(key, v); v.ExpiresAt != 0 {
			b.index.addChange(indexChange{engineKey: encodeIndexKey(v.ExpiresAt, key)})
		}
		if b.index.sizeBytes > s.store.config.BufferBytes/stageIndexShareDivisor {
			s.commitIndex()
		}
	}
}

func (s *Stage) commitIndex() {
	index := s.base.index
	if s.base.index = (indexBatch{}); len(index.changes) == 0 || s.err != nil {
		return
	}
	if s.base.committedIndexBytes == 0 {
		s.store.pruner.addWriter(s, fenceSet{}.withFence(fence{Span: s.base.span}))
	}
	s.base.committedIndexBytes += index.sizeBytes
	ingestion := s.store.storage.NewOptionalIngestion()
	defer ingestion.Discard()
	ingestion.SetPurpose(engine.PurposeSnapshot)
	firstExpiry := index.writeChanges(ingestion.NewTableWriter())
	s.err = cmp.Or(s.err, ingestion.Commit())
	s.store.lowerNextExpiry(firstExpiry)
}

// limitSweep returns the highest threshold, up to the given one, at which a sweep removes no index entry of a stage.
func (s *Store) limitSweep(threshold hlc.Timestamp) hlc.Timestamp {
	for _, limit := range s.sweepLimits.Range {
		threshold = min(threshold, limit.(hlc.Timestamp))
	}
	s.sweptThrough = max(s.sweptThrough, threshold)
	return threshold
}
