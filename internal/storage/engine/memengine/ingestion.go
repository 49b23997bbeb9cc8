package memengine

import (
	"bytes"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// ingestion enforces the order that real tables need.
type ingestion struct {
	engine  *Engine
	writers []*tableWriter
	err     error
}

type tableWriter struct {
	ingestion *ingestion
	// A nil value in points is a deletion. An element of ranges has the upper bound as its value.
	points, ranges []*entry
	// first and last bound the keys of all calls.
	first, last []byte
}

func (i *ingestion) NewTableWriter() engine.TableWriter {
	i.writers = append(i.writers, &tableWriter{ingestion: i})
	return i.writers[len(i.writers)-1]
}

func (w *tableWriter) Set(key, value []byte) { w.addPoint(key, append([]byte{}, value...)) }
func (w *tableWriter) Delete(key []byte)     { w.addPoint(key, nil) }

func (w *tableWriter) addPoint(key, value []byte) {
	w.advanceTo(key, len(w.points) > 0 && bytes.Equal(w.points[len(w.points)-1].key, key))
	w.points = append(w.points, &entry{w.last, value})
}

func (w *tableWriter) DeleteRange(lower, upper []byte) {
	w.advanceTo(lower, bytes.Compare(lower, upper) >= 0 || len(w.ranges) > 0 && bytes.Compare(lower, w.ranges[len(w.ranges)-1].value) < 0)
	w.ranges = append(w.ranges, &entry{w.last, bytes.Clone(upper)})
}

func (w *tableWriter) advanceTo(key []byte, isInvalid bool) {
	if isInvalid || bytes.Compare(key, w.last) < 0 {
		w.ingestion.err = fmt.Errorf("key %q is out of order after %q", key, w.last)
	}
	if w.last = bytes.Clone(key); w.first == nil {
		w.first = w.last
	}
}

func (i *ingestion) Commit() error {
	for index, a := range i.writers {
		for _, b := range i.writers[:index] {
			if a.first != nil && b.first != nil && bytes.Compare(a.first, b.last) <= 0 && bytes.Compare(b.first, a.last) <= 0 {
				i.err = fmt.Errorf("the tables that start at %q and %q overlap", a.first, b.first)
			}
		}
	}
	if i.err != nil {
		return i.err
	}
	i.engine.changeTree(func(next *tree) {
		for _, w := range i.writers {
			w.applyTo(next)
		}
	})
	return nil
}

func (w *tableWriter) applyTo(next *tree) {
	for _, deleted := range w.ranges {
		deleteRange(next, deleted.key, deleted.value)
	}
	for _, point := range w.points {
		if point.value == nil {
			next.Delete(point)
		} else {
			next.ReplaceOrInsert(point)
		}
	}
}

func (*ingestion) SetDeferrable(func() bool) {}

func (*ingestion) UseFullCompression() {}

func (*ingestion) SetPurpose(engine.Purpose) {}

func (i *ingestion) Err() error { return i.err }

func (i *ingestion) MakeRequired() error { return i.err }

func (i *ingestion) TakeTables() engine.Tables {
	defer i.Discard()
	return i.writers
}

func (i *ingestion) AddTables(tables engine.Tables) {
	i.writers = append(i.writers, tables.([]*tableWriter)...)
}

func (i *ingestion) Discard() { i.writers = nil }
