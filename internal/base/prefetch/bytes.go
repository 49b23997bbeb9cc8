package prefetch

import "unsafe"

// LoadBytes prefetches sizeBytes at start, which need not all belong to one object.
func LoadBytes(start unsafe.Pointer, sizeBytes int) { loadRange(uintptr(start), uintptr(sizeBytes)) }
