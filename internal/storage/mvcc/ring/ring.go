// Package ring is a circular memory allocator with one writer and readers that take no lock.
//
// The writer allocates at the head and frees at the tail. Addresses grow forever, so an address below the
// tail is recognizably stale, and links between allocations never need to be cleared. A reader pins the ring;
// freed memory is reused only after every reader that could have seen it has unpinned. The writer never waits
// for a reader: if one stays pinned for too long, allocations fail.
package ring

import (
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Alignment divides every address and size.
const Alignment = 8

const (
	stripeCount = 64
	// paddingBytes keeps fields that different cores write out of one pair of cache lines.
	paddingBytes = 128
	// From minPopulatedBytes on, one or two steps of memory are made resident ahead of the head.
	minPopulatedBytes, populationStepBytes = 64 << 20, 4 << 20
)

// Address locates an allocation. Zero is below every tail.
type Address uint64

// Ring is safe for concurrent use by pinned readers and one writer.
type Ring struct {
	// memory has room for one allocation past capacityBytes, so that none wraps around.
	memory        []uint64
	capacityBytes uint64
	reciprocal    uint64 // 2^64 / capacityBytes, rounded down
	tail          atomic.Uint64
	// phase selects the counters that new readers use. The others drain, and then the phases swap.
	phase atomic.Uint32
	_     [paddingBytes]byte

	// The writer owns these. reusableEnd <= tailAtSwap <= tail <= head <= reusableEnd + capacityBytes.
	head        Address
	tailAtSwap  Address // the tail when the phases last swapped
	reusableEnd Address // no pinned reader has a lower tail
	// populatedBytes is the end, in memory, of the last population task.
	populatedBytes uint64
	_              [paddingBytes]byte

	stripes [stripeCount]struct {
		readerCounts [2]atomic.Int32
		_            [paddingBytes - 8]byte
	}
}

// New returns a ring that takes about capacityBytes + maxAllocationBytes of memory.
func New(capacityBytes, maxAllocationBytes int) (*Ring, error) {
	r := &Ring{capacityBytes: uint64(capacityBytes / Alignment * Alignment)}
	r.reciprocal = math.MaxUint64 / r.capacityBytes
	start := Address(r.capacityBytes)
	r.head, r.tailAtSwap, r.reusableEnd = start, start, start
	r.tail.Store(uint64(start))
	var err error
	r.memory, err = AllocateWords(r, (capacityBytes+maxAllocationBytes)/Alignment+1)
	return r, err
}

// GetPointer returns the memory at address, which must be at or above the caller's tail.
func (r *Ring) GetPointer(address Address) unsafe.Pointer {
	// This is address % capacityBytes without a division. The quotient is at most one too low.
	quotient, _ := bits.Mul64(uint64(address), r.reciprocal)
	offset := uint64(address) - quotient*r.capacityBytes
	if offset >= r.capacityBytes {
		offset -= r.capacityBytes
	}
	return unsafe.Pointer(&r.memory[offset/Alignment])
}

// GetHead returns the address of the next allocation. Only the writer calls it.
func (r *Ring) GetHead() Address { return r.head }

// GetTail returns the lowest address that is not freed.
func (r *Ring) GetTail() Address { return Address(r.tail.Load()) }

// Allocate returns the address of sizeBytes of uninitialized memory, or false if there is no room.
func (r *Ring) Allocate(sizeBytes int) (Address, bool) {
	address, end := r.head, r.head+Address(sizeBytes)
	for swapCount := 0; uint64(end-r.reusableEnd) > r.capacityBytes; swapCount++ {
		if swapCount == 2 || !r.swapPhases() {
			return 0, false
		}
	}
	r.head = end
	return address, true
}

// TakePopulationTask returns nil, or a task for another thread that takes the page faults of the next allocations.
// During the first pass through the memory, those cost the writer more than its copies do. Only the writer calls it.
func (r *Ring) TakePopulationTask() func() {
	usedBytes := uint64(r.head) - r.capacityBytes
	start := max(r.populatedBytes, usedBytes&^(populationStepBytes-1))
	if usedBytes < minPopulatedBytes || start >= min(usedBytes+populationStepBytes, r.capacityBytes) {
		return nil
	}
	end := min(start+populationStepBytes, r.capacityBytes)
	r.populatedBytes = end
	return func() { r.PopulateWords(r.memory[start/Alignment : end/Alignment]) }
}

// PopulateWords makes memory that the ring owns resident, in steps, because each blocks the process's calls of mmap.
// words starts at a page. It is safe for concurrent use.
func (r *Ring) PopulateWords(words []uint64) {
	for step := range slices.Chunk(words, populationStepBytes/Alignment) {
		populateWords(step)
	}
	runtime.KeepAlive(r)
}

// FreeBefore frees the memory below tail. Readers that pin later do not see it.
func (r *Ring) FreeBefore(tail Address) {
	r.tail.Store(uint64(tail))
	r.swapPhases()
}

// swapPhases swaps the phases if the inactive one has no reader. Two swaps in a row have seen every counter
// at zero, so each reader that loaded a tail below the one at the first swap has unpinned.
func (r *Ring) swapPhases() bool {
	inactive := r.phase.Load() ^ 1
	for index := range r.stripes {
		if r.stripes[index].readerCounts[inactive].Load() != 0 {
			return false
		}
	}
	r.reusableEnd, r.tailAtSwap = r.tailAtSwap, r.GetTail()
	r.phase.Store(inactive)
	return true
}

// Pin keeps the memory at and above Tail readable until Release.
type Pin struct {
	Tail        Address
	readerCount *atomic.Int32
}

var (
	// stripeIndexes gives each processor its own stripe, most of the time.
	stripeIndexes   = sync.Pool{New: func() any { return new(lastStripeIndex.Add(1) % stripeCount) }}
	lastStripeIndex atomic.Uint32
)

// Pin starts a read.
func (r *Ring) Pin() Pin {
	stripeIndex := stripeIndexes.Get().(*uint32)
	readerCount := &r.stripes[*stripeIndex].readerCounts[r.phase.Load()]
	stripeIndexes.Put(stripeIndex)
	readerCount.Add(1)
	return Pin{Tail: r.GetTail(), readerCount: readerCount}
}

// Release ends the read.
func (p Pin) Release() { p.readerCount.Add(-1) }
