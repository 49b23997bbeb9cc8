package mvcc

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// Exporter reads all versions in a span, as of its creation, in blocks for Batch.Import.
// It may be handed to another goroutine.
//
// A block is a sequence of versions, each one a key, a timestamp, a tombstone flag and, unless that is
// set, a value, in package wire's encoding.
type Exporter struct {
	cursor *history.Cursor
	after  hlc.Timestamp
	// nextKey and nextTimestamp are those of the next block's first version.
	nextKey       []byte
	nextTimestamp hlc.Timestamp
}

// NewExporter opens a view of span. It reads nothing yet.
func (s *Store) NewExporter(span meta.Span) (*Exporter, error) {
	c, err := s.versions.OpenCursor(span)
	if err != nil {
		return nil, err
	}
	return &Exporter{cursor: c, nextTimestamp: hlc.MaxTimestamp}, nil
}

// SkipThrough omits the versions at or below after. It must precede ReadBlock.
func (e *Exporter) SkipThrough(after hlc.Timestamp) { e.after = after }

// ReadBlock returns the next versions, up to the one with which the block reaches maxBytes.
// The caller owns the block. Only a last block can be empty, and no call may follow it.
func (e *Exporter) ReadBlock(maxBytes int) (block []byte, isLast bool, err error) {
	c := e.cursor
	// Many exporters wait for the network at once, and a positioned cursor can take several MiB.
	defer c.ReleaseSources()
	if c.SeekKey(e.nextKey) {
		c.SkipNewerVersions(e.nextTimestamp)
	}
	for c.IsValid && len(block) < max(maxBytes, 1) {
		if c.Timestamp <= e.after {
			c.MoveToNextKey()
			continue
		}
		block = wire.AppendBytes(block, c.Key)
		block = wire.AppendInt(block, c.Timestamp)
		block = wire.AppendBool(block, c.IsTombstone)
		if !c.IsTombstone {
			block = wire.AppendBytes(block, c.Value)
		}
		c.MoveToNextVersion()
	}
	if err := c.Err(); err != nil {
		return nil, false, err
	}
	e.nextKey, e.nextTimestamp = append(e.nextKey[:0], c.Key...), c.Timestamp
	return block, !c.IsValid, nil
}

// Close releases the view.
func (e *Exporter) Close() error { return e.cursor.Close() }

// ValidateBlock returns an error unless block is well formed and all its keys are in span.
func ValidateBlock(span meta.Span, block []byte) error {
	return VisitBlock(span, block, func([]byte, history.Version) {})
}

// VisitBlock visits the versions of a block, and fails at the first that is malformed or outside span.
func VisitBlock(span meta.Span, block []byte, visit func(key []byte, v history.Version)) error {
	for decoder := wire.NewDecoder(block); decoder.HasMore(); {
		key := decoder.ReadBytes()
		v := history.Version{Timestamp: wire.ReadInt[hlc.Timestamp](decoder), IsTombstone: decoder.ReadBool()}
		if !v.IsTombstone {
			v.Value = decoder.ReadBytes()
		}
		switch {
		case decoder.Err() != nil:
			return fmt.Errorf("snapshot block of %d bytes: %w", len(block), decoder.Err())
		case v.Timestamp <= 0:
			return fmt.Errorf("snapshot chunk: key %q has timestamp %d, which is not positive", key, v.Timestamp)
		case !span.ContainsKey(key):
			return fmt.Errorf("snapshot chunk: key %q is outside the span [%q, %q)", key, span.Start, span.End)
		}
		visit(key, v)
	}
	return nil
}
