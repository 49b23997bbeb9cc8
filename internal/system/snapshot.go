package system

import (
	"bytes"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/directory"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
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
	scratch          []byte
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
	chunk, e.core = e.core, nil

	var initial [][]byte
	for ; remainingBytes > 0 && e.nextInitialIndex < e.initialRanges.countRanges(); e.nextInitialIndex++ {
		encoding := e.initialRanges.getEncoding(e.nextInitialIndex)
		initial, remainingBytes = append(initial, encoding), remainingBytes-len(encoding)
	}
	chunk = appendList(chunk, initial, func(encoding, buffer []byte) []byte { return append(buffer, encoding...) })

	var entries []meta.RangeInfo
	isLast = e.nextInitialIndex == e.initialRanges.countRanges()
	e.directory.VisitRanges(e.nextStart, func(info meta.RangeInfo) bool {
		if remainingBytes <= 0 {
			e.nextStart, isLast = info.Descriptor.Span.Start, false
			return false
		}
		if e.isInitial(info) {
			remainingBytes -= skippedRangeCostBytes
		} else {
			remainingBytes -= estimateRangeBytes(info)
			entries = append(entries, info)
		}
		return true
	})
	return wire.AppendBool(appendList(chunk, entries, meta.RangeInfo.AppendTo), isLast), isLast
}

// skippedRangeCostBytes bounds the entries that one chunk visits without encoding them.
const skippedRangeCostBytes = 16

// isInitial reports whether the decoder gets this directory entry from the initial ranges.
func (e *snapshotEncoder) isInitial(info meta.RangeInfo) bool {
	index := uint64(info.Descriptor.RangeID) - 1
	if index >= uint64(e.initialRanges.countRanges()) {
		return false
	}
	e.scratch = info.AppendTo(e.scratch[:0])
	return bytes.Equal(e.scratch, e.initialRanges.getEncoding(int(index)))
}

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
	for _, info := range append(initial, entries...) {
		d.state.mergeRange(info)
	}
	d.chunkCount++
	d.isComplete = isLast
	return nil
}
