package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

const (
	// maxLoadWorkers is the number of ranges whose applyInputs are read from storage at a time.
	maxLoadWorkers = 64
	// maxLoadDelay is how long a load waits behind others before it gets a worker of its own.
	maxLoadDelay = 2 * time.Millisecond
)

// inputLoader reads applyInputs on other threads, and holds back their Readies meanwhile. Most loads find their data in memory
// and cost less than a wake-up, so one worker takes all those of a pass. More start only when that one is slow.
type inputLoader struct {
	// pendingCount is the number of Readies that have a load and have not been released to stage 3.
	pendingCount int
	// waiting holds those that are durable. hasWaiting tells the workers that it is not empty.
	waiting    []pendingReady
	hasWaiting atomic.Bool

	// mutex guards the fields below.
	mutex       sync.Mutex
	queue       []*applyInputs
	workerCount int
}

func (l *inputLoader) addLoad(inputs *applyInputs, now hlc.Instant) {
	l.pendingCount++
	inputs.queuedAt = now
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue, inputs)
}

// startWorkers ends each pass, and returns when the next must run.
func (l *inputLoader) startWorkers(executor eventloop.Executor, now hlc.Instant) hlc.Instant {
	if l.pendingCount == 0 {
		return hlc.Never
	}
	l.mutex.Lock()
	count := min(len(l.queue), max(1-l.workerCount, 0))
	if len(l.queue) > 0 && now.Sub(l.queue[0].queuedAt) >= maxLoadDelay {
		count = min(len(l.queue), maxLoadWorkers-l.workerCount)
	}
	l.workerCount += count
	l.mutex.Unlock()
	for range count {
		executor.Go(func() { l.runWorker(executor) })
	}
	return now.Add(maxLoadDelay)
}

func (l *inputLoader) runWorker(executor eventloop.Executor) {
	for inputs := l.takeLoad(); inputs != nil; inputs = l.takeLoad() {
		inputs.err = inputs.loadFromStorage()
		inputs.isLoaded.Store(true)
	}
	if l.hasWaiting.Load() {
		executor.Post(func() {})
	}
}

// takeLoad ends the worker if it returns nil.
func (l *inputLoader) takeLoad() (inputs *applyInputs) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 {
		l.workerCount--
		return nil
	}
	inputs, l.queue[0], l.queue = l.queue[0], nil, l.queue[1:]
	return inputs
}

// releaseLoaded returns the Readies that can enter stage 3, from those that wait and those that have become durable.
func (l *inputLoader) releaseLoaded(durable []pendingReady, recordFatalError func(error)) []pendingReady {
	if l.pendingCount == 0 {
		return durable
	}
	durable = append(durable, l.waiting...)
	clear(l.waiting)
	l.waiting = l.waiting[:0]
	durable = slices.DeleteFunc(durable, func(ready pendingReady) bool {
		switch inputs := ready.inputs; {
		case inputs == nil || !inputs.needsLoad:
		case inputs.isLoaded.Load():
			inputs.needsLoad = false
			l.pendingCount--
			recordFatalError(inputs.err)
		default:
			l.waiting = append(l.waiting, ready)
			return true
		}
		return false
	})
	l.hasWaiting.Store(len(l.waiting) > 0)
	return durable
}
