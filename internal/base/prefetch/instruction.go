//go:build amd64 || arm64

package prefetch

// loadRange prefetches every cache line of the sizeBytes at address.
func loadRange(address, sizeBytes uintptr)
