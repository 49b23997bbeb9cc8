// Package blockfile stores the versions of a sorted run in plain files of checksummed blocks.
//
// A file has two streams of blocks. The stream of keys has each key with its newest version. The stream of overwritten
// versions has all others, without their keys. So a read above a key's newest version never loads the older ones.
// A large value is a block of its own, so that a cursor over many files holds only the one that its caller needs.
// The index at the end of a file is used as it is stored. ../README.md has the format.
package blockfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/keytree"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Version is one write to a key.
type Version struct {
	Timestamp hlc.Timestamp
	Value     []byte
	// ExpiresAt is zero if the value does not expire.
	ExpiresAt   hlc.Timestamp
	IsTombstone bool
}

// LargeValue locates a value that is a block of its own.
type LargeValue struct {
	block     engine.Extent
	SizeBytes int
}

func (v *LargeValue) appendTo(buffer []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, v.block.Start), v.block.End), v.SizeBytes)
}

func decodeLargeValue(file engine.FileID, encoded []byte) (*LargeValue, error) {
	d := wire.NewDecoder(encoded)
	block := engine.Extent{File: file, Start: wire.ReadInt[uint64](d), End: wire.ReadInt[uint64](d)}
	return &LargeValue{block: block, SizeBytes: wire.ReadInt[int](d)}, d.Finish()
}

// File describes one file. The files of a sorted run are in key order, and all versions of a key are in one of them.
type File struct {
	// Index is the end of the file.
	Index   engine.Extent
	LastKey []byte
}

// AppendTo appends the encoding that DecodeFile reads.
func (f File) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, f.Index.File), f.Index.Start), f.Index.End)
	return wire.AppendBytes(buffer, f.LastKey)
}

// DecodeFile returns a result that aliases the decoder's input.
func DecodeFile(d *wire.Decoder) File {
	index := engine.Extent{File: wire.ReadInt[engine.FileID](d), Start: wire.ReadInt[uint64](d), End: wire.ReadInt[uint64](d)}
	return File{Index: index, LastKey: d.ReadBytes()}
}

const (
	wordBytes, checksumBytes = 8, 4
	// A block ends with one byte for its compression, and its checksum.
	blockTrailerBytes = 1 + checksumBytes
	// A handle has two words. The first is the block's offset, shifted left by lengthBitCount, plus its length.
	handleBytes, lengthBitCount = 2 * wordBytes, 26
)

const (
	compressionNone byte = iota
	compressionS2
)

// The flags of a version.
const (
	flagTombstone byte = 1 << iota
	flagExpiry
	// flagOverwrites means that an overwrittenSeries follows the value.
	flagOverwrites
	// flagLargeValue means that the location of the value is stored in its place.
	flagLargeValue
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errInvalidBlock = errors.New("a block with a valid checksum has invalid content")
)

// computeChecksum also covers the file and the offset of content, so that it detects a write to the wrong location.
func computeChecksum(file engine.FileID, offset uint64, content []byte) uint32 {
	const oddMultiplier = 0x9e3779b1
	return crc32.Update(uint32(file)*oddMultiplier+uint32(offset), castagnoliTable, content)
}

func verifyChecksum(extent engine.Extent, stored []byte) error {
	end := len(stored) - checksumBytes
	if end < 0 || binary.LittleEndian.Uint32(stored[end:]) != computeChecksum(extent.File, extent.Start, stored[:end]) {
		return fmt.Errorf("the checksum of its bytes [%d, %d) does not match", extent.Start, extent.End)
	}
	return nil
}

// appendVersion starts with the flags.
func appendVersion(buffer []byte, v *Version) []byte {
	var flags byte
	if v.IsTombstone {
		flags = flagTombstone
	} else if v.ExpiresAt != 0 {
		flags = flagExpiry
	}
	if buffer = binary.LittleEndian.AppendUint64(append(buffer, flags), uint64(v.Timestamp)); flags == flagExpiry {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(v.ExpiresAt))
	}
	return append(binary.AppendUvarint(buffer, uint64(len(v.Value))), v.Value...)
}

// The functions that decode a block return the offset after what they have read. That is beyond the block
// if it is invalid, and they accept such an offset.

