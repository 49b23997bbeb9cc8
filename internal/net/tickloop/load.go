package tickloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/processors"
)

// processLoad is what a policy knows of the process and of its other connections.
type processLoad struct {
	// cores is the CPU time per second, and saturation is that per processor.
	cores, saturation float64
	// sparseRate is in batches per second, of the connections that could be sparse members.
	sparseRate     float64
	hasDenseMember bool
}

// loadMeter has no goroutine, so it measures only while policies ask. It is safe for concurrent use.
type loadMeter struct {
	denseMemberCount atomic.Int64

	mutex sync.Mutex
	// load is that of the last complete period. The other fields describe the current one.
	load                    processLoad
	startedAt, startCPUTime time.Duration
	sparseBatchCount        int
}

// updateLoad counts the batches of a sparse connection's window.
func (m *loadMeter) updateLoad(now time.Duration, sparseBatchCount int) processLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sparseBatchCount += sparseBatchCount; now-m.startedAt >= checkWindow {
		cpuTime, seconds := cputime.ReadTotal(), (now - m.startedAt).Seconds()
		cores := (cpuTime - m.startCPUTime).Seconds() / seconds
		m.load = processLoad{cores: cores, saturation: cores / float64(processors.GetFullCount()), sparseRate: float64(m.sparseBatchCount) / seconds}
		m.startedAt, m.startCPUTime, m.sparseBatchCount = now, cpuTime, 0
	}
	m.load.hasDenseMember = m.denseMemberCount.Load() > 0
	return m.load
}
