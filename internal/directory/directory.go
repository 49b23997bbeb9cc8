// Package directory maps keys and range IDs to ranges.
//
// A directory is a cache of descriptors that the ranges own. Entries arrive in any order, and the
// result does not depend on that order. Ranges never merge, so a range is identified by its start
// key as well as by its ID, and entries are never deleted. While only one half of a split has
// arrived, entries overlap (right half first) or leave a gap (left half first).
package directory

import (
	"bytes"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/meta"
)

// treeDegree keeps the nodes that a write copies after GetSnapshot small.
const treeDegree = 16

// Snapshot is an immutable directory. It is safe for concurrent use.
type Snapshot struct {
	tree *btree.BTreeG[meta.RangeInfo]
}

// Directory is a modifiable directory. It is not safe for concurrent use.
// The methods of the embedded Snapshot see every Merge.
type Directory struct {
	Snapshot
	descriptors map[meta.RangeID]*meta.Descriptor
}

// Change describes the effect of a Merge. Previous.Descriptor is nil for a new range.
type Change struct {
	Previous, Current meta.RangeInfo
}

// New returns an empty directory.
func New() *Directory {
	startsBefore := func(a, b meta.RangeInfo) bool {
		return bytes.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start) < 0
	}
	return &Directory{
		Snapshot:    Snapshot{tree: btree.NewG(treeDegree, startsBefore)},
		descriptors: make(map[meta.RangeID]*meta.Descriptor),
	}
}

// Combine returns, of two values for one range, the descriptor with the higher generation and,
// independently, the leaseholder with the higher lease sequence. A tie goes to known.
func Combine(known, update meta.RangeInfo) meta.RangeInfo {
	if update.Descriptor.Generation > known.Descriptor.Generation {
		known.Descriptor = update.Descriptor
	}
	if update.LeaseSequence > known.LeaseSequence {
		known.Leaseholder, known.LeaseSequence = update.Leaseholder, update.LeaseSequence
	}
	return known
}

// Merge adds info, or combines it with the range's entry. It returns false if info holds nothing new,
// or if it contradicts the start key or the ID of a known range.
func (d *Directory) Merge(info meta.RangeInfo) (Change, bool) {
	previous, isStartKnown := d.tree.Get(info)
	current := info
	if isStartKnown {
		if previous.Descriptor.RangeID != info.Descriptor.RangeID {
			return Change{}, false
		}
		current = Combine(previous, info)
		if current == previous {
			return Change{}, false
		}
	} else if d.descriptors[info.Descriptor.RangeID] != nil {
		return Change{}, false
	}
	d.tree.ReplaceOrInsert(current)
	d.descriptors[current.Descriptor.RangeID] = current.Descriptor
	return Change{Previous: previous, Current: current}, true
}

// FindID returns the range with the given ID.
func (d *Directory) FindID(rangeID meta.RangeID) (meta.RangeInfo, bool) {
	descriptor, isKnown := d.descriptors[rangeID]
	if !isKnown {
		return meta.RangeInfo{}, false
	}
	return d.tree.Get(meta.RangeInfo{Descriptor: descriptor})
}

// GetSnapshot returns the current contents in O(1). Later merges copy the tree nodes that they modify.
func (d *Directory) GetSnapshot() Snapshot { return Snapshot{tree: d.tree.Clone()} }

// CountRanges returns the number of entries.
func (s Snapshot) CountRanges() int { return s.tree.Len() }

// FindKey returns the range that contains key. Of overlapping entries, the one that starts last is
// the newest. If key is in a gap, the result is false, with the entry before the gap if there is one:
// that range has split, and its replicas probably hold key.
func (s Snapshot) FindKey(key []byte) (meta.RangeInfo, bool) {
	var found meta.RangeInfo
	s.tree.DescendLessOrEqual(newPivot(key), func(info meta.RangeInfo) bool {
		found = info
		return false
	})
	return found, found.Descriptor != nil && found.Descriptor.Span.EndsAfter(key)
}

// VisitRanges calls visit, in key order and until it returns false, with each range that starts at or after start.
func (s Snapshot) VisitRanges(start []byte, visit func(meta.RangeInfo) bool) {
	s.tree.AscendGreaterOrEqual(newPivot(start), visit)
}

// ListPage returns at most limit ranges in key order, beginning with the one that contains start.
// nextStart is the start of the next page, or nil after the last page. limit must be positive.
func (s Snapshot) ListPage(start []byte, limit int) (page []meta.RangeInfo, nextStart []byte) {
	if first, isFound := s.FindKey(start); isFound {
		start = first.Descriptor.Span.Start
	}
	s.VisitRanges(start, func(info meta.RangeInfo) bool {
		if len(page) == limit {
			nextStart = info.Descriptor.Span.Start
			return false
		}
		page = append(page, info)
		return true
	})
	return page, nextStart
}

func newPivot(key []byte) meta.RangeInfo {
	return meta.RangeInfo{Descriptor: &meta.Descriptor{Span: meta.Span{Start: key}}}
}
