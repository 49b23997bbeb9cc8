package raftlog

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// block collects the records of one synced write, in the buffer that direct I/O takes.
type block struct {
	// pages starts at a page boundary of the file: space for the synced bytes of that page and for the header, then the payload.
	pages []byte
	// headerOffset is the offset of the block within its first page.
	headerOffset int
}

// newBlock returns an empty block that uses the memory of buffer.
func newBlock(buffer []byte, headerOffset int) block {
	payloadOffset := headerOffset + blockHeaderBytes
	return block{pages: slices.Grow(buffer[:0], payloadOffset)[:payloadOffset], headerOffset: headerOffset}
}

func (b *block) getPayload() []byte { return b.pages[b.headerOffset+blockHeaderBytes:] }

// getNextHeaderOffset returns the headerOffset of the next block of the segment. An empty block is never written.
func (b *block) getNextHeaderOffset() int {
	if len(b.getPayload()) == 0 {
		return b.headerOffset
	}
	return b.getEncodedEnd() % pageBytes
}

// getEncodedEnd returns the offset in pages at which the block's last sector will end.
func (b *block) getEncodedEnd() int {
	return b.headerOffset + getEncodedSize(len(b.pages)-b.headerOffset)
}

// appendRecord encodes record in place, and returns its size. It moves the encoding only if that is outside 128 B to 16 KiB.
func (b *block) appendRecord(record wire.Appender) int {
	const reservedBytes = 2
	start := len(b.pages)
	// Doubling takes a fifth of the copies of append's own growth. It stops where the buffer would not be reused.
	if start >= pageBytes && cap(b.pages) < min(start+start/8, maxBufferBytes-pageBytes) {
		b.pages = append(allocatePages(min(2*start, maxBufferBytes-pageBytes))[:0], b.pages...)
	}
	b.pages = record.AppendTo(append(b.pages, make([]byte, reservedBytes)...))
	size := len(b.pages) - start - reservedBytes
	var length [binary.MaxVarintLen64]byte
	b.pages = slices.Replace(b.pages, start, start+reservedBytes, wire.AppendInt(length[:0], size)...)
	prefetch.LoadSpare(b.pages)
	return size
}

// encodePages converts the header and payload to sectors, and appends unused ones up to a page boundary.
// It moves pages to a page-aligned address, which a reused buffer already has.
func (b *block) encodePages(tag uint32) {
	dataBytes, end := len(b.pages)-b.headerOffset, b.getEncodedEnd()
	size := int(roundUpToPage(int64(end)))
	if cap(b.pages) < size || uintptr(unsafe.Pointer(&b.pages[0]))%pageBytes != 0 {
		b.pages = append(allocatePages(max(size, cap(b.pages)))[:0], b.pages...)
	}
	b.pages = b.pages[:size]
	encodeSectors(b.pages[b.headerOffset:end], dataBytes, tag)
	copy(b.pages[end:], getUnusedSectors())
}

// allocatePages returns zeros at a page-aligned address.
func allocatePages(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+pageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:sizeBytes]
}

func roundUpToPage(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }
