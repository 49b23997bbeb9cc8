package directory

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxPageBytes is the size of a page's descriptors above which it splits. A change of a descriptor copies that much.
const maxPageBytes = 2 << 10

// typicalDescriptorBytes is the size up to which an encoding stays on the stack.
const typicalDescriptorBytes = 128

// pageNumber identifies a page across its versions, from 1. Zero means none.
type pageNumber uint32

// page holds the entries of an interval of start keys, in key order and without pointers.
// It is immutable: a change returns a new version, which shares what it does not modify.
type page struct {
	number pageNumber
	// lowerBound is empty in the first page, and the start key of the first entry in all others.
	lowerBound []byte
	// descriptors is a concatenation of encodings, one for each element of slots.
	descriptors []byte
	slots       []slot
}

// slot holds the part of an entry that changes most often, so that a new lease does not copy the descriptors.
type slot struct {
	leaseSequence meta.LeaseSequence
	leaseholder   meta.NodeID
	// endOffset is where the entry's descriptor ends in page.descriptors.
	endOffset uint32
}

func (p *page) getOffset(index int) uint32 {
	if index == 0 {
		return 0
	}
	return p.slots[index-1].endOffset
}

// peekEntry returns an entry's identity without allocating. start aliases the page.
func (p *page) peekEntry(index int) (rangeID meta.RangeID, start []byte) {
	return meta.PeekDescriptor(p.descriptors[p.getOffset(index):])
}

func (p *page) decodeEntry(index int) meta.RangeInfo {
	descriptor := meta.DecodeDescriptor(wire.NewDecoder(p.descriptors[p.getOffset(index):]))
	return meta.RangeInfo{Descriptor: descriptor, Leaseholder: p.slots[index].leaseholder, LeaseSequence: p.slots[index].leaseSequence}
}

// appendEntry appends the encoding of an entry as a meta.RangeInfo.
func (p *page) appendEntry(buffer []byte, index int) []byte {
	buffer = append(buffer, p.descriptors[p.getOffset(index):p.getOffset(index+1)]...)
	return meta.AppendLeaseHint(buffer, p.slots[index].leaseholder, p.slots[index].leaseSequence)
}

// decodeEntryLike is decodeEntry, but returns likely itself if that is the entry's descriptor.
func (p *page) decodeEntryLike(index int, likely *meta.Descriptor) meta.RangeInfo {
	if !bytes.HasPrefix(p.descriptors[p.getOffset(index):], likely.AppendTo(make([]byte, 0, typicalDescriptorBytes))) {
		return p.decodeEntry(index)
	}
	return meta.RangeInfo{Descriptor: likely, Leaseholder: p.slots[index].leaseholder, LeaseSequence: p.slots[index].leaseSequence}
}

// searchStart returns the index of the first entry that starts at or after key, and whether it starts at key.
func (p *page) searchStart(key []byte) (index int, isExact bool) {
	return sort.Find(len(p.slots), func(i int) int {
		_, start := p.peekEntry(i)
		return bytes.Compare(key, start)
	})
}

// replaceLease returns a version in which the entry at index has the lease of info.
func (p page) replaceLease(index int, info meta.RangeInfo) *page {
	p.slots = slices.Clone(p.slots)
	p.slots[index].leaseholder, p.slots[index].leaseSequence = info.Leaseholder, info.LeaseSequence
	return &p
}

// replaceEntries returns a version in which info takes the place of the entries in [first, end).
func (p page) replaceEntries(first, end int, info meta.RangeInfo) *page {
	firstOffset, endOffset := p.getOffset(first), p.getOffset(end)
	encoded := info.Descriptor.AppendTo(make([]byte, 0, typicalDescriptorBytes))
	added := slot{leaseSequence: info.LeaseSequence, leaseholder: info.Leaseholder, endOffset: firstOffset + uint32(len(encoded))}
	if first == len(p.slots) {
		// Earlier versions end before this entry, so it can use the spare capacity. A snapshot loads this way.
		p.descriptors, p.slots = append(p.descriptors, encoded...), append(p.slots, added)
		return &p
	}
	p.descriptors = slices.Concat(p.descriptors[:firstOffset], encoded, p.descriptors[endOffset:])
	p.slots = slices.Concat(p.slots[:first], []slot{added}, p.slots[end:])
	for i := first + 1; i < len(p.slots); i++ {
		p.slots[i].endOffset += added.endOffset - endOffset
	}
	return &p
}

func (p *page) needsSplit() bool { return len(p.descriptors) > maxPageBytes && len(p.slots) > 1 }

// splitAt returns a version with the entries below index, and a new page with the others.
func (p *page) splitAt(index int, rightNumber pageNumber) (left, right *page) {
	offset := p.getOffset(index)
	_, start := p.peekEntry(index)
	left = &page{p.number, p.lowerBound, bytes.Clone(p.descriptors[:offset]), slices.Clone(p.slots[:index])}
	right = &page{rightNumber, bytes.Clone(start), bytes.Clone(p.descriptors[offset:]), slices.Clone(p.slots[index:])}
	for i := range right.slots {
		right.slots[i].endOffset -= offset
	}
	return left, right
}
