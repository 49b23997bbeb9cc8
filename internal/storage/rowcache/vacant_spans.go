package rowcache

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// vacantSpans holds sorted and disjoint spans in which the cache has no row, and no fill adds one.
// A commit ends the vacancy of what it changes. They belong to the cache's writer.
type vacantSpans []meta.Span

// findSpan returns the index of the first span that ends after key.
func (v vacantSpans) findSpan(key []byte) (index int, containsKey bool) {
	index = sort.Search(len(v), func(index int) bool { return v[index].EndsAfter(key) })
	return index, index < len(v) && bytes.Compare(v[index].Start, key) <= 0
}

func (v vacantSpans) containsKey(key []byte) bool {
	_, containsKey := v.findSpan(key)
	return containsKey
}

// removeSpanOf removes the whole span that contains key, if any.
func (v *vacantSpans) removeSpanOf(key []byte) {
	if index, containsKey := v.findSpan(key); containsKey {
		*v = slices.Delete(*v, index, index+1)
	}
}

// subtractSpan takes a span that is not empty.
func (v *vacantSpans) subtractSpan(removed meta.Span) {
	var remainders []meta.Span
	start, _ := v.findSpan(removed.Start)
	end := start
	for ; end < len(*v) && removed.EndsAfter((*v)[end].Start); end++ {
		span := (*v)[end]
		if bytes.Compare(span.Start, removed.Start) < 0 {
			remainders = append(remainders, meta.Span{Start: span.Start, End: removed.Start})
		}
		if len(removed.End) > 0 && span.EndsAfter(removed.End) {
			remainders = append(remainders, meta.Span{Start: removed.End, End: span.End})
		}
	}
	*v = slices.Replace(*v, start, end, remainders...)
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
	c.vacancies = vacantSpans{{}}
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
	return containsKey && c.vacancies[index].ContainsSpan(span)
}
