package budget

import "runtime"

// Gate admits processor-bound work on half of the processors, so that a node's own
// goroutines never wait behind hundreds of runnable requests. It is safe for concurrent use.
type Gate struct {
	tokens chan struct{}
}

// NewGate returns an open, empty gate.
func NewGate() Gate { return Gate{tokens: make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2)} }

// Enter waits for the caller's turn. The caller must not block before Leave, other than on the disk.
func (g Gate) Enter() {
	select {
	case g.tokens <- struct{}{}:
	default:
		g.tokens <- struct{}{}
		// Each Leave puts the next waiter on the processor's local run queue. Unless that queue empties, the scheduler
		// takes a goroutine that the network has woken only once in 61 time slices (journal/fault-tests.md).
		runtime.Gosched()
	}
}

// Leave follows each Enter.
func (g Gate) Leave() { <-g.tokens }
