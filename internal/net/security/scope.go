package security

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Scope is the set of keys that an identity may see. It is immutable.
type Scope struct {
	// spans are in key order, and neither overlap nor touch.
	spans []meta.Span
}

// NewScope returns the keys that have one of prefixes.
func NewScope(prefixes [][]byte) *Scope {
	scope := &Scope{}
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		switch span, last := meta.NewPrefixSpan(prefix), len(scope.spans)-1; {
		case scope.ContainsKey(prefix):
		case last >= 0 && bytes.Equal(scope.spans[last].End, prefix):
			scope.spans[last].End = span.End
		default:
			scope.spans = append(scope.spans, span)
		}
	}
	return scope
}

// ContainsKey reports whether key is in the scope.
func (s *Scope) ContainsKey(key []byte) bool {
	return slices.ContainsFunc(s.spans, func(span meta.Span) bool { return span.ContainsKey(key) })
}

// ContainsSpan reports whether every key of other is in the scope.
func (s *Scope) ContainsSpan(other meta.Span) bool {
	return slices.ContainsFunc(s.spans, func(span meta.Span) bool { return span.ContainsSpan(other) })
}

// ContainsBounds reports whether the first and the last key of other are in the scope.
func (s *Scope) ContainsBounds(other meta.Span) bool {
	return s.ContainsKey(other.Start) && slices.ContainsFunc(s.spans, func(span meta.Span) bool {
		return other.EndsAfter(span.Start) && span.ContainsSpan(meta.Span{Start: span.Start, End: other.End})
	})
}

// MaskSpan returns the bounds of a range as the identity sees them, because a bound is a part of a stored key.
// A bound that divides no prefix moves down to the end of the preceding prefix, and a range that becomes empty is not visible.
// The visible ranges still cover the keyspace, so a client routes every key to a node, which serves or denies it.
func (s *Scope) MaskSpan(span meta.Span) (masked meta.Span, isVisible bool) {
	masked = meta.Span{Start: s.maskBound(span.Start), End: s.maskBound(span.End)}
	if len(span.End) > 0 && bytes.Equal(masked.Start, masked.End) {
		return meta.Span{}, false
	}
	return masked, true
}

func (s *Scope) maskBound(bound []byte) (masked []byte) {
	for _, span := range s.spans {
		if span.ContainsKey(bound) && !bytes.Equal(bound, span.Start) {
			return bound
		} else if !span.EndsAfter(bound) {
			masked = span.End
		}
	}
	return masked
}

// GetRoutingKey returns a key of the range whose masked span contains key.
func (s *Scope) GetRoutingKey(key []byte) []byte {
	for _, span := range s.spans {
		if span.ContainsKey(key) {
			return key
		} else if span.EndsAfter(key) {
			return span.Start
		}
	}
	return bytes.Repeat([]byte{0xff}, meta.MaxKeyBytes)
}

// MaskRanges returns copies of the visible ranges, with masked spans.
func (s *Scope) MaskRanges(ranges []meta.RangeInfo) (visible []meta.RangeInfo) {
	for _, info := range ranges {
		if masked, isVisible := s.MaskSpan(info.Descriptor.Span); isVisible {
			info.Descriptor = new(*info.Descriptor)
			info.Descriptor.Span = masked
			visible = append(visible, info)
		}
	}
	return visible
}
