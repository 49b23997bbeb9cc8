package directory

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// LeaseHint is the part of a range's entry that names its leaseholder.
type LeaseHint struct {
	RangeID     meta.RangeID
	Leaseholder meta.NodeID
	Sequence    meta.LeaseSequence
}

// NewLeaseHint returns the hint of info.
func NewLeaseHint(info meta.RangeInfo) LeaseHint {
	return LeaseHint{info.Descriptor.RangeID, info.Leaseholder, info.LeaseSequence}
}

// AppendTo appends the encoding of h to buffer.
func (h LeaseHint) AppendTo(buffer []byte) []byte {
	return meta.AppendLeaseHint(wire.AppendInt(buffer, h.RangeID), h.Leaseholder, h.Sequence)
}

// DecodeLeaseHint consumes a LeaseHint.
func DecodeLeaseHint(decoder *wire.Decoder) LeaseHint {
	return LeaseHint{wire.ReadInt[meta.RangeID](decoder), wire.ReadInt[meta.NodeID](decoder), wire.ReadInt[meta.LeaseSequence](decoder)}
}

// LeaseRevision counts the calls of UpdateLease that have changed one Directory.
type LeaseRevision uint64

// UpdateLease is UpdateRange without a descriptor. It returns the replaced leaseholder, or false if no entry has changed.
// The hint of an unlisted range takes effect when UpdateRange adds that range.
func (d *Directory) UpdateLease(hint LeaseHint) (previous meta.NodeID, isChanged bool) {
	p, index, _ := d.locateEntry(hint.RangeID)
	if p == nil {
		if hint.Sequence > d.unlistedLeases[hint.RangeID].Sequence {
			d.unlistedLeases[hint.RangeID] = hint
		}
		return 0, false
	}
	if hint.Sequence <= p.slots[index].leaseSequence {
		return 0, false
	}
	if p.leaseRevision <= d.sharedRevision {
		p = p.cloneSlots()
		d.storePage(p)
	}
	d.leaseRevision++
	previous, p.leaseRevision = p.slots[index].leaseholder, d.leaseRevision
	p.slots[index].setLease(hint)
	return previous, true
}

// takeUnlistedLease returns info with the hint that has preceded it, if that is newer.
func (d *Directory) takeUnlistedLease(info meta.RangeInfo) meta.RangeInfo {
	if hint := d.unlistedLeases[info.Descriptor.RangeID]; hint.Sequence > info.LeaseSequence {
		info.Leaseholder, info.LeaseSequence = hint.Leaseholder, hint.Sequence
	}
	delete(d.unlistedLeases, info.Descriptor.RangeID)
	return info
}

// LeaseCursor is a position in the changes of one Directory's hints. From the zero value, ListLeases returns every hint.
type LeaseCursor struct {
	// A pass visits the pages in the order of their numbers, and lists those that have reached minRevision.
	// nextMinRevision applies to the following pass.
	minRevision, nextMinRevision LeaseRevision
	pageIndex                    int
}

// ListLeases advances cursor over about limit hints. The result is empty only if the earlier results cover every
// call of UpdateLease. It also has the unchanged hints of each changed page.
func (d *Directory) ListLeases(cursor *LeaseCursor, limit int) (hints []LeaseHint) {
	for len(hints) < limit && cursor.minRevision <= d.leaseRevision {
		if cursor.pageIndex == 0 {
			cursor.nextMinRevision = d.leaseRevision + 1
		}
		if p := d.pages[cursor.pageIndex]; p.leaseRevision >= cursor.minRevision {
			for index, entry := range p.slots {
				hints = append(hints, LeaseHint{p.parseVersion(index).RangeID, entry.leaseholder, entry.leaseSequence})
			}
		}
		if cursor.pageIndex++; cursor.pageIndex == len(d.pages) {
			*cursor = LeaseCursor{minRevision: cursor.nextMinRevision}
		}
	}
	return hints
}
