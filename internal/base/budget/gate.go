package budget

import (
	"runtime"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/processors"
)

// Gate admits processor-bound work on half of the processors, so that a node's own goroutines never wait behind
// hundreds of runnable requests. It follows changes of GOMAXPROCS. It is safe for concurrent use.
type Gate struct {
	mutex       sync.Mutex
	activeCount int
	// waiters is in order of arrival. Closing one admits it.
	waiters []chan struct{}
}

// NewGate returns an open, empty gate.
func NewGate() *Gate { return &Gate{} }

// Enter waits for the caller's turn. The caller must not block before Leave, other than on the disk.
func (g *Gate) Enter() {
	g.mutex.Lock()
	if g.activeCount == 0 || len(g.waiters) == 0 && g.activeCount < processors.GetHalfCount() {
		g.activeCount++
		g.mutex.Unlock()
		processors.WakePoller()
		return
	}
	admitted := make(chan struct{})
	g.waiters = append(g.waiters, admitted)
	g.mutex.Unlock()
	<-admitted
	// Each Leave puts the next waiter on the processor's local run queue. Unless that queue empties, the scheduler
	// takes a goroutine that the network has woken only once in 61 time slices (journal/fault-tests.md).
	runtime.Gosched()
}

// Leave follows each Enter.
func (g *Gate) Leave() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.activeCount--; len(g.waiters) > 0 && g.activeCount < processors.GetHalfCount(); g.activeCount++ {
		close(g.waiters[0])
		g.waiters = g.waiters[1:]
	}
}
