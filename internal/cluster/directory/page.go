package directory

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

const (
	// maxPageBytes is the size of a page's descriptors above which it splits. A change of a descriptor copies that much.
	maxPageBytes = 1 << 10
	// typicalEncodingBytes is the size up to which an encoding stays on the stack.
	typicalEncodingBytes = 192
	// typicalSlotCount covers the entries of a half-full page.
	typicalSlotCount = 32
)

// pageNumber identifies a page across its versions, from 1. Zero means none.
type pageNumber uint32

// page holds the entries of an interval of start keys, in key order and without pointers.
// It is immutable once a Snapshot has it: a change returns a new version, which shares what it does not modify.
type page struct {
	number pageNumber
	// lowerBound is empty in the first page, and at or below the start key of the first entry in all others.
	lowerBound []byte
	// descriptors has, for each element of slots, the length of the prefix that its two keys share
	// with lowerBound, and the descriptor's encoding without that prefix.
	descriptors []byte
	slots       []slot
	// leaseRevision is that of the last UpdateLease that has changed an entry of the page.
	leaseRevision LeaseRevision
}

// slot holds the part of an entry that changes most often, so that a new lease does not copy the descriptors.
type slot struct {
	leaseSequence meta.LeaseSequence
	leaseholder   meta.NodeID
	// endOffset is where the entry ends in page.descriptors.
	endOffset uint32
}

func (p *page) getOffset(index int) uint32 {
	if index == 0 {
		return 0
	}
	return p.slots[index-1].endOffset
}

// parseEntry returns an entry's descriptor with the suffixes of its keys, and their prefix. Both alias the page.
func (p *page) parseEntry(index int) (parts meta.DescriptorParts, prefix []byte) {
	decoder := wire.NewDecoder(p.descriptors[p.getOffset(index):p.getOffset(index+1)])
	prefix = p.lowerBound[:wire.ReadInt[int](decoder)]
	return meta.SplitDescriptor(decoder.ReadRest()), prefix
}

// parseVersion is parseEntry for a caller that needs no key.
func (p *page) parseVersion(index int) meta.RangeVersion {
	decoder := wire.NewDecoder(p.descriptors[p.getOffset(index):])
	wire.ReadInt[int](decoder)
	return meta.DecodeDescriptorHead(decoder)
}

// appendDescriptor appends the encoding of an entry's descriptor.
func (p *page) appendDescriptor(buffer []byte, index int) []byte {
	parts, prefix := p.parseEntry(index)
	return parts.AppendWithPrefix(buffer, prefix)
}

// compressDescriptor appends the encoding of a descriptor in the form of descriptors.
func (p *page) compressDescriptor(buffer, encoding []byte) []byte {
	parts, prefixLength := meta.SplitDescriptor(encoding), 0
	for limit := min(len(p.lowerBound), len(parts.Start), len(parts.End)); prefixLength < limit; prefixLength++ {
		if shared := p.lowerBound[prefixLength]; parts.Start[prefixLength] != shared || parts.End[prefixLength] != shared {
			break
		}
	}
	parts.Start, parts.End = parts.Start[prefixLength:], parts.End[prefixLength:]
	return parts.AppendWithPrefix(wire.AppendInt(buffer, prefixLength), nil)
}

// decodeEntry returns an entry. Its descriptor is likely, which may be nil, if that is equal.
func (p *page) decodeEntry(index int, likely *meta.Descriptor) meta.RangeInfo {
	info := meta.RangeInfo{Descriptor: likely, Leaseholder: p.slots[index].leaseholder, LeaseSequence: p.slots[index].leaseSequence}
	encoding := p.appendDescriptor(make([]byte, 0, typicalEncodingBytes), index)
	if likely == nil || !bytes.Equal(encoding, likely.AppendTo(make([]byte, 0, typicalEncodingBytes))) {
		info.Descriptor = meta.DecodeDescriptor(wire.NewDecoder(encoding))
	}
	return info
}

// searchStart returns the index of the first entry that starts at or after key, and whether it starts at key.
func (p *page) searchStart(key []byte) (index int, isExact bool) {
	return sort.Find(len(p.slots), func(i int) int { return p.compareStart(key, i) })
}

// compareStart compares key with the start key of an entry.
func (p *page) compareStart(key []byte, index int) int {
	parts, prefix := p.parseEntry(index)
	if suffix, hasPrefix := bytes.CutPrefix(key, prefix); hasPrefix {
		return bytes.Compare(suffix, parts.Start)
	}
	return bytes.Compare(key, prefix)
}

// removeEntry returns a version without the entry at index.
func (p page) removeEntry(index int) *page {
	firstOffset, endOffset := p.getOffset(index), p.getOffset(index+1)
	p.descriptors = slices.Concat(p.descriptors[:firstOffset], p.descriptors[endOffset:])
	p.slots = slices.Concat(p.slots[:index], p.slots[index+1:])
	for i := index; i < len(p.slots); i++ {
		p.slots[i].endOffset -= endOffset - firstOffset
	}
	return &p
}

// cloneSlots returns a version whose slots can be modified.
func (p page) cloneSlots() *page {
	p.slots = slices.Clone(p.slots)
	return &p
}

func (s *slot) setLease(hint LeaseHint) {
	s.leaseholder, s.leaseSequence = hint.Leaseholder, hint.Sequence
}

// replaceEntries returns a version in which info replaces the entries in [first, end).
func (p page) replaceEntries(first, end int, info meta.RangeInfo) *page {
	firstOffset, endOffset := p.getOffset(first), p.getOffset(end)
	encoded := p.compressDescriptor(make([]byte, 0, typicalEncodingBytes), info.Descriptor.AppendTo(make([]byte, 0, typicalEncodingBytes)))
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
	left = &page{p.number, p.lowerBound, bytes.Clone(p.descriptors[:p.getOffset(index)]), slices.Clone(p.slots[:index]), p.leaseRevision}
	first, prefix := p.parseEntry(index)
	right = &page{number: rightNumber, lowerBound: slices.Concat(prefix, first.Start), slots: slices.Clone(p.slots[index:]), leaseRevision: p.leaseRevision}
	descriptors := make([]byte, 0, maxPageBytes)
	for i := range right.slots {
		descriptors = right.compressDescriptor(descriptors, p.appendDescriptor(make([]byte, 0, typicalEncodingBytes), index+i))
		right.slots[i].endOffset = uint32(len(descriptors))
	}
	right.descriptors = bytes.Clone(descriptors)
	return left, right
}
