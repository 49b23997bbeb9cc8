//go:build !amd64 && !arm64

package prefetch

func loadRange(_, _ uintptr) {}

func loadRanges(*uintptr, int) {}
