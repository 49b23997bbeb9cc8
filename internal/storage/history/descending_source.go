package history

import (
	"bytes"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// descendingSource lists the stored items of a layer from the last to the first, whether or not a fence hides them.
// Its moves return nil at the end, or after an error that its view keeps. An item is valid until the next move.
// It may list only one item per key, with the oldest timestamp and the newest value.
type descendingSource interface {
	// seekBefore moves to the last item whose key is below end. An empty end is the end of the key space.
	seekBefore(end []byte) *item
	moveToPrevious() *item
}

func (l tableLayer) openDescendingSources(v *view, span meta.Span) []descendingSource {
	return listDescendingTableSource(l.openSource(v, span))
}

func (g *sortedRun) openDescendingSources(v *view, span meta.Span) []descendingSource {
	return listDescendingTableSource(g.openSource(v, span))
}

func listDescendingTableSource(s source) []descendingSource {
	if s == nil {
		return nil
	}
	return []descendingSource{s.(descendingSource)}
}

func (s *tableSource) seekBefore(end []byte) *item {
	_, upper := s.format.encodeSpan(meta.Span{End: end})
	return s.finishMove(s.iterator.SeekLT(upper))
}

func (s *tableSource) moveToPrevious() *item { return s.finishMove(s.iterator.Prev()) }

func (l *bufferLayer) openDescendingSources(v *view, _ meta.Span) (sources []descendingSource) {
	if l.cut.end > 0 {
		for _, run := range l.getRuns(l.cut) {
			sources = append(sources, v.skipNewerBlocks(&runSource{layer: l, run: run.positions}, run.newest, run.getBlocks))
		}
	}
	return sources
}

func (s *runSource) seekBefore(end []byte) *item {
	s.index = sort.Search(len(s.run), func(index int) bool {
		return len(end) > 0 && bytes.Compare(s.layer.getRecord(s.run[index]).getKey(), end) >= 0
	})
	return s.moveToPrevious()
}

func (s *runSource) moveToPrevious() *item {
	if s.index--; s.index < 0 {
		return nil
	}
	r := s.layer.getRecord(s.run[s.index])
	s.item = item{key: r.getKey(), Version: r.getVersion()}
	return &s.item
}
