package raftlog

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const readBufferBytes = 256 << 10

// segmentReader reads one segment's blocks in order.
type segmentReader struct {
	file       vfs.File
	fileBytes  int64
	header     segmentHeader
	hasSectors bool
	// end and counter are those of the last intact block.
	end     int64
	counter meta.DiskCounter
}

func newSegmentReader(file vfs.File, number uint64) (*segmentReader, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() < firstBlockStart {
		return nil, fmt.Errorf("%w: the file is truncated to %d bytes", ErrCorrupt, info.Size())
	}
	var data [segmentHeaderBytes]byte
	if _, err := file.ReadAt(data[:], 0); err != nil {
		return nil, err
	}
	header, err := decodeSegmentHeader(&data)
	if err != nil {
		return nil, err
	}
	if header.number != number {
		return nil, fmt.Errorf("%w: the header names segment %d", ErrCorrupt, header.number)
	}
	return &segmentReader{
		file: file, fileBytes: info.Size(), header: header, hasSectors: getFormatVersion(&data) != packedFormatVersion,
		end: firstBlockStart, counter: header.counter,
	}, nil
}

// replayBlocks visits the records of the blocks below limit, up to the first block that is not intact.
func (r *segmentReader) replayBlocks(limit int64, visit func(record []byte) error) error {
	limit = min(limit, r.fileBytes)
	input := bufio.NewReaderSize(io.NewSectionReader(r.file, r.end, limit-r.end), readBufferBytes)
	var buffer []byte
	for r.end+blockHeaderBytes <= limit {
		headerData, err := input.Peek(blockHeaderBytes)
		if err != nil {
			return err
		}
		header, end, isIntact := r.decodeNextHeader(headerData)
		if !isIntact || end > limit {
			return nil
		}
		buffer = slices.Grow(buffer[:0], int(end-r.end))[:end-r.end]
		if _, err := io.ReadFull(input, buffer); err != nil {
			return err
		}
		payload := buffer[blockHeaderBytes : header.end-r.end]
		if r.hasSectors && !decodeSectors(buffer, uint32(r.header.marker)) || computeChecksum(payload) != header.payloadChecksum {
			return nil
		}
		if err := visitRecords(payload, visit); err != nil {
			return fmt.Errorf("block at offset %d: %w", r.end, err)
		}
		r.end, r.counter = end, header.counter
	}
	return nil
}

// decodeNextHeader takes the data at r.end, and also returns the offset at which the block ends in the file.
func (r *segmentReader) decodeNextHeader(data []byte) (header blockHeader, end int64, isIntact bool) {
	header, isIntact = decodeBlockHeader(data, r.header.marker)
	if end = header.end; r.hasSectors {
		end = r.end + int64(getEncodedSize(int(end-r.end)))
	}
	return header, end, isIntact && header.counter > r.counter && header.end > r.end+blockHeaderBytes
}

func visitRecords(payload []byte, visit func(record []byte) error) error {
	for decoder := wire.NewDecoder(payload); decoder.HasMore(); {
		record := decoder.ReadBytes()
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// replaySealed replays a segment whose successor says that its blocks end at expectedEnd.
func (r *segmentReader) replaySealed(expectedEnd int64, visit func(record []byte) error) error {
	if err := r.replayBlocks(expectedEnd, visit); err != nil {
		return err
	}
	if r.end != expectedEnd {
		return r.newDamageError()
	}
	return nil
}

// replayNewest replays the last segment. Whatever follows its intact blocks is a torn write,
// unless a slot, a later block or its own sectors show that it was complete.
func (r *segmentReader) replayNewest(visit func(record []byte) error) error {
	if err := r.replayBlocks(r.fileBytes, visit); err != nil {
		return err
	}
	var data [blockHeaderBytes]byte
	var formattedEnd int64
	for index := range int64(slotCount) {
		if _, err := r.file.ReadAt(data[:], firstSlotOffset+index*pageBytes); err != nil {
			return err
		}
		if s, isIntact := decodeSlot(data[:], r.header.marker); isIntact {
			if s.end > r.end || s.formattedEnd > r.fileBytes {
				return r.newDamageError()
			}
			r.counter, formattedEnd = max(r.counter, s.counter), max(formattedEnd, s.formattedEnd)
		}
	}
	return cmp.Or(r.checkNextBlockIsTorn(formattedEnd), r.checkNoLaterBlock())
}

// checkNextBlockIsTorn requires that the block at r.end has a sector that still ends as an unused one, or exceeds formattedEnd.
// Without an intact header, only the first sector is known to belong to it.
func (r *segmentReader) checkNextBlockIsTorn(formattedEnd int64) error {
	var sector [sectorBytes]byte
	for offset, end := r.end, r.end+sectorBytes; offset < end; offset += sectorBytes {
		if end > formattedEnd {
			return nil
		}
		if _, err := r.file.ReadAt(sector[:], offset); err != nil {
			return err
		}
		if isUnused, err := r.hasUnusedTrailer(sector[:]); isUnused || err != nil {
			return err
		}
		if _, blockEnd, isIntact := r.decodeNextHeader(sector[:]); isIntact && offset == r.end {
			end = blockEnd
		}
	}
	return r.newDamageError()
}

// hasUnusedTrailer reports whether the tag and checksum of sector are from before the segment's writes.
// Damage can produce any tag, so the tag of an earlier segment counts only if an intact sector after r.end has it.
func (r *segmentReader) hasUnusedTrailer(sector []byte) (bool, error) {
	tag := getSectorTag(sector)
	switch tag {
	case uint32(r.header.marker):
		return false, nil
	case unusedTag:
		return bytes.Equal(sector[sectorDataBytes:], getUnusedSectors()[sectorDataBytes:sectorBytes]), nil
	}
	input := bufio.NewReaderSize(io.NewSectionReader(r.file, r.end, r.fileBytes-r.end), readBufferBytes)
	other := make([]byte, sectorBytes)
	for range (r.fileBytes - r.end) / sectorBytes {
		if _, err := io.ReadFull(input, other); err != nil {
			return false, err
		}
		if getSectorTag(other) == tag && hasValidChecksum(other) {
			return true, nil
		}
	}
	return false, nil
}

// checkNoLaterBlock searches the rest of the file for a block header. A write starts only after the
// previous one is synced, so even the header of a torn write proves that the block before it was synced.
func (r *segmentReader) checkNoLaterBlock() error {
	marker := byteOrder.AppendUint64(nil, r.header.marker)
	buffer := make([]byte, readBufferBytes+blockHeaderBytes)
	for offset := r.end + 1; offset < r.fileBytes; offset += readBufferBytes {
		window := buffer[:min(int64(len(buffer)), r.fileBytes-offset)]
		if _, err := r.file.ReadAt(window, offset); err != nil {
			return err
		}
		for index := bytes.Index(window, marker); index >= 0; index = bytes.Index(window, marker) {
			if _, isIntact := decodeBlockHeader(window[index:], r.header.marker); isIntact {
				return r.newDamageError()
			}
			window = window[index+1:]
		}
	}
	return nil
}

func (r *segmentReader) newDamageError() error {
	return fmt.Errorf("%w: the synced block at offset %d is damaged or truncated", ErrCorrupt, r.end)
}
