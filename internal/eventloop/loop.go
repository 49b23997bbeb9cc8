package eventloop

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
)

// Loop runs posted tasks in order on one goroutine. Producers bound what they post.
type Loop struct {
	source     hlc.Source
	wake       chan struct{}
	background sync.WaitGroup

	mutex sync.Mutex
	tasks []func()
}

// New returns a loop that queues tasks until Run is called.
func New(source hlc.Source) *Loop {
	return &Loop{source: source, wake: make(chan struct{}, 1)}
}

// Post implements Executor.
func (l *Loop) Post(task func()) {
	l.mutex.Lock()
	l.tasks = append(l.tasks, task)
	isFirst := len(l.tasks) == 1
	l.mutex.Unlock()
	if isFirst {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

// Go implements Executor.
func (l *Loop) Go(task func()) { l.background.Go(task) }

// Run alternates between posted tasks and process until ctx ends or process fails.
// It returns after the tasks started with Go have finished.
func (l *Loop) Run(ctx context.Context, process ProcessFunc) error {
	defer l.background.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer context.AfterFunc(ctx, func() { l.Post(func() {}) })()
	var batch []func()
	var deadline hlc.Instant
	for ctx.Err() == nil {
		select {
		case <-l.wake:
		case <-timer.C:
			deadline = 0
		}
		l.mutex.Lock()
		batch, l.tasks = l.tasks, batch[:0]
		l.mutex.Unlock()
		for _, task := range batch {
			task()
		}
		clear(batch)
		next, err := process()
		if err != nil {
			return err
		}
		if next != deadline {
			deadline = next
			timer.Reset(next.Sub(l.source.ReadMonotonic()))
		}
	}
	return nil
}
