package mvcc

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Exporter reads all versions in a span, as of its creation, in chunks for Batch.Import.
// It may be handed to another goroutine.
//
// A chunk is a sequence of versions, each one a key, a timestamp, a tombstone flag and, unless that is
// set, a value, in package wire's encoding.
type Exporter struct {
	cursor    *cursor
	isStarted bool
}

// NewExporter opens a view of span. It reads nothing yet.
func (s *Store) NewExporter(span meta.Span) (*Exporter, error) {
	c, err := openCursor(s.storage, span)
	if err != nil {
		return nil, err
	}
	return &Exporter{cursor: c}, nil
}

// ReadChunk returns the next versions, up to the one with which the chunk reaches maxBytes.
// The caller owns the chunk. Only a last chunk can be empty.
func (e *Exporter) ReadChunk(maxBytes int) (chunk []byte, isLast bool, err error) {
	c := e.cursor
	if !e.isStarted {
		e.isStarted = true
		c.seekKey(nil)
	}
	for ; c.isValid && len(chunk) < max(maxBytes, 1); c.moveToNextVersion() {
		chunk = wire.AppendBytes(chunk, c.key)
		chunk = wire.AppendInt(chunk, c.timestamp)
		chunk = wire.AppendBool(chunk, c.isTombstone)
		if !c.isTombstone {
			chunk = wire.AppendBytes(chunk, c.value)
		}
	}
	if err := c.getError(); err != nil {
		return nil, false, err
	}
	return chunk, !c.isValid, nil
}

// Close releases the view.
func (e *Exporter) Close() error { return e.cursor.closeIterator() }

// ValidateChunk returns an error unless chunk is well formed and all its keys are in span.
func ValidateChunk(span meta.Span, chunk []byte) error {
	return visitChunk(span, chunk, func([]byte, version) {})
}

func visitChunk(span meta.Span, chunk []byte, visit func(key []byte, v version)) error {
	for decoder := wire.NewDecoder(chunk); decoder.HasMore(); {
		key := decoder.ReadBytes()
		v := version{timestamp: wire.ReadInt[hlc.Timestamp](decoder), isTombstone: decoder.ReadBool()}
		if !v.isTombstone {
			v.value = decoder.ReadBytes()
		}
		switch {
		case decoder.Err() != nil:
			return fmt.Errorf("snapshot chunk of %d bytes: %w", len(chunk), decoder.Err())
		case v.timestamp <= 0:
			return fmt.Errorf("snapshot chunk: key %q has timestamp %d, which is not positive", key, v.timestamp)
		case !span.ContainsKey(key):
			return fmt.Errorf("snapshot chunk: key %q is outside the span [%q, %q)", key, span.Start, span.End)
		}
		visit(key, v)
	}
	return nil
}
