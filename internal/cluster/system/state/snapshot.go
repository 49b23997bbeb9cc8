package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
)

// A snapshot is a sequence of chunks, each small enough to encode or decode between two heartbeats.
// A chunk holds the core of the state (first chunk only), initial ranges, directory entries and an end flag.

// SnapshotEncoder encodes the state as it was at the encoder's creation, while the state moves on.
type SnapshotEncoder struct {
	Index         uint64
	core          []byte // nil after the first chunk
	initialRanges initialRanges
	directory     directory.Snapshot

	nextInitialIndex int
	nextStart        []byte
	// entries is reused for the directory entries of each chunk.
	entries []byte
}

// NewSnapshotEncoder encodes the core of s at once, and keeps immutable references to its ranges.
func NewSnapshotEncoder(s *State) *SnapshotEncoder {
	return &SnapshotEncoder{
		Index:         s.AppliedIndex,
		core:          s.EncodeCore(),
		initialRanges: s.initialRanges,
		directory:     s.Directory.GetSnapshot(),
	}
}

// EncodeChunk returns the next chunk, which exceeds chunkBytes by at most the core or one range.
func (e *SnapshotEncoder) EncodeChunk(chunkBytes int) (chunk []byte, isLast bool) {
	remainingBytes := max(1, chunkBytes-len(e.core))
	firstInitialIndex := e.nextInitialIndex
	for ; remainingBytes > 0 && e.nextInitialIndex < e.initialRanges.countRanges(); e.nextInitialIndex++ {
		remainingBytes -= len(e.initialRanges.getEncoding(e.nextInitialIndex))
	}
	initial := e.initialRanges.encoded[e.initialRanges.getOffset(firstInitialIndex):e.initialRanges.getOffset(e.nextInitialIndex)]

	entryCount := 0
	e.entries, isLast = e.entries[:0], e.nextInitialIndex == e.initialRanges.countRanges()
	e.directory.VisitEncodings(e.nextStart, func(encoding []byte) bool {
		parts := meta.SplitDescriptor(encoding)
		switch {
		case remainingBytes <= 0:
			e.nextStart, isLast = bytes.Clone(parts.Start), false
			return false
		case e.initialRanges.hasEncoding(parts.RangeID, encoding): // The decoder takes the entry from there.
			remainingBytes -= skippedRangeCostBytes
		default:
			remainingBytes -= len(encoding)
			e.entries, entryCount = append(e.entries, encoding...), entryCount+1
		}
		return true
	})
	chunk = slices.Concat(e.core, wire.AppendInt(nil, e.nextInitialIndex-firstInitialIndex), initial,
		wire.AppendInt(nil, entryCount), e.entries, wire.AppendBool(nil, isLast))
	e.core = nil
	return chunk, isLast
}

// skippedRangeCostBytes bounds the entries that one chunk visits without encoding them.
const skippedRangeCostBytes = 8

// SnapshotDecoder builds a state from chunks. Its zero value expects the first chunk.
type SnapshotDecoder struct {
	State      *State
	ChunkCount int
	IsComplete bool
}

// DecodeChunk takes the chunks of one snapshot in order.
func (d *SnapshotDecoder) DecodeChunk(chunk []byte) error {
	decoder := wire.NewDecoder(chunk)
	if d.ChunkCount == 0 {
		d.State = decodeCore(decoder)
	}
	initial := codec.DecodeList(decoder, meta.DecodeRangeInfo)
	entries := codec.DecodeList(decoder, meta.DecodeRangeInfo)
	isLast := decoder.ReadBool()
	if d.IsComplete {
		decoder.Fail()
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("snapshot chunk %d: %w", d.ChunkCount, err)
	}
	for _, info := range initial {
		d.State.initialRanges.addRange(info)
	}
	d.State.Directory.UpdateRanges(initial, d.State.Counts.ApplyChange)
	d.State.Directory.UpdateRanges(entries, d.State.Counts.ApplyChange)
	d.ChunkCount++
	d.IsComplete = isLast
	return nil
}
