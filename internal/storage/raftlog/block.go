package raftlog

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// block collects the records of one synced write, laid out as the pages that direct I/O takes.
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
	return len(b.pages) % pageBytes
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
	return size
}

// padToPages appends zeros up to a page boundary. It moves data to a page-aligned address, which a reused buffer already has.
func padToPages(data []byte) []byte {
	size := int(roundUpToPage(int64(len(data))))
	if cap(data) < size || uintptr(unsafe.Pointer(&data[0]))%pageBytes != 0 {
		data = append(allocatePages(max(size, cap(data)))[:0], data...)
	}
	clear(data[len(data):size])
	return data[:size]
}

// allocatePages returns zeros at a page-aligned address.
func allocatePages(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+pageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:sizeBytes]
}

func roundUpToPage(offset int64) int64 { return (offset + pageBytes - 1) / pageBytes * pageBytes }
