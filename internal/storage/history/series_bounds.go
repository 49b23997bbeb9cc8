package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	// seriesBoundsKey has all seriesBounds as its value.
	seriesBoundsKey = baseBoundKey + "\x00"
	// seriesBoundsShareDivisor bounds their memory to a share of a write buffer.
	seriesBoundsShareDivisor = 64
)

// seriesBounds cover the versions that flushes have written to the base, each span with at least their highest timestamp.
// The spans are disjoint and in order. They are stored, or else a reader of recent changes would read the whole base after each restart.
type seriesBounds []RangeTombstone

func (bounds seriesBounds) countEndingBefore(key []byte) int {
	return sort.Search(len(bounds), func(index int) bool { return bounds[index].EndsAfter(key) })
}

func (bounds seriesBounds) hasVersionsAbove(span meta.Span, after hlc.Timestamp) bool {
	for index := bounds.countEndingBefore(span.Start); index < len(bounds) && span.EndsAfter(bounds[index].Start); index++ {
		if bounds[index].Timestamp > after {
			return true
		}
	}
	return false
}

// withBounds returns a new list. If that is too large, it joins the neighbours whose timestamps are the lowest.
func (bounds seriesBounds) withBounds(added seriesBounds, maxBytes int64) seriesBounds {
	all := slices.Clone(bounds)
	for _, bound := range added {
		all = all.insertBound(bound)
	}
	for len(all) > 1 && all.getSizeBytes() > maxBytes {
		timestamps := make([]hlc.Timestamp, len(all)-1)
		for index := range timestamps {
			timestamps[index] = max(all[index].Timestamp, all[index+1].Timestamp)
		}
		slices.Sort(timestamps)
		all = all.joinNeighbours(timestamps[len(timestamps)/4])
	}
	return all
}

// insertBound cuts, in place, the spans that added overlaps. A series often fills a vacancy within an earlier one.
func (bounds seriesBounds) insertBound(added RangeTombstone) seriesBounds {
	start := bounds.countEndingBefore(added.Start)
	end := start
	for ; end < len(bounds) && added.EndsAfter(bounds[end].Start); end++ {
		added.Timestamp = max(added.Timestamp, bounds[end].Timestamp)
	}
	parts := seriesBounds{added}
	if start < end && bytes.Compare(bounds[start].Start, added.Start) < 0 {
		parts = seriesBounds{{meta.Span{Start: bounds[start].Start, End: added.Start}, bounds[start].Timestamp}, added}
	}
	if start < end && bounds[end-1].EndsAfter(added.End) {
		parts = append(parts, RangeTombstone{meta.Span{Start: added.End, End: bounds[end-1].End}, bounds[end-1].Timestamp})
	}
	return slices.Replace(bounds, start, end, parts...)
}

func (bounds seriesBounds) getSizeBytes() (sizeBytes int64) {
	for _, bound := range bounds {
		sizeBytes += bound.GetSizeBytes()
	}
	return sizeBytes
}

// joinNeighbours joins, in place, those whose timestamps are both at most limit.
func (bounds seriesBounds) joinNeighbours(limit hlc.Timestamp) seriesBounds {
	joined := bounds[:1]
	for _, next := range bounds[1:] {
		last := &joined[len(joined)-1]
		if newest := max(last.Timestamp, next.Timestamp); newest <= limit {
			last.End, last.Timestamp = next.End, newest
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

func (s *Store) loadSeriesBounds() error {
	iterator, err := s.storage.NewIterator([]byte(seriesBoundsKey), []byte(indexPrefix))
	if err != nil {
		return err
	}
	var bounds seriesBounds
	if iterator.SeekGE([]byte(seriesBoundsKey)) {
		decoder := wire.NewDecoder(bytes.Clone(iterator.Value()))
		for decoder.HasMore() {
			bounds = append(bounds, decodeRangeTombstone(decoder))
		}
		if decoder.Finish() != nil {
			err = fmt.Errorf("%w: the value of key %q is not a list of spans", ErrCorrupt, iterator.Key())
		}
	}
	s.seriesBounds.Store(&bounds)
	return cmp.Or(iterator.Close(), err)
}
