// Package arena manages memory in segments of one size, for one writer and readers that take no lock.
//
// An address includes the generation of its segment, so it never repeats: a stale one is recognizable, and links
// between allocations never need to be cleared. A reader pins the arena; a freed segment is reused only after every
// reader that could have seen it has unpinned. The writer never waits for a reader.
package arena

import (
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"
)

const (
	// Alignment divides every address and size.
	Alignment = 8
	// AddressBits bounds an Address.
	AddressBits = 57
	// From minPopulatedBytes on, the next segment is made resident ahead of its use.
	minPopulatedBytes, populationStepBytes = 64 << 20, 4 << 20
)

// Address locates an allocation: the generation of its segment, and then its offset. Those below Alignment are never valid.
type Address uint64

// SegmentIndex numbers the segments from zero.
type SegmentIndex int

// Arena is safe for concurrent use by pinned readers and one writer.
type Arena struct {
	memory                  []uint64
	segmentBits, offsetBits uint8
	offsetMask              Address
	// starts holds each segment's current first address.
	starts []atomic.Uint64
	pins   pinCounters

	// The writer owns these. freed is in the order of freeing; no pinned reader can see its first reusableCount segments,
	// and its first countAtSwap were there when the pins last swapped phases.
	freed                      []SegmentIndex
	reusableCount, countAtSwap int
	// absent holds the segments that are not resident. The last is used next.
	absent          []SegmentIndex
	needsPopulation bool
}

// New returns an arena that takes no memory yet. segmentBytes is a power of two.
func New(segmentCount, segmentBytes int) (*Arena, error) {
	a := &Arena{
		segmentBits: uint8(bits.TrailingZeros(uint(segmentBytes))), offsetBits: uint8(bits.Len(uint(segmentCount*segmentBytes - 1))),
		starts: make([]atomic.Uint64, segmentCount),
	}
	a.offsetMask = 1<<a.offsetBits - 1
	for index := segmentCount - 1; index >= 0; index-- {
		a.starts[index].Store(1<<a.offsetBits | uint64(index)<<a.segmentBits)
		a.absent = append(a.absent, SegmentIndex(index))
	}
	var err error
	a.memory, err = AllocateWords(a, segmentCount*segmentBytes/Alignment)
	return a, err
}

// GetSegment returns the segment of address.
func (a *Arena) GetSegment(address Address) SegmentIndex {
	return SegmentIndex(address & a.offsetMask >> (a.segmentBits & 63))
}

// GetStart returns the first address of a segment.
func (a *Arena) GetStart(index SegmentIndex) Address { return Address(a.starts[index].Load()) }

// IsValid reports whether address has not been freed. If so, a pinned reader may use its memory until it unpins.
func (a *Arena) IsValid(address Address) bool {
	return address^a.GetStart(a.GetSegment(address)) <= a.offsetMask
}

// GetPointer returns the memory at address, which was valid at some time during the caller's pin.
func (a *Arena) GetPointer(address Address) unsafe.Pointer {
	return unsafe.Pointer(&a.memory[address&a.offsetMask/Alignment])
}

// GetResidentCount returns the number of segments that take memory.
func (a *Arena) GetResidentCount() int { return len(a.starts) - len(a.absent) }

// TakeSegment returns an uninitialized segment, or false if that would make more than residentLimit resident.
func (a *Arena) TakeSegment(residentLimit int) (SegmentIndex, bool) {
	if index, isTaken := a.takeFreed(); isTaken || a.GetResidentCount() >= residentLimit || len(a.absent) == 0 {
		return index, isTaken
	}
	index := a.absent[len(a.absent)-1]
	a.absent = a.absent[:len(a.absent)-1]
	residentCount := a.GetResidentCount()
	a.needsPopulation = residentCount < residentLimit && residentCount<<a.segmentBits >= minPopulatedBytes
	return index, true
}

func (a *Arena) takeFreed() (SegmentIndex, bool) {
	for swapCount := 0; a.reusableCount == 0; swapCount++ {
		if swapCount == 2 || len(a.freed) == 0 || !a.swapPhases() {
			return 0, false
		}
	}
	index := a.freed[0]
	a.freed, a.reusableCount, a.countAtSwap = a.freed[1:], a.reusableCount-1, a.countAtSwap-1
	return index, true
}

// FreeSegment makes the segment's addresses stale.
func (a *Arena) FreeSegment(index SegmentIndex) {
	// A segment that has used up its generations is abandoned, which takes years at any rate of writes.
	if start := a.starts[index].Add(1 << a.offsetBits); start>>AddressBits == 0 {
		a.freed = append(a.freed, index)
	}
	a.swapPhases()
}

// swapPhases reports whether the pins have swapped phases. After two swaps, no earlier pin is left.
func (a *Arena) swapPhases() bool {
	if !a.pins.swapPhases() {
		return false
	}
	a.reusableCount, a.countAtSwap = a.countAtSwap, len(a.freed)
	return true
}

// ReleaseSegments returns freed segments to the kernel, while more than residentLimit are resident.
func (a *Arena) ReleaseSegments(residentLimit int) {
	for a.GetResidentCount() > residentLimit {
		index, isTaken := a.takeFreed()
		if !isTaken {
			return
		}
		if len(a.memory)*Alignment >= minMappedBytes {
			releaseWords(a.getWords(index))
		}
		a.absent = append(a.absent, index)
	}
}

func (a *Arena) getWords(index SegmentIndex) []uint64 {
	wordCount := 1 << a.segmentBits / Alignment
	return a.memory[int(index)*wordCount:][:wordCount]
}

// TakePopulationTask returns nil, or a task for another thread that takes the page faults of the next segment.
// Those cost the writer more than its copies do.
func (a *Arena) TakePopulationTask() func() {
	if !a.needsPopulation || len(a.absent) == 0 {
		return nil
	}
	a.needsPopulation = false
	words := a.getWords(a.absent[len(a.absent)-1])
	return func() { a.PopulateWords(words) }
}

// PopulateWords makes memory that the arena owns resident, in steps, because each blocks the process's calls of mmap.
// words starts at a page. It is safe for concurrent use.
func (a *Arena) PopulateWords(words []uint64) {
	for step := range slices.Chunk(words, populationStepBytes/Alignment) {
		populateWords(step)
	}
	runtime.KeepAlive(a)
}

// minMappedBytes is the size from which memory is mapped. Below it, in tests and the simulation, memory comes
// from the Go heap, where the race detector sees it.
const minMappedBytes = 2 << 20
