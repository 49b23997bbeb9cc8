package system

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/directory"
)

// A snapshot is a sequence of chunks, each small enough to encode or decode between two heartbeats.
// A chunk holds the core of the state (first chunk only), initial ranges, directory entries and an end flag.

// snapshotEncoder encodes the state as it was at the encoder's creation, while the state moves on.
type snapshotEncoder struct {
	index         uint64
	core          []byte // nil after the first chunk
	initialRanges initialRanges
	directory     directory.Snapshot

	nextInitialIndex int
	nextStart        []byte
	// entries is reused for the directory entries of each chunk.
	entries []byte
}

func newSnapshotEncoder(s *state) *snapshotEncoder {
	return &snapshotEncoder{
		index:         s.appliedIndex,
		core:          s.encodeCore(),
		initialRanges: s.initialRanges,
		directory:     s.directory.GetSnapshot(),
	}
}

// encodeChunk returns the next chunk, which exceeds chunkBytes by at most the core or one range.
func (e *snapshotEncoder) encodeChunk(chunkBytes int) (chunk []byte, isLast bool) {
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

// snapshotDecoder builds a state from chunks. Its zero value expects the first chunk.
type snapshotDecoder struct {
	state      *state
	chunkCount int
	isComplete bool
}

func (d *snapshotDecoder) decodeChunk(chunk []byte) error {
	decoder := wire.NewDecoder(chunk)
	if d.chunkCount == 0 {
		d.state = decodeCore(decoder)
	}
	initial := decodeList(decoder, meta.DecodeRangeInfo)
	entries := decodeList(decoder, meta.DecodeRangeInfo)
	isLast := decoder.ReadBool()
	if d.isComplete {
		decoder.Fail()
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("snapshot chunk %d: %w", d.chunkCount, err)
	}
	for _, info := range initial {
		d.state.initialRanges.addRange(info)
	}
	d.state.directory.MergeAll(initial, d.state.counts.ApplyChange)
	d.state.directory.MergeAll(entries, d.state.counts.ApplyChange)
	d.chunkCount++
	d.isComplete = isLast
	return nil
}
