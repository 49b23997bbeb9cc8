package rangecache

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"
	"sync/atomic"
)

// maxLeafEntries trades the size of the root, which should stay in the processor's cache,
// against the cache misses in a leaf and the cost of copying one.
const maxLeafEntries = 64

// leaf is an immutable run of adjacent entries.
type leaf struct {
	entries []Entry
	// prefixBytes is the length of the prefix that all keys of the leaf share.
	prefixBytes int
	// abbreviations[i] abbreviates the start of entries[i+1].
	abbreviations [maxLeafEntries - 1]uint64
}

func newLeaf(entries []Entry) *leaf {
	l := &leaf{entries: entries, prefixBytes: countSharedBytes(entries[0].Span.Start, entries[len(entries)-1].Span.End)}
	for i, entry := range entries[1:] {
		l.abbreviations[i] = abbreviateKey(entry.Span.Start[l.prefixBytes:])
	}
	return l
}

func (l *leaf) findEntry(key []byte) *Entry {
	low, high := findAbbreviation(l.abbreviations[:len(l.entries)-1], abbreviateKey(key[l.prefixBytes:]))
	if low < high {
		low += sort.Search(high-low, func(i int) bool { return bytes.Compare(l.entries[low+i+1].Span.Start, key) > 0 })
	}
	return &l.entries[low]
}

// root lists the leaves. A leaf is replaced in place by one with the same bounds; all else is immutable.
type root struct {
	leaves []atomic.Pointer[leaf]
	// separators[i] is the start of leaves[i+1]. All of them begin with prefix.
	separators    [][]byte
	prefix        []byte
	abbreviations []uint64
}

func newRoot(leaves []*leaf) *root {
	r := &root{
		leaves:        make([]atomic.Pointer[leaf], len(leaves)),
		separators:    make([][]byte, len(leaves)-1),
		abbreviations: make([]uint64, len(leaves)-1),
	}
	for i, l := range leaves {
		r.leaves[i].Store(l)
		if i > 0 {
			r.separators[i-1] = l.entries[0].Span.Start
		}
	}
	if len(r.separators) > 0 {
		first, last := r.separators[0], r.separators[len(r.separators)-1]
		r.prefix = first[:countSharedBytes(first, last)]
	}
	for i, separator := range r.separators {
		r.abbreviations[i] = abbreviateKey(separator[len(r.prefix):])
	}
	return r
}

func (r *root) findLeaf(key []byte) int {
	if !bytes.HasPrefix(key, r.prefix) {
		if bytes.Compare(key, r.prefix) < 0 {
			return 0
		}
		return len(r.separators)
	}
	low, high := findAbbreviation(r.abbreviations, abbreviateKey(key[len(r.prefix):]))
	if low < high {
		low += sort.Search(high-low, func(i int) bool { return bytes.Compare(r.separators[low+i], key) > 0 })
	}
	return low
}

// abbreviateKey returns the first 8 bytes of key, padded with zeros. Unequal abbreviations order their keys.
func abbreviateKey(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var abbreviation uint64
	for i, b := range key {
		abbreviation |= uint64(b) << (56 - 8*i)
	}
	return abbreviation
}

// findAbbreviation returns the interval [low, high) of the sorted abbreviations that equal target.
func findAbbreviation(abbreviations []uint64, target uint64) (low, high int) {
	low = countBelow(abbreviations, target)
	if low == len(abbreviations) || abbreviations[low] != target {
		return low, low
	}
	return low, low + sort.Search(len(abbreviations)-low, func(i int) bool { return abbreviations[low+i] > target })
}

// countBelow is a binary search without data-dependent branches, half of which would be mispredicted.
func countBelow(sorted []uint64, target uint64) int {
	count := 0
	for length := len(sorted); length > 0; length /= 2 {
		_, isBelow := bits.Sub64(sorted[count+length/2], target, 0)
		count += (length - length/2) & -int(isBelow)
	}
	return count
}

func countSharedBytes(a, b []byte) int {
	count := 0
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}
