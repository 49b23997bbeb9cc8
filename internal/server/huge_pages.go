package server

import "unsafe"

const (
	hugePageBytes = 2 << 20
	// heapArenaBytes is the unit in which the runtime reserves its heap, at ascending addresses.
	heapArenaBytes = 64 << 20
	// minHugeHeapBytes is the size below which the heap's page tables stay in the processor's caches.
	minHugeHeapBytes = 128 << 20
	// hugePagesPerSample bounds the work of one sample. Joining a page copies it, in about half a millisecond.
	hugePagesPerSample = 128
)

// heapAnchor is allocated at the start of the process, and so in the heap's first arena.
var heapAnchor = make([]byte, 1<<16)

// pageJoiner moves the dense parts of a busy node's heap to huge pages, which the runtime does not ask for.
// A write touches a dozen scattered objects, and on a virtual machine each TLB miss costs several cache misses.
// journal/huge-pages.md has the measurements.
type pageJoiner struct {
	// offset is where in the heap the next sample starts.
	offset uintptr
}

// joinNextPages is called about once a second while the node is busy.
func (j *pageJoiner) joinNextPages() {
	heapBytes := uintptr(readMetrics("/memory/classes/total:bytes"))
	if heapBytes < minHugeHeapBytes {
		return
	}
	start := uintptr(unsafe.Pointer(&heapAnchor[0])) &^ (heapArenaBytes - 1)
	for range hugePagesPerSample {
		joinDensePage(start + j.offset)
		if j.offset += hugePageBytes; j.offset > heapBytes+heapArenaBytes {
			j.offset = 0
		}
	}
}
