package history

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// tableLayer is a layer in the engine.
type tableLayer struct{ format tableFormat }

var baseLayer layer = tableLayer{baseFormat{}}

func (tableLayer) getFences() fenceSet { return fenceSet{} }

func (tableLayer) getTombstones() *tombstoneTree { return nil }

func (l tableLayer) findVersion(v *view, key []byte, at hlc.Timestamp) Version {
	return v.lookup.findVersion(l.format, key, at, false)
}

// findVersion lets one source serve the lookups in all layers.
func (s *tableSource) findVersion(format tableFormat, key []byte, at hlc.Timestamp, expectsAbsence bool) Version {
	s.format = format
	s.iterator.SetExpectsAbsence(expectsAbsence)
	s.seekBuffer = format.appendKey(s.seekBuffer[:0], key, at)
	if found := s.finishMove(s.iterator.SeekPrefixGE(s.seekBuffer)); found != nil && found.Timestamp <= at {
		return found.Version
	}
	return Version{}
}

func (l tableLayer) openSource(v *view, span meta.Span) source {
	iterator, err := v.lookup.iterator.Clone(l.format.encodeSpan(span))
	if err != nil {
		v.err = cmp.Or(v.err, err)
		return nil
	}
	v.clones = append(v.clones, iterator)
	return &tableSource{view: v, format: l.format, iterator: iterator}
}

// estimateBaseStart returns a key of span from which the base has about rowCount rows in it, or fewer.
func (v *view) estimateBaseStart(span meta.Span, rowCount int) (start []byte, isKnown bool) {
	lower, upper := baseFormat{}.encodeSpan(span)
	if estimate, isKnown := v.lookup.iterator.EstimateKeyAt(upper, lower, -rowCount); isKnown && bytes.Compare(estimate, upper) < 0 {
		return bytes.Clone(estimate[1:]), true
	}
	return nil, false
}

// tableSource reads a tableLayer.
type tableSource struct {
	view                  *view
	format                tableFormat
	iterator              engine.Iterator
	seekBuffer, keyBuffer []byte
	item
}

func (s *tableSource) seek(key []byte, at hlc.Timestamp) *item {
	s.seekBuffer = s.format.appendKey(s.seekBuffer[:0], key, at)
	found := s.finishMove(s.iterator.SeekGE(s.seekBuffer))
	// Only a versionFormat has the timestamp in its keys.
	if found != nil && found.Timestamp > at && bytes.Equal(found.key, key) {
		return s.next()
	}
	return found
}

func (s *tableSource) next() *item { return s.finishMove(s.iterator.Next()) }

func (s *tableSource) skipTo(key []byte, at hlc.Timestamp) *item { return stepOrSeek(s, key, at) }

func (s *tableSource) finishMove(isValid bool) *item {
	var err error
	if isValid {
		if s.key, s.Version, err = s.format.decodeEntry(s.iterator.Key(), s.iterator.Value(), &s.keyBuffer); err == nil {
			return &s.item
		}
	}
	s.view.err = cmp.Or(s.view.err, err, s.iterator.Err())
	return nil
}

// tableWriter adds the items of one layer to an ingestion, in order.
type tableWriter struct {
	format tableFormat
	output engine.TableWriter
	// cleared holds the spans to clear before the items in them are written, in order.
	cleared                []meta.Span
	keyBuffer, valueBuffer []byte
}

func newTableWriter(ingestion engine.Ingestion, format tableFormat, cleared fenceSet) *tableWriter {
	w := &tableWriter{format: format, output: ingestion.NewTableWriter()}
	for f := range cleared.listAll() {
		w.cleared = append(w.cleared, f.Span)
	}
	return w
}

func (w *tableWriter) addVersion(key []byte, v Version) {
	w.keyBuffer, w.valueBuffer = w.format.appendKey(w.keyBuffer[:0], key, v.Timestamp), w.format.appendValue(w.valueBuffer[:0], v)
	w.output.Set(w.keyBuffer, w.valueBuffer)
}

// replaceKey makes v the only version of key, or for a tombstone removes key.
func (w *tableWriter) replaceKey(key []byte, v Version) {
	for len(w.cleared) > 0 && bytes.Compare(w.cleared[0].Start, key) <= 0 {
		w.clearNextSpan()
	}
	if !v.IsTombstone {
		w.addVersion(key, v)
		return
	}
	w.keyBuffer = w.format.appendKey(w.keyBuffer[:0], key, v.Timestamp)
	w.output.Delete(w.keyBuffer)
}

func (w *tableWriter) clearNextSpan() {
	w.output.DeleteRange(w.format.encodeSpan(w.cleared[0]))
	w.cleared = w.cleared[1:]
}

func (w *tableWriter) finishTables() {
	for len(w.cleared) > 0 {
		w.clearNextSpan()
	}
}
