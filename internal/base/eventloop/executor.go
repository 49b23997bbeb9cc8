// Package eventloop runs single-threaded state machines.
package eventloop

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// Executor is how a state machine leaves and re-enters its thread.
// Loop implements it with goroutines, and the simulation with scheduled events.
type Executor interface {
	// Post queues task to run on the state machine's thread. It is safe for concurrent use and never blocks.
	Post(task func())
	// Dispatch is Post for a caller that holds no lock and has nothing else to do. If the state machine
	// is idle, its thread may borrow the caller's goroutine.
	Dispatch(task func())
	// PostPriorityTask is Dispatch for a short task that may overtake the others, such as a heartbeat.
	PostPriorityTask(task func())
	// Go runs task, which may block, on another thread.
	Go(task func())
	// GetQueueDelay estimates how long the oldest task that has not run has waited. It is zero while the thread keeps up.
	// It is safe for concurrent use.
	GetQueueDelay() time.Duration
}

// ProcessFunc runs a state machine's timers and flushes its output. It is called after each batch
// of posted tasks, and no later than the instant that it returned last. An error stops the loop.
type ProcessFunc func() (next hlc.Instant, err error)
