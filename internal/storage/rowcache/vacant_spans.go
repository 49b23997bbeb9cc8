package rowcache

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/keytree"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// vacantSpans holds sorted and disjoint spans in which the cache has no row, and no fill adds one.
// A commit ends the vacancy of what it changes. They belong to the cache's writer.
type vacantSpans struct {
	spans []meta.Span
	// bounds has the start and the end of each span, unless it is nil. A binary search would miss the processor's cache at most steps.
	// It is built once searchCount, which restarts at each change, has paid for that.
	bounds      *keytree.Tree
	searchCount int
	successor   []byte
}

// findSpan returns the index of the first span that ends after key.
func (v *vacantSpans) findSpan(key []byte) (index int, containsKey bool) {
	if v.searchCount++; v.bounds == nil && v.searchCount > len(v.spans) && len(v.spans) > 0 {
		v.buildBounds()
	}
	if v.bounds != nil {
		v.successor = append(append(v.successor[:0], key...), 0)
		passedCount := v.bounds.FindKey(v.successor, nil)
		return passedCount / 2, passedCount%2 == 1
	}
	index = sort.Search(len(v.spans), func(index int) bool { return v.spans[index].EndsAfter(key) })
	return index, index < len(v.spans) && bytes.Compare(v.spans[index].Start, key) <= 0
}

func (v *vacantSpans) buildBounds() {
	boundCount := 2 * len(v.spans)
	if len(v.spans[len(v.spans)-1].End) == 0 {
		boundCount--
	}
	v.bounds = new(keytree.Build(boundCount, func(index int) []byte {
		if index%2 == 0 {
			return v.spans[index/2].Start
		}
		return v.spans[index/2].End
	}))
}

func (v *vacantSpans) containsKey(key []byte) bool {
	_, containsKey := v.findSpan(key)
	return containsKey
}

func (v *vacantSpans) replaceSpans(start, end int, replacements ...meta.Span) {
	if start < end {
		*v = vacantSpans{spans: slices.Replace(v.spans, start, end, replacements...)}
	}
}

// removeSpanOf removes the whole span that contains key, if any.
func (v *vacantSpans) removeSpanOf(key []byte) {
	if index, containsKey := v.findSpan(key); containsKey {
		v.replaceSpans(index, index+1)
	}
}

// subtractSpan takes a span that is not empty.
func (v *vacantSpans) subtractSpan(removed meta.Span) {
	var remainders []meta.Span
	start, _ := v.findSpan(removed.Start)
	end := start
	for ; end < len(v.spans) && removed.EndsAfter(v.spans[end].Start); end++ {
		span := v.spans[end]
		if bytes.Compare(span.Start, removed.Start) < 0 {
			remainders = append(remainders, meta.Span{Start: span.Start, End: removed.Start})
		}
		if len(removed.End) > 0 && span.EndsAfter(removed.End) {
			remainders = append(remainders, meta.Span{Start: removed.End, End: span.End})
		}
	}
	v.replaceSpans(start, end, remainders...)
}

// SetServedSpans makes all other keys vacant, so that their first replacement needs no RemoveRows.
// It must precede every commit and fill. It reorders spans, and keeps their keys.
func (c *Cache) SetServedSpans(spans []meta.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.segments.rowCount > 0 {
		panic("rowcache: SetServedSpans is called on a cache that has rows")
	}
	slices.SortFunc(spans, compareSpans)
	c.vacancies = vacantSpans{spans: []meta.Span{{}}}
	for _, span := range spans {
		if span.EndsAfter(span.Start) {
			c.vacancies.subtractSpan(span)
		}
	}
}

// IsVacant reports whether span is known to have no row until the next commit.
func (c *Cache) IsVacant(span meta.Span) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, containsKey := c.vacancies.findSpan(span.Start)
	return containsKey && c.vacancies.spans[index].ContainsSpan(span)
}
