package history

import (
	"cmp"
	"math"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// firstFormat is where version 1 of the data directory kept all versions.
const firstFormat = versionFormat(rune(engine.PrefixFirstFormat))

// minMigrationSliceBytes applies while the space of the previous slice is not free yet.
const minMigrationSliceBytes = 1 << 20

// Migrate moves the versions of format 1, if the engine has any, into the layers. It blocks, and must precede all writes.
// Each slice atomically moves the lowest remaining keys and then frees their space, so after a crash it continues.
//
// An engine of that format can be ahead of the replica states that it holds. For each span, savedStates has the
// timestamp of that state's last write as its Threshold. Newer versions are dropped, and the log adds them again.
func (s *Store) Migrate(listLimits func() (limits, savedStates []Limit)) error {
	lower, upper := firstFormat.encodeSpan(meta.Span{})
	iterator, err := s.storage.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	hasVersions := iterator.SeekGE(lower)
	if err := iterator.Close(); err != nil || !hasVersions {
		return err
	}
	limits, savedStates := listLimits()
	input := &sortedRun{tableLayer: tableLayer{firstFormat}, rank: sortedRunID(0).makeRank()}
	merge := s.newMerge([]*sortedRun{input}, unlimitedScratchSpace)
	merge.isExpiry, merge.isUrgent, merge.limits = true, true, limits
	for isFirst := true; isFirst || merge.end != nil; isFirst = false {
		if err := merge.migrateSlice(firstFormatLayer{input.tableLayer, savedStates}); err != nil {
			return cmp.Or(err, merge.Discard())
		}
	}
	sortedRuns, err := s.loadSortedRuns()
	s.layers.Store(newLayerSet([]*bufferPair{s.active}, sortedRuns))
	return err
}

// migrateSlice waits if the disk is full, because no release can serve a partly migrated engine.
func (m *Merge) migrateSlice(input firstFormatLayer) error {
	m.space.sliceBytes = max(m.store.storage.GetFreeBytes()/4, minMigrationSliceBytes)
	if err := m.startSlice([]layer{input}); err != nil {
		return err
	}
	// Tables that overlap each other are freed only by the last slice, so the output must be as small as the input.
	m.ingestion.UseFullCompression()
	if err := m.ingestion.MakeRequired(); err != nil {
		return err
	}
	if _, err := m.WriteNext(math.MaxInt64); err != nil {
		return err
	}
	return m.RemoveInputs()
}

type firstFormatLayer struct {
	tableLayer
	savedStates []Limit
}

func (l firstFormatLayer) openSource(v *view, span meta.Span) source {
	if s := l.tableLayer.openSource(v, span); s != nil {
		return &savedSource{source: s, savedStates: l.savedStates}
	}
	return nil
}

// savedSource omits the versions that no saved state includes. It only moves forward.
type savedSource struct {
	source
	savedStates []Limit
}

func (s *savedSource) seek(key []byte, at hlc.Timestamp) *item {
	return s.skipUnsaved(s.source.seek(key, at))
}

func (s *savedSource) next() *item { return s.skipUnsaved(s.source.next()) }

func (s *savedSource) skipTo(key []byte, at hlc.Timestamp) *item { return stepOrSeek(s, key, at) }

func (s *savedSource) skipUnsaved(current *item) *item {
	for ; current != nil; current = s.source.next() {
		var state *Limit
		if s.savedStates, state = findLimit(s.savedStates, current.key); state != nil && current.Timestamp <= state.Threshold {
			break
		}
	}
	return current
}
