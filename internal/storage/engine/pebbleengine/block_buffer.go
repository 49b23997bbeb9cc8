package pebbleengine

import (
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
)

// blockBuffer holds consecutive blocks of one file.
type blockBuffer struct {
	// stored is the file's content from storedOffset on, within memory. It must be emptied before a read from another file.
	memory, stored, decompressed []byte
	storedOffset                 uint64
	// readAheadEnd is the offset up to which the next read from the file continues beyond its block.
	readAheadEnd uint64
	// blocks is that of the iterator.
	blocks *blockio.Set
}

type blockSource interface {
	// fillBuffer makes buffer hold at least the bytes in [start, end) of a file.
	fillBuffer(buffer *blockBuffer, start, end uint64) error
}

// prepareRead returns the destination for the bytes in [start, end). Its address is a multiple of alignment, which is a power of two.
func (b *blockBuffer) prepareRead(start, end, alignment uint64) []byte {
	b.memory = slices.Grow(b.memory[:0], int(end-start+alignment-1))
	padding := -uint64(uintptr(unsafe.Pointer(unsafe.SliceData(b.memory)))) & (alignment - 1)
	b.stored, b.storedOffset = b.memory[padding:padding+end-start], start
	return b.stored
}

func (b *blockBuffer) hasBytes(start, end uint64) bool {
	return start >= b.storedOffset && end <= b.storedOffset+uint64(len(b.stored))
}

// readBytes returns the bytes in [start, end), which are valid until the next call.
func (b *blockBuffer) readBytes(source blockSource, start, end uint64) ([]byte, error) {
	if !b.hasBytes(start, end) {
		if err := source.fillBuffer(b, start, end); err != nil {
			b.stored = nil
			return nil, err
		}
	}
	return b.stored[start-b.storedOffset : end-b.storedOffset], nil
}

// readBlock returns the verified content of a block, which is valid until the next call.
func (b *blockBuffer) readBlock(source blockSource, handle block.Handle, checksumType block.ChecksumType) ([]byte, error) {
	stored, err := b.readBytes(source, handle.Offset, handle.Offset+handle.Length+block.TrailerLen)
	if err != nil {
		return nil, err
	}
	content, compression := stored[:handle.Length], block.CompressionIndicator(stored[handle.Length])
	if err := block.ValidateChecksum(checksumType, stored, handle); err != nil || compression == block.NoCompressionIndicator {
		return content, err
	}
	length, err := block.DecompressedLen(compression, content)
	if err != nil {
		return nil, err
	}
	b.decompressed = slices.Grow(b.decompressed[:0], length)[:length]
	return b.decompressed, block.DecompressInto(compression, content, b.decompressed)
}
