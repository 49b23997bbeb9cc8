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

// Migrate moves the versions of format 1, if the engine has any, into the layers. It blocks, and must precede all writes.
// It is one slice of a merge, so after a crash either everything has moved or nothing has.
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
	input := &generation{tableLayer: tableLayer{firstFormat}, rank: generationID(0).makeRank()}
	s.layers.Store(&layerSet{buffers: []*bufferPair{s.active}, generations: []*generation{input}})
	merge := s.newMerge([]*generation{input}, unlimitedScratchSpace)
	merge.isExpiry, merge.isUrgent, merge.limits = true, true, limits
	if err := merge.startSlice([]layer{firstFormatLayer{input.tableLayer, savedStates}}); err != nil {
		return err
	}
	merge.ingestion.NewTableWriter().DeleteRange(lower, upper)
	if _, err := merge.WriteNext(math.MaxInt64); err != nil {
		return cmp.Or(err, merge.Discard())
	}
	merge.Publish()
	return merge.RemoveInputs()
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

func (s *savedSource) skipUnsaved(current *item) *item {
	for ; current != nil; current = s.source.next() {
		var state *Limit
		if s.savedStates, state = findLimit(s.savedStates, current.key); state != nil && current.Timestamp <= state.Threshold {
			break
		}
	}
	return current
}