func decodeInt(block []byte, offset int) (value, next int) {
	if offset >= len(block) {
		return 0, len(block) + 1
	}
	if first := block[offset]; first < 0x80 {
		return int(first), offset + 1
	}
	wide, byteCount := binary.Uvarint(block[offset:])
	if byteCount <= 0 || wide >= 1<<31 {
		return 0, len(block) + 1
	}
	return int(wide), offset + byteCount
}

func decodeBytes(block []byte, offset int) (value []byte, next int) {
	length, offset := decodeInt(block, offset)
	if next = offset + length; next > len(block) {
		return nil, next
	}
	return block[offset:next:next], next
}

func decodeTimestamp(block []byte, offset int) (timestamp hlc.Timestamp, next int) {
	if next = offset + wordBytes; next > len(block) {
		return 0, next
	}
	return hlc.Timestamp(binary.LittleEndian.Uint64(block[offset:])), next
}

func (v *Version) decodeVersion(block []byte, offset int) (flags byte, next int) {
	if offset >= len(block) {
		return 0, len(block) + 1
	}
	flags, v.ExpiresAt = block[offset], 0
	if v.Timestamp, offset = decodeTimestamp(block, offset+1); flags&flagExpiry != 0 {
		v.ExpiresAt, offset = decodeTimestamp(block, offset)
	}
	v.Value, next = decodeBytes(block, offset)
	if v.IsTombstone = flags&flagTombstone != 0; v.IsTombstone {
		v.Value = nil
	}
	return flags, next
}

// overwrittenSeries locates the overwritten versions of one key, which are consecutive, from the newest to the oldest.
type overwrittenSeries struct {
	// oldest is the timestamp of the last version. It is zero if there is none.
	oldest hlc.Timestamp
	// The first version is at firstOffset in the block at firstBlock, and the last one in the block at lastBlock.
	firstBlock, firstOffset, lastBlock int
}

func (s *overwrittenSeries) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.oldest))
	for _, value := range [...]int{s.firstBlock, s.firstOffset, s.lastBlock - s.firstBlock} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func (s *overwrittenSeries) decodeSeries(block []byte, offset int) (next int) {
	s.oldest, offset = decodeTimestamp(block, offset)
	s.firstBlock, offset = decodeInt(block, offset)
	s.firstOffset, offset = decodeInt(block, offset)
	s.lastBlock, next = decodeInt(block, offset)
	s.lastBlock += s.firstBlock
	return next
}

// handles has the location and a timestamp of each block of a stream. In the stream of keys, that is the oldest
// timestamp of the block's keys. In the other, it is that of the block's first version.
type handles []byte

func (h handles) getCount() int { return len(h) / handleBytes }

func (h handles) getBounds(index int) (start, end uint64) {
	location := binary.LittleEndian.Uint64(h[index*handleBytes:])
	return location >> lengthBitCount, location>>lengthBitCount + location&(1<<lengthBitCount-1)
}

func (h handles) getTimestamp(index int) hlc.Timestamp {
	return hlc.Timestamp(binary.LittleEndian.Uint64(h[index*handleBytes+wordBytes:]))
}

// index is a view of the stored index of a file.
type index struct {
	keyBlocks, overwrittenBlocks handles
	// filter is a Bloom filter of the keys, or empty.
	filter []byte
	// Each block of keys but the last has a separator, which is at or above its keys, and below those of the next block.
	separators keytree.Tree
}

func (x *index) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, x.keyBlocks), x.overwrittenBlocks)
	return x.separators.AppendTo(wire.AppendBytes(buffer, x.filter))
}

// decodeIndex takes an index that verifyIndex has accepted.
func (x *index) decodeIndex(stored []byte) error {
	d := wire.NewDecoder(stored[:len(stored)-checksumBytes])
	*x = index{keyBlocks: d.ReadBytes(), overwrittenBlocks: d.ReadBytes(), filter: d.ReadBytes(), separators: keytree.Decode(d)}
	return d.Finish()
}

func verifyIndex(extent engine.Extent, stored []byte) error {
	if err := verifyChecksum(extent, stored); err != nil {
		return err
	}
	return new(index).decodeIndex(stored)
}
