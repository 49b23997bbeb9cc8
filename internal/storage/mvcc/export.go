package mvcc

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// smallBlockBytes is the size from which a block gets its full capacity at once. Growing by steps would copy it five times.
const smallBlockBytes = 16 << 10

// entryKind says what follows it in a block.
type entryKind uint8

const (
	entryValue          entryKind = iota // the value
	entryTombstone                       // nothing
	entryExpiringValue                   // ExpiresAt, and the value
	entryRangeTombstone                  // the end of the span that starts at the key
)

// Exporter reads all versions in a span, as of its creation, in blocks for Batch.Import.
// It may be handed to another goroutine.
//
// A block is a sequence of entries in package wire's encoding: a key, a timestamp, an entryKind and the fields of that kind.
// The range tombstones precede all versions.
type Exporter struct {
	cursor         *history.Cursor
	after, through hlc.Timestamp
	skipLayers     func(after, through hlc.Timestamp)
	// nextKey and nextTimestamp are those of the next block's first version.
	nextKey       []byte
	nextTimestamp hlc.Timestamp
	// hasStarted is true after the first block. tombstones then holds the range tombstones that are left.
	hasStarted bool
	tombstones []history.RangeTombstone
}

// NewExporter opens a view of span. It reads nothing yet.
func (s *Store) NewExporter(span meta.Span) (*Exporter, error) {
	c, skipLayers, err := s.reader.OpenRestrictableCursor(span)
	if err != nil {
		return nil, err
	}
	return &Exporter{cursor: c, skipLayers: skipLayers, through: hlc.MaxTimestamp, nextTimestamp: hlc.MaxTimestamp}, nil
}

// SkipThrough omits the versions at or below after. It must precede ReadBlock.
func (e *Exporter) SkipThrough(after hlc.Timestamp) { e.after = after }

// SkipUnchangedLayers saves reading the layers that have no version above after, which must be at least
// the collection threshold of the span at NewExporter. It must precede ReadBlock.
func (e *Exporter) SkipUnchangedLayers(after hlc.Timestamp) { e.skipLayers(after, hlc.MaxTimestamp) }

// ReadBlock returns the next versions, up to the one with which the block reaches maxBytes.
// The caller owns the block. Only a last block can be empty, and no call may follow it.
func (e *Exporter) ReadBlock(maxBytes int) (block []byte, isLast bool, err error) {
	if maxBytes = max(maxBytes, 1); !e.hasStarted {
		e.tombstones = slices.DeleteFunc(e.cursor.ListRangeTombstones(), func(t history.RangeTombstone) bool { return t.Timestamp <= e.after || t.Timestamp > e.through })
		e.hasStarted = true
	}
	for ; len(e.tombstones) > 0 && len(block) < maxBytes; e.tombstones = e.tombstones[1:] {
		t := e.tombstones[0]
		block = wire.AppendBytes(appendEntryHeader(block, t.Start, t.Timestamp, entryRangeTombstone), t.End)
	}
	if len(e.tombstones) > 0 {
		return block, false, nil
	}
	return e.appendVersions(block, maxBytes)
}

func appendEntryHeader(block, key []byte, timestamp hlc.Timestamp, kind entryKind) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendBytes(block, key), timestamp), kind)
}

func appendVersion(block, key []byte, v history.Version) []byte {
	switch {
	case v.IsTombstone:
		return appendEntryHeader(block, key, v.Timestamp, entryTombstone)
	case v.ExpiresAt != 0:
		return wire.AppendBytes(wire.AppendInt(appendEntryHeader(block, key, v.Timestamp, entryExpiringValue), v.ExpiresAt), v.Value)
	}
	return wire.AppendBytes(appendEntryHeader(block, key, v.Timestamp, entryValue), v.Value)
}

func (e *Exporter) appendVersions(block []byte, maxBytes int) (_ []byte, isLast bool, _ error) {
	c := e.cursor
	// Many exporters wait for the network at once, and a positioned cursor can take several MiB.
	defer c.ReleaseSources()
	if c.SeekKey(e.nextKey) {
		c.SkipNewerVersions(e.nextTimestamp)
	}
	for c.IsValid && len(block) < maxBytes {
		if !c.SkipNewerVersions(e.through) {
			continue
		}
		if c.Timestamp <= e.after {
			c.MoveToNextKey()
			continue
		}
		if block = appendVersion(block, c.Key, c.Version); len(block) > smallBlockBytes && cap(block) < maxBytes {
			block = slices.Grow(block, maxBytes)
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
	return VisitBlock(span, block, func([]byte, history.Version) {}, func(history.RangeTombstone) {})
}

// VisitBlock visits the entries of a block, and fails at the first that is malformed or outside span.
func VisitBlock(span meta.Span, block []byte, visitVersion func([]byte, history.Version), visitTombstone func(history.RangeTombstone)) error {
	for decoder := wire.NewDecoder(block); decoder.HasMore(); {
		key := decoder.ReadBytes()
		v := history.Version{Timestamp: wire.ReadInt[hlc.Timestamp](decoder)}
		kind, deleted := wire.ReadInt[entryKind](decoder), meta.Span{Start: key}
		switch kind {
		case entryValue:
			v.Value = decoder.ReadBytes()
		case entryTombstone:
			v.IsTombstone = true
		case entryExpiringValue:
			if v.ExpiresAt, v.Value = wire.ReadInt[hlc.Timestamp](decoder), decoder.ReadBytes(); v.ExpiresAt <= v.Timestamp {
				decoder.Fail()
			}
		case entryRangeTombstone:
			if deleted.End = decoder.ReadBytes(); !deleted.EndsAfter(key) || !span.ContainsSpan(deleted) {
				decoder.Fail()
			}
		default:
			decoder.Fail()
		}
		switch {
		case decoder.Err() != nil:
			return fmt.Errorf("snapshot block of %d bytes: %w", len(block), decoder.Err())
		case v.Timestamp <= 0:
			return fmt.Errorf("snapshot chunk: key %q has timestamp %d, which is not positive", key, v.Timestamp)
		case !span.ContainsKey(key):
			return fmt.Errorf("snapshot chunk: key %q is outside the span [%q, %q)", key, span.Start, span.End)
		case kind == entryRangeTombstone:
			visitTombstone(history.RangeTombstone{Span: deleted, Timestamp: v.Timestamp})
		default:
			visitVersion(key, v)
		}
	}
	return nil
}
