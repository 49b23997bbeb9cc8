package history

import (
	"encoding/binary"
	"math/bits"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
)

// One of Pebble's Bloom filters consists of lines, and of a trailer with the numbers of probes and of lines. All bits of a key are in one line.
const filterLineBytes, filterTrailerBytes = 64, 5

// runFilter has all that a lookup needs to skip a sorted run. A lookup passes about 30, whose summaries and trailers
// would each be a miss of the processor's cache.
type runFilter struct {
	lines []byte
	// lineCount is zero if every lookup has to search the sorted run.
	lineCount  uint32
	probeCount uint8
}

func listRunFilters(sortedRuns []*sortedRun) []runFilter {
	filters := make([]runFilter, len(sortedRuns))
	for index, g := range sortedRuns {
		// Fences and range tombstones also affect the keys that the filter lacks.
		if g.fences.tree == nil && g.tombstones == nil {
			filters[index] = decodeRunFilter(g.filter)
		}
	}
	return filters
}

func decodeRunFilter(encoded []byte) runFilter {
	end := len(encoded) - filterTrailerBytes
	if end <= 0 || end != filterLineBytes*int(binary.LittleEndian.Uint32(encoded[end+1:])) {
		return runFilter{}
	}
	return runFilter{lines: encoded[:end], lineCount: uint32(end / filterLineBytes), probeCount: encoded[end]}
}

// getLine returns the line that has the bits of hash. lineCount must not be zero.
func (f *runFilter) getLine(hash uint32) *[filterLineBytes]byte {
	return (*[filterLineBytes]byte)(f.lines[filterLineBytes*int(hash%f.lineCount):])
}

func (f *runFilter) prefetchLine(batch *prefetch.Batch, hash uint32) {
	if f.lineCount > 0 {
		prefetch.AddObject(batch, f.getLine(hash))
	}
}

// mayContain returns false only if the sorted run has no effect on the key of hash.
func (f *runFilter) mayContain(hash uint32) bool {
	if f.lineCount == 0 {
		return true
	}
	line, step := f.getLine(hash), bits.RotateLeft32(hash, 15)
	for range f.probeCount {
		if line[hash/8%filterLineBytes]&(1<<(hash%8)) == 0 {
			return false
		}
		hash += step
	}
	return true
}

// hashFilterKey is the hash of the filters' stored format, which Pebble does not export.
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
