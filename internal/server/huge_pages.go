package server

import (
	"time"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/processors"
)

const (
	hugePageBytes = 2 << 20
	// heapArenaBytes is the unit in which the runtime reserves its heap, at ascending addresses.
	heapArenaBytes = 64 << 20
	// minHugeHeapBytes is the size below which the heap's page tables stay in the processor's caches.
	minHugeHeapBytes = 128 << 20
	// Joining a page copies it, in about half a millisecond. One turn of joinTurnDuration follows each joinCPUInterval
	// of the node's CPU time, so that joining costs no more than the least that it gains.
	joinTurnDuration = 20 * time.Millisecond
	joinCPUInterval  = 50 * joinTurnDuration
	// Below minJoinCores a node sleeps between requests, and huge pages gain nothing.
	minJoinCores = 0.4
)

// heapAnchor is allocated at the start of the process, and so in the heap's first arena.
var heapAnchor = make([]byte, 1<<16)

// pageJoiner moves the dense parts of a busy node's heap to huge pages, which the runtime does not ask for.
// A write touches a dozen scattered objects, and on a virtual machine each TLB miss costs several cache misses.
// journal/huge-pages.md has the measurements.
type pageJoiner struct {
	// offset is where in the heap the next turn starts.
	offset uintptr
	// intervalStart is when the current joinCPUInterval began.
	intervalStart loadSample
}

// joinNextPages is called about once a second while the node is busy.
func (j *pageJoiner) joinNextPages() {
	heapBytes := uintptr(readMetrics("/memory/classes/total:bytes"))
	if heapBytes < minHugeHeapBytes || !j.takeTurn(readLoadSample()) {
		return
	}
	start, endOffset := uintptr(unsafe.Pointer(&heapAnchor[0]))&^(heapArenaBytes-1), heapBytes+heapArenaBytes
	_ = processors.RunLongTask(func() error {
		for startTime := time.Now(); j.offset <= endOffset && time.Since(startTime) < joinTurnDuration; j.offset += hugePageBytes {
			joinDensePage(start + j.offset)
		}
		return nil
	})
	if j.offset > endOffset {
		j.offset = 0
	}
}

func (j *pageJoiner) takeTurn(now loadSample) bool {
	cpuTime, elapsed := now.cpuTime-j.intervalStart.cpuTime, now.time.Sub(j.intervalStart.time)
	if cpuTime < joinCPUInterval {
		return false
	}
	j.intervalStart = now
	return cpuTime.Seconds() >= minJoinCores*elapsed.Seconds()
}
