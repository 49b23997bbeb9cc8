package meta

import (
	"bytes"
	"slices"
)

// Span is the key interval [Start, End). An empty End means the end of the keyspace.
type Span struct {
	Start, End []byte
}

// NewPrefixSpan returns the span of the keys that have prefix. It does not alias prefix.
func NewPrefixSpan(prefix []byte) Span {
	end := bytes.Clone(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return Span{Start: bytes.Clone(prefix), End: end}
}

// ContainsKey reports whether key is in the span.
func (s Span) ContainsKey(key []byte) bool {
	return bytes.Compare(key, s.Start) >= 0 && s.EndsAfter(key)
}

// EndsAfter reports whether key is below the span's end.
func (s Span) EndsAfter(key []byte) bool { return len(s.End) == 0 || bytes.Compare(key, s.End) < 0 }

// ContainsSpan reports whether every key of other is in the span.
func (s Span) ContainsSpan(other Span) bool {
	return s.ContainsKey(other.Start) &&
		(len(s.End) == 0 || len(other.End) != 0 && bytes.Compare(other.End, s.End) <= 0)
}

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(other Span) bool { return s.EndsAfter(other.Start) && other.EndsAfter(s.Start) }

// JoinSpans returns sorted spans with the keys of spans, of which none overlaps another. They alias the bounds of spans.
func JoinSpans(spans []Span) []Span {
	if len(spans) < 2 {
		return spans
	}
	sorted := slices.Clone(spans)
	slices.SortFunc(sorted, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	joined := sorted[:1]
	for _, span := range sorted[1:] {
		if last := &joined[len(joined)-1]; !last.EndsAfter(span.Start) {
			joined = append(joined, span)
		} else if len(last.End) > 0 && span.EndsAfter(last.End) {
			last.End = span.End
		}
	}
	return joined
}

// copySpan puts both keys in buffer if they fit, or else in one allocation.
func copySpan(buffer, start, end []byte) Span {
	keys := slices.Clip(append(append(slices.Grow(buffer, len(start)+len(end)), start...), end...))
	return Span{Start: keys[:len(start):len(start)], End: keys[len(start):]}
}
