package directory

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// UpdateRanges has the effect of an UpdateRange of each element, and calls onChange with each change. It builds whole pages from
// the new ranges that follow the last entry in key order, as those of a snapshot do.
func (d *Directory) UpdateRanges(infos []meta.RangeInfo, onChange func(Change)) {
	for len(infos) > 0 {
		addedCount := d.appendPage(infos, onChange)
		if addedCount == 0 {
			if change, isChanged := d.UpdateRange(infos[0]); isChanged {
				onChange(change)
			}
			addedCount = 1
		}
		infos = infos[addedCount:]
	}
}

// appendPage adds a half-full page with a prefix of infos, and returns the length of that prefix.
// It stops at a range that is listed, or that starts below the end of its predecessor.
func (d *Directory) appendPage(infos []meta.RangeInfo, onChange func(Change)) int {
	lastPage, _ := d.tree.Max()
	if len(lastPage.slots) == 0 {
		return 0
	}
	previous := lastPage.decodeEntry(len(lastPage.slots)-1, nil).Descriptor
	canAppend := func(next *meta.Descriptor) bool {
		return !previous.Span.EndsAfter(next.Span.Start) && bytes.Compare(previous.Span.Start, next.Span.Start) < 0 && d.pageNumbers.GetValue(next.RangeID) == 0
	}
	if !canAppend(infos[0].Descriptor) {
		return 0
	}
	p := &page{number: d.allocatePageNumber(), lowerBound: bytes.Clone(infos[0].Descriptor.Span.Start)}
	descriptors, slots := make([]byte, 0, maxPageBytes), make([]slot, 0, typicalSlotCount)
	for _, info := range infos {
		if len(descriptors) >= maxPageBytes/2 || !canAppend(info.Descriptor) {
			break
		}
		info, previous = d.takeUnlistedLease(info), info.Descriptor
		descriptors = p.compressDescriptor(descriptors, info.Descriptor.AppendTo(make([]byte, 0, typicalEncodingBytes)))
		slots = append(slots, slot{leaseSequence: info.LeaseSequence, leaseholder: info.Leaseholder, endOffset: uint32(len(descriptors))})
		d.pageNumbers.SetValue(info.Descriptor.RangeID, p.number)
		onChange(Change{Current: info})
	}
	p.descriptors, p.slots = bytes.Clone(descriptors), slices.Clone(slots)
	d.rangeCount += len(slots)
	d.storePage(p)
	return len(slots)
}
