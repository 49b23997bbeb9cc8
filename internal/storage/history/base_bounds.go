package history

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Stages, and the flushes that have seriesBounds, add versions above the collection threshold to the base.
// Their bounds let a reader of changes skip the base.
// In memory each stage's span has a bound. Only the highest is stored, and applies to all keys after Open.

// baseBoundKey lies between the summaries and the expiry index. Its value is a big-endian timestamp.
const baseBoundKey = string(rune(engine.PrefixSummary)) + "\xfe"

func (s *Store) loadBaseBound() error {
	iterator, err := s.storage.NewIterator([]byte(baseBoundKey), []byte(seriesBoundsKey))
	if err != nil {
		return err
	}
	switch {
	case !iterator.SeekGE([]byte(baseBoundKey)):
	case len(iterator.Value()) != timestampBytes:
		err = fmt.Errorf("%w: the value of key %q is not a timestamp", ErrCorrupt, iterator.Key())
	default:
		bound := RangeTombstone{Timestamp: hlc.Timestamp(binary.BigEndian.Uint64(iterator.Value()))}
		s.baseBounds.Store(s.baseBounds.Load().withTombstone(bound))
	}
	return cmp.Or(iterator.Close(), err)
}

// addBaseBounds returns the bound that the ingestion of stages must store, or zero if they add nothing to the base.
func (s *Store) addBaseBounds(stages []*Stage) (highest hlc.Timestamp) {
	bounds := s.baseBounds.Load()
	for _, stage := range stages {
		if stage.base != nil && stage.keys != nil {
			bounds = bounds.withoutSpan(stage.base.span).withTombstone(RangeTombstone{cloneSpan(stage.base.span), stage.newest})
			highest = bounds.newest
		}
	}
	s.baseBounds.Store(bounds)
	return highest
}

// writeBaseBound follows the last summary.
func writeBaseBound(summaries engine.TableWriter, bound hlc.Timestamp) {
	if bound != 0 {
		summaries.Set([]byte(baseBoundKey), binary.BigEndian.AppendUint64(nil, uint64(bound)))
	}
}

// baseTimestamps is an immutable copy of all bounds.
type baseTimestamps struct {
	stages *tombstoneTree
	series *seriesBounds
}

func (s *Store) getBaseTimestamps() baseTimestamps {
	return baseTimestamps{s.baseBounds.Load(), s.seriesBounds.Load()}
}

// hasVersionsAbove reports whether a stage or a flush may have added a version in span above after to the base.
func (b baseTimestamps) hasVersionsAbove(span meta.Span, after hlc.Timestamp) bool {
	if bounds := b.stages; bounds != nil && bounds.newest > after {
		for bound := range bounds.listClipped(span) {
			if bound.Timestamp > after {
				return true
			}
		}
	}
	return b.series.hasVersionsAbove(span, after)
}
