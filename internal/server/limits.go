package server

import (
	"fmt"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/net/admission"
)

const (
	// memoryBytesPerConnection of --memory permit one client connection, whose buffers and goroutines take about a quarter of that.
	memoryBytesPerConnection = 256 << 10
	maxSpareConnectionCount  = 256
)

// descriptorPlan divides the process's file descriptors. A half is for the connections of clients, and a quarter for
// the storage engine's tables. The rest is for peers and logs.
type descriptorPlan struct {
	descriptorCount, engineFileCount int
	connections                      admission.Config
}

// readDescriptorLimit returns RLIMIT_NOFILE, which the Go runtime has raised to its hard limit.
func readDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit on open files: %w", err)
	}
	return int(min(limit.Cur, 1<<30)), nil
}

func planDescriptors(descriptorCount int, memoryBytes int64) descriptorPlan {
	spareCount := min(descriptorCount/8, maxSpareConnectionCount)
	return descriptorPlan{
		descriptorCount: descriptorCount,
		engineFileCount: descriptorCount / 4,
		connections: admission.Config{
			SlotCount:   min(descriptorCount/2-spareCount, int(memoryBytes/memoryBytesPerConnection)),
			SpareCount:  spareCount,
			BufferBytes: int(memoryBytes / 64),
		},
	}
}

// registerPool makes a pool follow the heap's headroom, and exports its use.
func (p *process) registerPool(registry prometheus.Registerer, protocol string, pool *budget.Pool) {
	p.limiter.addRequestPool(pool)
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "tidemark_request_bytes",
		Help:        "Requests and replies in progress: gateway for gRPC and HTTP, data for Go clients and gateways.",
		ConstLabels: prometheus.Labels{"protocol": protocol},
	}, func() float64 { return float64(pool.GetUsedBytes()) }))
}
