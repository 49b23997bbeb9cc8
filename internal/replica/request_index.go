package replica

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/tidemark-db/tidemark/internal/meta"
)

const (
	// offsetBits is enough to tell a slot's record from all that are added before the next rebuild.
	offsetBits   = 40
	offsetMask   = 1<<offsetBits - 1
	minSlotCount = 8
)

// requestSeed affects only where a slot lies, never a result.
var requestSeed = maphash.MakeSeed()

// requestSlot is zero if unused. Otherwise it holds a hash of a request ID above the low offsetBits of its record's offset.
type requestSlot uint64

// hashRequestID returns the slot of id at offset zero.
func hashRequestID(id meta.RequestID) requestSlot {
	return requestSlot(maphash.Comparable(requestSeed, id)&^offsetMask | 1<<63)
}

// getPosition returns the index of the slot's record among the bytes from offset firstOffset on.
// For a record below firstOffset, it is beyond all of them.
func (s requestSlot) getPosition(firstOffset int) int {
	return int((uint64(s) - uint64(firstOffset)) & offsetMask)
}

// requestIndex is a hash table with linear probing. Unlike a Go map, it costs one cache miss that can be
// prefetched, and nothing when a record expires: its slot stays until the table fills and is rebuilt.
type requestIndex struct {
	// slots has a power of two as its length, or is nil.
	slots     []requestSlot
	usedCount int
}

func (x *requestIndex) getFirstIndex(hash requestSlot) int {
	return int(hash>>offsetBits) & (len(x.slots) - 1)
}

// probeSlots yields the slots that have hash, and last the unused one in which it belongs. slots must not be nil.
func (x *requestIndex) probeSlots(hash requestSlot) iter.Seq[*requestSlot] {
	return func(yield func(*requestSlot) bool) {
		for i := x.getFirstIndex(hash); ; i = (i + 1) & (len(x.slots) - 1) {
			slot := &x.slots[i]
			if *slot == 0 {
				yield(slot)
				return
			}
			if (*slot^hash)>>offsetBits == 0 && !yield(slot) {
				return
			}
		}
	}
}

// reserveSlot makes room for another slot. A rebuild keeps the records in the sizeBytes from firstOffset on.
func (x *requestIndex) reserveSlot(firstOffset, sizeBytes int) {
	if x.usedCount < len(x.slots)*3/4 {
		return
	}
	live := x.slots[:0]
	for _, slot := range x.slots {
		if slot != 0 && slot.getPosition(firstOffset) < sizeBytes {
			live = append(live, slot)
		}
	}
	*x = requestIndex{slots: make([]requestSlot, max(1<<bits.Len(uint(2*len(live))), minSlotCount)), usedCount: len(live)}
	for _, kept := range live {
		for slot := range x.probeSlots(kept) {
			if *slot == 0 {
				*slot = kept
			}
		}
	}
}
