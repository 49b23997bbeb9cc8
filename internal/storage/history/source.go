package history

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
)

// item is a version with its key.
type item struct {
	key []byte
	Version
	// largeValue is nil, or else replaces Value. A Cursor reads it, so that the sources of a merge do not each hold one.
	largeValue *blockfile.LargeValue
}

// compareItems orders by ascending key, and then by descending timestamp.
func compareItems(a, b *item) int {
	if order := bytes.Compare(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Compare(b.Timestamp, a.Timestamp)
}

// isBefore reports whether a seek of key and at would pass the item.
func (i *item) isBefore(key []byte, at hlc.Timestamp) bool {
	order := bytes.Compare(i.key, key)
	return order < 0 || order == 0 && i.Timestamp > at
}

// source is a sequence of items in order. Its moves return nil at the end, or after an error that its view keeps.
// An item is valid until the next move.
type source interface {
	// seek moves to key's newest version at or below at, or else to the next key. key must not alias an item.
	seek(key []byte, at hlc.Timestamp) *item
	next() *item
	// skipTo is seek for an older version of the current key, or a later key.
	skipTo(key []byte, at hlc.Timestamp) *item
}

// findInSource returns the zero Version if s, which may be nil, has no version of key at or below at.
func findInSource(s source, key []byte, at hlc.Timestamp) Version {
	if s != nil {
		if found := s.seek(key, at); found != nil && bytes.Equal(found.key, key) {
			return found.Version
		}
	}
	return Version{}
}

// mergeSources returns nil for no sources.
func mergeSources(sources []source) source {
	switch len(sources) {
	case 0:
		return nil
	case 1:
		return sources[0]
	}
	return &mergedSource{sources: sources, heap: make([]sourceHead, 0, len(sources))}
}

// mergedSource interleaves sources, through a binary min-heap. An item that several hold is repeated.
type mergedSource struct {
	sources []source
	heap    []sourceHead
}

type sourceHead struct {
	*item
	source source
}

func (m *mergedSource) seek(key []byte, at hlc.Timestamp) *item {
	m.heap = m.heap[:0]
	for _, s := range m.sources {
		if first := s.seek(key, at); first != nil {
			m.heap = append(m.heap, sourceHead{first, s})
		}
	}
	for index := len(m.heap)/2 - 1; index > 0; index-- {
		m.siftDown(index)
	}
	return m.restoreTop()
}

func (m *mergedSource) next() *item { return m.replaceTop(m.heap[0].source.next()) }

// replaceTop takes the result of a move of the top source.
func (m *mergedSource) replaceTop(moved *item) *item {
	if m.heap[0].item = moved; moved == nil {
		last := len(m.heap) - 1
		m.heap[0], m.heap = m.heap[last], m.heap[:last]
	}
	return m.restoreTop()
}

// skipTo moves only the sources that are before the target.
func (m *mergedSource) skipTo(key []byte, at hlc.Timestamp) *item {
	for {
		if top := m.replaceTop(m.heap[0].source.skipTo(key, at)); top == nil || !top.isBefore(key, at) {
			return top
		}
	}
}

// stepOrSeek is skipTo for a source whose steps are cheaper than its seeks.
func stepOrSeek(s source, key []byte, at hlc.Timestamp) *item {
	for range maxStepCount {
		if next := s.next(); next == nil || !next.isBefore(key, at) {
			return next
		}
	}
	return s.seek(key, at)
}

func (m *mergedSource) restoreTop() *item {
	if len(m.heap) == 0 {
		return nil
	}
	m.siftDown(0)
	return m.heap[0].item
}

func (m *mergedSource) siftDown(parent int) {
	for child := 2*parent + 1; child < len(m.heap); parent, child = child, 2*child+1 {
		if child+1 < len(m.heap) && compareItems(m.heap[child+1].item, m.heap[child].item) < 0 {
			child++
		}
		if compareItems(m.heap[parent].item, m.heap[child].item) <= 0 {
			return
		}
		m.heap[parent], m.heap[child] = m.heap[child], m.heap[parent]
	}
}

// fencedSource omits the spans that newer layers have cleared.
type fencedSource struct {
	source
	fenceSets []fenceSet
}

func (s *fencedSource) seek(key []byte, at hlc.Timestamp) *item {
	return s.skipFences(s.source.seek(key, at))
}

func (s *fencedSource) next() *item { return s.skipFences(s.source.next()) }

func (s *fencedSource) skipTo(key []byte, at hlc.Timestamp) *item {
	return s.skipFences(s.source.skipTo(key, at))
}

func (s *fencedSource) skipFences(current *item) *item {
	for index := 0; current != nil && index < len(s.fenceSets); {
		switch found, isHidden := s.fenceSets[index].findFence(current.key); {
		case !isHidden:
			index++
		case len(found.End) == 0:
			return nil
		default:
			current, index = s.source.seek(found.End, hlc.MaxTimestamp), 0
		}
	}
	return current
}
