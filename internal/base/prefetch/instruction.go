//go:build amd64 || arm64

package prefetch

// loadRange prefetches every cache line of the sizeBytes at address.
func loadRange(address, sizeBytes uintptr)

// loadRanges prefetches count pairs of an address and a size. count is positive.
//
//go:noescape
func loadRanges(ranges *uintptr, count int)
