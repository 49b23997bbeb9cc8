package closedts

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// indexList holds the announced ranges in ascending order. Updates have the same order, so applying one and then
// looking up its ranges walk forward through one array, where a map would take a cache miss per range.
type indexList struct {
	entries []RangeIndex
	// cursor is the position of the last search.
	cursor int
}

func compareRangeIDs(a, b RangeIndex) int { return cmp.Compare(a.RangeID, b.RangeID) }

// findRange returns the position that rangeID has or would get. It is fastest shortly after the last one.
func (l *indexList) findRange(rangeID meta.RangeID) (position int, isFound bool) {
	// A scan of that many takes less time than the mispredicted branches of a binary search.
	const maxScannedCount = 128
	if position = l.cursor; position < len(l.entries) && l.entries[position].RangeID <= rangeID {
		for offset, entry := range l.entries[position:min(position+maxScannedCount, len(l.entries))] {
			if entry.RangeID >= rangeID {
				l.cursor += offset
				return l.cursor, entry.RangeID == rangeID
			}
		}
	}
	l.cursor, isFound = slices.BinarySearchFunc(l.entries, RangeIndex{RangeID: rangeID}, compareRangeIDs)
	return l.cursor, isFound
}

// applyChanges removes ranges, and then sets the indexes of others. Both lists ascend. Only a change of the set of ranges moves entries.
func (l *indexList) applyChanges(removed []meta.RangeID, indexes []RangeIndex) {
	if len(removed) > 0 {
		l.entries = slices.DeleteFunc(l.entries, func(entry RangeIndex) bool {
			for len(removed) > 0 && removed[0] < entry.RangeID {
				removed = removed[1:]
			}
			return len(removed) > 0 && removed[0] == entry.RangeID
		})
	}
	var added []RangeIndex
	for _, entry := range indexes {
		if position, isFound := l.findRange(entry.RangeID); isFound {
			l.entries[position] = entry
		} else {
			added = append(added, entry)
		}
	}
	// The merge runs backward, so that it moves each entry once.
	oldCount := len(l.entries)
	l.entries = append(l.entries, added...)
	for i, entry := range slices.Backward(added) {
		position, _ := slices.BinarySearchFunc(l.entries[:oldCount], entry, compareRangeIDs)
		copy(l.entries[position+i+1:], l.entries[position:oldCount])
		l.entries[position+i], oldCount = entry, position
	}
}
