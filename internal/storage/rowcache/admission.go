package rowcache

import (
	"math/bits"
	"slices"
)

const (
	fingerprintsPerGroup = 4
	// minGroupCount costs a small cache 2 KiB.
	minGroupCount = 256
	// One in lotteryInterval misses is admitted anyway. The keys of a cycle that is longer than the filter never repeat within it.
	lotteryInterval = 31
)

// admissionFilter lets a key into a full cache only at its second recent miss. Most keys of a skewed load that miss
// once are evicted before their next read, and would displace others. journal/asynchronous-reads.md has the measurements.
// It belongs to the cache's writer.
type admissionFilter struct {
	// groups holds the fingerprints of misses, each group's newest first. Its length is a power of two.
	groups    [][fingerprintsPerGroup]uint16
	missCount int
}

// admitKey records a miss, in a cache of rowCount rows. The filter remembers about half as many misses.
func (f *admissionFilter) admitKey(hash keyHash, rowCount int) bool {
	// The cache has filled with rows that were written or loaded ahead. Until those are replaced, any key that is read is better.
	if f.missCount++; f.missCount < rowCount {
		return true
	}
	// The length stays within a factor of two of its ideal, so that a row count near a boundary does not reset the filter often.
	idealCount := max(rowCount/2/fingerprintsPerGroup, minGroupCount)
	if len(f.groups) > 2*idealCount || 2*len(f.groups) < idealCount {
		f.groups = make([][fingerprintsPerGroup]uint16, 1<<bits.Len(uint(idealCount*2/3)))
	}
	if f.hasMissed(hash) || f.missCount%lotteryInterval == 0 {
		return true
	}
	group := f.findGroup(hash)
	copy(group[1:], group[:])
	group[0] = uint16(hash)
	return false
}

// hasMissed reports whether admitKey has probably refused the key recently.
func (f *admissionFilter) hasMissed(hash keyHash) bool {
	group := f.findGroup(hash)
	return group != nil && slices.Contains(group[:], uint16(hash))
}

// findGroup returns nil before the first refusal.
func (f *admissionFilter) findGroup(hash keyHash) *[fingerprintsPerGroup]uint16 {
	if len(f.groups) == 0 {
		return nil
	}
	return &f.groups[int(hash>>16)&(len(f.groups)-1)]
}
