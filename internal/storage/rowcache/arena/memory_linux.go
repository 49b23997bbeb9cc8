package arena

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AllocateWords returns zeroed memory that stays valid while owner is reachable. The Go collector neither
// scans it nor counts it towards its heap goal, and it becomes resident only when it is touched.
func AllocateWords[Owner any](owner *Owner, wordCount int) ([]uint64, error) {
	sizeBytes := wordCount * Alignment
	if sizeBytes < minMappedBytes {
		return make([]uint64, wordCount), nil
	}
	memory, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of memory: %w", sizeBytes, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // saves TLB misses where the kernel supports it
	runtime.AddCleanup(owner, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return unsafe.Slice((*uint64)(unsafe.Pointer(&memory[0])), wordCount), nil
}

// populateWords makes mapped words, which start at a page, resident. It leaves their content alone.
func populateWords(words []uint64) {
	// Before Linux 5.14 this fails, and the first write to each page faults instead.
	_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), len(words)*Alignment), unix.MADV_POPULATE_WRITE)
}

// releaseWords returns the pages of mapped words, which start at a page, to the kernel.
func releaseWords(words []uint64) {
	_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), len(words)*Alignment), unix.MADV_DONTNEED) // A failure only keeps them resident.
}
