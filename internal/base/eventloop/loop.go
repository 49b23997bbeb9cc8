package eventloop

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// maxTaskDuration bounds the ordinary tasks of one pass, so that timers and urgent tasks run on time under overload.
const maxTaskDuration = 10 * time.Millisecond

// Loop runs posted tasks in order, one at a time. Producers bound what they post.
//
// Its thread is whichever goroutine holds passMutex: usually the one in Run, but a caller of Dispatch if the loop is idle
// and the process has one processor. Waking a goroutine costs more than handling a message (journal/wake-ups.md).
type Loop struct {
	source     hlc.Source
	wake       chan struct{}
	timer      *time.Timer
	background sync.WaitGroup
	queueDelay atomic.Int64

	queueMutex         sync.Mutex
	tasks, urgentTasks []func()
	// isPassPending means that a pass is running or requested, and will see new tasks.
	isPassPending bool

	passMutex sync.Mutex
	// process is nil before and after Run.
	process ProcessFunc
	err     error
	// batch holds the tasks taken from the queue, of which doneCount have run.
	batch     []func()
	doneCount int
	// The tasks of batch were posted between batchStart and batchEnd.
	batchStart, batchEnd hlc.Instant
	deadline             hlc.Instant
}

// New returns a loop that queues tasks until Run is called.
func New(source hlc.Source) *Loop {
	return &Loop{source: source, wake: make(chan struct{}, 1), timer: time.NewTimer(0), isPassPending: true, batchEnd: source.ReadMonotonic()}
}

// Post implements Executor.
func (l *Loop) Post(task func()) {
	if l.enqueueTask(&l.tasks, task) {
		l.wakeRunner()
	}
}

// Dispatch implements Executor.
func (l *Loop) Dispatch(task func()) {
	if l.enqueueTask(&l.tasks, task) {
		l.runPassIfIdle()
	}
}

// PostPriorityTask implements Executor.
func (l *Loop) PostPriorityTask(task func()) {
	if l.enqueueTask(&l.urgentTasks, task) {
		l.runPassIfIdle()
	}
}

// Go implements Executor.
func (l *Loop) Go(task func()) { l.background.Go(task) }

// GetQueueDelay implements Executor.
func (l *Loop) GetQueueDelay() time.Duration { return time.Duration(l.queueDelay.Load()) }

// enqueueTask reports whether the caller must run or request a pass.
func (l *Loop) enqueueTask(queue *[]func(), task func()) bool {
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	*queue = append(*queue, task)
	wasPassPending := l.isPassPending
	l.isPassPending = true
	return !wasPassPending
}

// runPassIfIdle borrows no goroutine while another processor could serve clients. The caller's thread has usually just left
// the runtime's network poller, and no other enters it until a goroutine is woken (journal/write-path.md).
func (l *Loop) runPassIfIdle() {
	if runtime.GOMAXPROCS(0) > 1 || !l.passMutex.TryLock() {
		l.wakeRunner()
		return
	}
	defer l.passMutex.Unlock()
	l.runPassLocked()
}

func (l *Loop) wakeRunner() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Run alternates between posted tasks and process until ctx ends or process fails.
// It returns after the tasks started with Go have finished.
func (l *Loop) Run(ctx context.Context, process ProcessFunc) error {
	defer l.background.Wait()
	defer l.timer.Stop()
	defer context.AfterFunc(ctx, l.wakeRunner)()
	l.passMutex.Lock()
	defer l.passMutex.Unlock()
	for l.process = process; ctx.Err() == nil && l.err == nil; {
		l.runPassLocked()
		l.passMutex.Unlock()
		isTimerExpired := false
		select {
		case <-l.wake:
		case <-l.timer.C:
			isTimerExpired = true
		}
		l.passMutex.Lock()
		if isTimerExpired {
			l.deadline = 0
		}
	}
	l.process = nil
	return l.err
}

// runPassLocked runs the queued tasks and then process. It leaves any further pass to Run's goroutine.
func (l *Loop) runPassLocked() {
	if l.process == nil || l.err != nil {
		return
	}
	l.runTasksLocked()
	var next hlc.Instant
	if next, l.err = l.process(); next != l.deadline {
		l.deadline = next
		l.timer.Reset(next.Sub(l.source.ReadMonotonic()))
	}
	l.queueMutex.Lock()
	needsPass := len(l.tasks) > 0 || len(l.urgentTasks) > 0 || l.doneCount < len(l.batch) || l.err != nil
	l.isPassPending = needsPass
	l.queueMutex.Unlock()
	if needsPass {
		l.wakeRunner()
	}
}

func (l *Loop) runTasksLocked() {
	l.queueMutex.Lock()
	urgentTasks, isNewBatch := l.urgentTasks, l.doneCount == len(l.batch)
	l.urgentTasks, l.isPassPending = nil, true
	if isNewBatch {
		l.batch, l.tasks, l.doneCount = l.tasks, l.batch[:0], 0
	}
	l.queueMutex.Unlock()
	for _, task := range urgentTasks {
		task()
	}
	now := l.source.ReadMonotonic()
	if isNewBatch {
		l.batchStart, l.batchEnd = l.batchEnd, now
	}
	for limit := now.Add(maxTaskDuration); now < limit && l.doneCount < len(l.batch); now = l.source.ReadMonotonic() {
		task := l.batch[l.doneCount]
		l.batch[l.doneCount] = nil
		l.doneCount++
		task()
	}
	var delay time.Duration
	if !isNewBatch || l.doneCount < len(l.batch) {
		// This assumes that the tasks were posted at an even rate, which saves each Post a reading of the clock.
		doneFraction := float64(l.doneCount) / float64(len(l.batch))
		delay = now.Sub(l.batchStart) - time.Duration(doneFraction*float64(l.batchEnd.Sub(l.batchStart)))
	}
	l.queueDelay.Store(int64(delay))
}
