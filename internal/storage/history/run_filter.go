package history

import (
	"encoding/binary"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// One of Pebble's Bloom filters consists of lines, and of a trailer that ends with their number. All bits of a key are in one line.
const filterLineBytes, filterTrailerBytes, lineCountBytes = 64, 5, 4

// prefetchFilters overlaps the processor's cache misses in the filters of all sortedRuns, which a lookup would take one by one.
func prefetchFilters(sortedRuns []*sortedRun, key []byte) {
	var batch prefetch.Batch
	hash := hashFilterKey(key)
	for _, g := range sortedRuns {
		if len(g.filter) > filterTrailerBytes {
			batch.AddBytes(unsafe.Add(unsafe.Pointer(&g.filter[0]), findFilterLine(g.filter, hash)), filterLineBytes)
		}
	}
	batch.Load()
}

// findFilterLine returns the offset of the line that has the bits of hash.
func findFilterLine(filter []byte, hash uint32) int {
	return filterLineBytes * int(hash%max(binary.LittleEndian.Uint32(filter[len(filter)-lineCountBytes:]), 1))
}

// hashFilterKey is the hash of the filters' format, which Pebble does not export. A mismatch would cost only time.
func hashFilterKey(key []byte) uint32 {
	const seed, multiplier = 0xbc9f1d34, 0xc6a4a793
	hash := seed ^ uint32(len(key))*multiplier
	for ; len(key) >= 4; key = key[4:] {
		hash = (hash + binary.LittleEndian.Uint32(key)) * multiplier
		hash ^= hash >> 16
	}
	if len(key) == 0 {
		return hash
	}
	for index, signed := range key {
		hash += uint32(int8(signed)) << (8 * index)
	}
	hash *= multiplier
	return hash ^ hash>>24
}
