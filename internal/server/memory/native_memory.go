package memory

import (
	"fmt"
	"os"
)

// measureNativeBytes returns the resident memory that the Go runtime does not count: the read cache, malloc's arenas and the binary.
// It is a lower bound, and zero outside Linux.
func measureNativeBytes() int64 {
	var totalPages, residentPages int64
	text, _ := os.ReadFile("/proc/self/statm") // Sscan then fails.
	if _, err := fmt.Sscan(string(text), &totalPages, &residentPages); err != nil {
		return 0
	}
	return max(residentPages*int64(os.Getpagesize())-readMetrics("/memory/classes/total:bytes", "/memory/classes/heap/released:bytes"), 0)
}

// getGarbageLimit returns the runtime's soft limit for a heap that may take heapBytes, in a process that may take residentBytes.
// The plan only estimates the native memory, so earlier collections make up for its excess, with up to a quarter of the heap.
func getGarbageLimit(heapBytes, residentBytes, nativeBytes int64) int64 {
	if residentBytes == 0 {
		return heapBytes
	}
	return min(heapBytes, max(residentBytes-nativeBytes, heapBytes/4*3))
}
