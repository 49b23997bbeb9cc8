// Package directory maps keys and range IDs to ranges.
//
// A directory is a cache of descriptors that the ranges own. Entries arrive in any order, and the
// result does not depend on that order. A range keeps its start key, and its entry is deleted
// once another range with a higher version holds that key. While only one half of a split has
// arrived, entries overlap (right half first) or leave a gap (left half first).
//
// Entries are kept encoded, in pages, so a range costs less than its encoding and the collector has little to scan.
// Every query decodes a descriptor of its own.
package directory

import (
	"bytes"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// treeDegree keeps the nodes that a write copies after GetSnapshot small.
const treeDegree = 16

// Snapshot is an immutable directory. It is safe for concurrent use.
type Snapshot struct {
	// tree orders the pages by lower bound. It always has the first page.
	tree       *btree.BTreeG[*page]
	rangeCount int
}

// Directory is a modifiable directory. It is not safe for concurrent use.
// The methods of the embedded Snapshot see every UpdateRange.
type Directory struct {
	Snapshot
	// pages[i] is the current version of page number i+1.
	pages         []*page
	freePages     []pageNumber
	pageNumbers   meta.RangeTable[pageNumber]
	leaseRevision LeaseRevision
	// sharedRevision is leaseRevision at the last GetSnapshot. No Snapshot has the slots of a page with a higher one.
	sharedRevision LeaseRevision
	// unlistedLeases holds the hints that have arrived before their descriptors.
	unlistedLeases map[meta.RangeID]LeaseHint
}

// Change describes the effect of an UpdateRange. Previous.Descriptor is nil for a new range,
// and the same pointer as Current.Descriptor if only the lease has changed.
type Change struct {
	Previous, Current meta.RangeInfo
	// Removed holds the ranges that Current shows to have merged.
	Removed []meta.RangeInfo
}

// New returns an empty directory.
func New() *Directory {
	startsBefore := func(a, b *page) bool { return bytes.Compare(a.lowerBound, b.lowerBound) < 0 }
	d := &Directory{Snapshot: Snapshot{tree: btree.NewG(treeDegree, startsBefore)}, pages: make([]*page, 1)}
	d.unlistedLeases = map[meta.RangeID]LeaseHint{}
	d.storePage(&page{number: 1})
	return d
}

// Combine returns, of two values for one range, the descriptor with the higher generation and,
// independently, the leaseholder with the higher lease sequence. A tie goes to known.
func Combine(known, update meta.RangeInfo) meta.RangeInfo {
	if update.Descriptor.Version > known.Descriptor.Version {
		known.Descriptor = update.Descriptor
	}
	if update.LeaseSequence > known.LeaseSequence {
		known.Leaseholder, known.LeaseSequence = update.Leaseholder, update.LeaseSequence
	}
	return known
}

// UpdateRange adds info, or combines it with the range's entry. It returns false if info holds nothing new,
// if its range has merged, or if it contradicts the start key or the ID of a known range.
func (d *Directory) UpdateRange(info meta.RangeInfo) (Change, bool) {
	descriptor := info.Descriptor
	var removed []meta.RangeInfo
	if p, index, version := d.locateEntry(descriptor.RangeID); version < descriptor.Version {
		if p == nil && d.isSuperseded(descriptor) || p != nil && p.compareStart(descriptor.Span.Start, index) != 0 {
			return Change{}, false
		}
		removed = d.removeSuperseded(descriptor)
	}
	change, isChanged := d.storeEntry(info)
	change.Removed = removed
	return change, isChanged
}

// isSuperseded reports whether an entry shows that the range of descriptor has merged.
func (d *Directory) isSuperseded(descriptor *meta.Descriptor) bool {
	p, index := d.locatePreceding(descriptor.Span.Start, true)
	return p != nil && p.parseVersion(index).Version > descriptor.Version && p.decodeEntry(index, nil).Descriptor.Supersedes(descriptor)
}

// removeSuperseded deletes and returns the entries that descriptor supersedes.
func (d *Directory) removeSuperseded(descriptor *meta.Descriptor) (removed []meta.RangeInfo) {
	d.visitEntries(descriptor.Span.Start, func(p *page, index int) bool {
		if end := descriptor.Span.End; len(end) > 0 && p.compareStart(end, index) <= 0 {
			return false
		}
		if listed := p.parseVersion(index); listed.RangeID != descriptor.RangeID && listed.Version < descriptor.Version {
			removed = append(removed, p.decodeEntry(index, nil))
		}
		return true
	})
	for _, info := range removed {
		p, index, _ := d.locateEntry(info.Descriptor.RangeID)
		d.pageNumbers.SetValue(info.Descriptor.RangeID, 0)
		d.rangeCount--
		p = p.removeEntry(index)
		if d.storePage(p); len(p.slots) == 0 && len(p.lowerBound) > 0 {
			d.tree.Delete(p)
			d.freePages = append(d.freePages, p.number)
		}
	}
	return removed
}

func (d *Directory) allocatePageNumber() (number pageNumber) {
	if last := len(d.freePages) - 1; last >= 0 {
		number, d.freePages = d.freePages[last], d.freePages[:last]
		return number
	}
	d.pages = append(d.pages, nil)
	return pageNumber(len(d.pages))
}

func (d *Directory) storeEntry(info meta.RangeInfo) (Change, bool) {
	rangeID, p := info.Descriptor.RangeID, d.findPage(info.Descriptor.Span.Start)
	index, isStartKnown := p.searchStart(info.Descriptor.Span.Start)
	if !isStartKnown {
		if d.pageNumbers.GetValue(rangeID) != 0 {
			return Change{}, false
		}
		d.rangeCount++
		info = d.takeUnlistedLease(info)
		d.pageNumbers.SetValue(rangeID, p.number)
		d.storePage(p.replaceEntries(index, index, info))
		return Change{Current: info}, true
	}
	previous := p.decodeEntry(index, info.Descriptor)
	current := Combine(previous, info)
	switch {
	case previous.Descriptor.RangeID != rangeID || current == previous:
		return Change{}, false
	case current.Descriptor == previous.Descriptor:
		p = p.cloneSlots()
		p.slots[index].setLease(NewLeaseHint(current))
		d.storePage(p)
	default:
		d.storePage(p.replaceEntries(index, index+1, current))
	}
	return Change{Previous: previous, Current: current}, true
}

// storePage makes p the current version of its page, and splits it if it is too large.
func (d *Directory) storePage(p *page) {
	if !p.needsSplit() {
		d.pages[p.number-1] = p
		d.tree.ReplaceOrInsert(p)
		return
	}
	left, right := p.splitAt(len(p.slots)/2, d.allocatePageNumber())
	for index := range right.slots {
		parts, _ := right.parseEntry(index)
		d.pageNumbers.SetValue(parts.RangeID, right.number)
	}
	d.storePage(left)
	d.storePage(right)
}

// FindID returns the range with the given ID.
func (d *Directory) FindID(rangeID meta.RangeID) (meta.RangeInfo, bool) {
	p, index, _ := d.locateEntry(rangeID)
	if p == nil {
		return meta.RangeInfo{}, false
	}
	return p.decodeEntry(index, nil), true
}

// GetVersion returns the version of a range's descriptor without decoding it, or zero for an unlisted range.
func (d *Directory) GetVersion(rangeID meta.RangeID) meta.DescriptorVersion {
	_, _, version := d.locateEntry(rangeID)
	return version
}

// locateEntry returns a nil page for an unlisted range.
func (d *Directory) locateEntry(rangeID meta.RangeID) (_ *page, index int, _ meta.DescriptorVersion) {
	number := d.pageNumbers.GetValue(rangeID)
	if number == 0 {
		return nil, 0, 0
	}
	for p := d.pages[number-1]; ; index++ {
		if listed := p.parseVersion(index); listed.RangeID == rangeID {
			return p, index, listed.Version
		}
	}
}

// GetSnapshot returns the current contents in O(1). Later updates copy the tree nodes that they modify.
func (d *Directory) GetSnapshot() Snapshot {
	d.sharedRevision = d.leaseRevision
	return Snapshot{tree: d.tree.Clone(), rangeCount: d.rangeCount}
}

// CountRanges returns the number of entries.
func (s Snapshot) CountRanges() int { return s.rangeCount }

// findPage returns the page to which an entry that starts at key belongs.
func (s Snapshot) findPage(key []byte) (found *page) {
	s.tree.DescendLessOrEqual(&page{lowerBound: key}, func(p *page) bool {
		found = p
		return false
	})
	return found
}

// locatePreceding returns the last entry that starts below key, or at key if isInclusive is true. The page is nil if there is none.
func (s Snapshot) locatePreceding(key []byte, isInclusive bool) (found *page, index int) {
	s.tree.DescendLessOrEqual(&page{lowerBound: key}, func(p *page) bool {
		var isExact bool
		if index, isExact = p.searchStart(key); !isExact || !isInclusive {
			index--
		}
		if index >= 0 {
			found = p
		}
		return found == nil
	})
	return found, index
}

// FindEndingAt returns the range that ends at key, which is not empty.
func (s Snapshot) FindEndingAt(key []byte) (meta.RangeInfo, bool) {
	p, index := s.locatePreceding(key, false)
	if p == nil {
		return meta.RangeInfo{}, false
	}
	found := p.decodeEntry(index, nil)
	return found, bytes.Equal(found.Descriptor.Span.End, key)
}

// FindKey returns the range that contains key. Of overlapping entries, the one that starts last is
// the newest. If key is in a gap, the result is false, with the entry before the gap if there is one:
// that range has split, and its replicas probably hold key.
func (s Snapshot) FindKey(key []byte) (meta.RangeInfo, bool) {
	p, index := s.locatePreceding(key, true)
	if p == nil {
		return meta.RangeInfo{}, false
	}
	found := p.decodeEntry(index, nil)
	return found, found.Descriptor.Span.EndsAfter(key)
}

// VisitRanges calls visit, in key order and until it returns false, with each range that starts at or after start.
func (s Snapshot) VisitRanges(start []byte, visit func(meta.RangeInfo) bool) {
	s.visitEntries(start, func(p *page, index int) bool { return visit(p.decodeEntry(index, nil)) })
}

// VisitEncodings is VisitRanges without decoding or allocating. An encoding is valid only during its visit.
func (s Snapshot) VisitEncodings(start []byte, visit func(encoding []byte) bool) {
	var encoding []byte
	s.visitEntries(start, func(p *page, index int) bool {
		encoding = meta.AppendLeaseHint(p.appendDescriptor(encoding[:0], index), p.slots[index].leaseholder, p.slots[index].leaseSequence)
		return visit(encoding)
	})
}

func (s Snapshot) visitEntries(start []byte, visit func(p *page, index int) bool) {
	s.tree.AscendGreaterOrEqual(s.findPage(start), func(p *page) bool {
		for index, _ := p.searchStart(start); index < len(p.slots); index++ {
			if !visit(p, index) {
				return false
			}
		}
		return true
	})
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
