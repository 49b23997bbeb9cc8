package memory

import (
	"fmt"
	"syscall"

	"github.com/tidemark-db/tidemark/internal/net/admission"
)

const (
	// memoryBytesPerConnection of --memory permit one client connection, whose buffers and goroutines take about a quarter of that.
	memoryBytesPerConnection = 256 << 10
	maxSpareConnectionCount  = 256
)

// DescriptorPlan divides the process's file descriptors. A half is for the connections of clients, and a quarter for
// the storage engine's tables. The rest is for peers and logs.
type DescriptorPlan struct {
	DescriptorCount, EngineFileCount int
	Connections                      admission.Config
}

// ReadDescriptorLimit returns RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func ReadDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

// NewDescriptorPlan divides descriptorCount for a node with a budget of memoryBytes.
func NewDescriptorPlan(descriptorCount int, memoryBytes int64) DescriptorPlan {
	spareCount := min(descriptorCount/8, maxSpareConnectionCount)
	return DescriptorPlan{
		DescriptorCount: descriptorCount,
		EngineFileCount: descriptorCount / 4,
		Connections: admission.Config{
			SlotCount:   min(descriptorCount/2-spareCount, int(memoryBytes/memoryBytesPerConnection)),
			SpareCount:  spareCount,
			BufferBytes: int(memoryBytes / 64),
		},
	}
}
