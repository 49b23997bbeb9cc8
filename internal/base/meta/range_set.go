package meta

import (
	"maps"
	"math/bits"
	"slices"
)

// RangeSet is a set of range IDs, with a bitmap for each block of consecutive ones. A million dense IDs fit in the
// processor's cache, where a map takes a cache miss for each access. Its zero value is empty.
type RangeSet struct {
	bitmaps map[RangeID]uint64
	count   int
}

// GetCount returns the number of IDs in the set.
func (s *RangeSet) GetCount() int { return s.count }

// ContainsRange reports whether rangeID is in the set.
func (s *RangeSet) ContainsRange(rangeID RangeID) bool {
	return s.bitmaps[rangeID/rangeBlockSize]>>(rangeID%rangeBlockSize)&1 != 0
}

// AddRange has no effect if rangeID is in the set.
func (s *RangeSet) AddRange(rangeID RangeID) {
	if s.bitmaps == nil {
		s.bitmaps = make(map[RangeID]uint64)
	}
	if !s.ContainsRange(rangeID) {
		s.bitmaps[rangeID/rangeBlockSize] |= 1 << (rangeID % rangeBlockSize)
		s.count++
	}
}

// RemoveRange has no effect unless rangeID is in the set.
func (s *RangeSet) RemoveRange(rangeID RangeID) {
	if !s.ContainsRange(rangeID) {
		return
	}
	s.count--
	if s.bitmaps[rangeID/rangeBlockSize] &^= 1 << (rangeID % rangeBlockSize); s.bitmaps[rangeID/rangeBlockSize] == 0 {
		delete(s.bitmaps, rangeID/rangeBlockSize)
	}
}

// ListRanges returns the IDs in ascending order.
func (s *RangeSet) ListRanges() []RangeID {
	rangeIDs := make([]RangeID, 0, s.count)
	for _, block := range slices.Sorted(maps.Keys(s.bitmaps)) {
		for bitmap := s.bitmaps[block]; bitmap != 0; bitmap &= bitmap - 1 {
			rangeIDs = append(rangeIDs, block*rangeBlockSize+RangeID(bits.TrailingZeros64(bitmap)))
		}
	}
	return rangeIDs
}
