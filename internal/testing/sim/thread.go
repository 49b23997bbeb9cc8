package sim

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterQueueDelay counts the times that a thread has drawn its queue delay.
const CounterQueueDelay Counter = "queue delay drawn"

// thread is one event loop of a process. It implements eventloop.Executor.
type thread struct {
	owner   *process
	process eventloop.ProcessFunc
	// tasks wait for the next step. spareTasks is the buffer of the previous one.
	tasks, spareTasks []func()
	// deadline is the instant for which a timer is set, or zero.
	deadline hlc.Instant
	// hasFailedSync is true once a sync of the thread's log has reported an error.
	hasFailedSync bool
	// queueDelay is only reported: a pass takes no simulated time, and runs all tasks.
	queueDelay time.Duration
}

// Post implements eventloop.Executor.
func (t *thread) Post(task func()) {
	if t.tasks = append(t.tasks, task); len(t.tasks) == 1 {
		s := t.owner.machine.simulation
		t.owner.scheduleTask(s.random.drawDuration(time.Microsecond, s.parameters.threadLatency), t.runIteration)
	}
}

// Dispatch implements eventloop.Executor.
func (t *thread) Dispatch(task func()) { t.Post(task) }

// PostPriorityTask implements eventloop.Executor.
func (t *thread) PostPriorityTask(task func()) { t.Post(task) }

// GetQueueDelay implements eventloop.Executor.
func (t *thread) GetQueueDelay() time.Duration { return t.queueDelay }

// drawQueueDelay changes the reported delay in one of 20 passes. The longest exceeds the store's timer wheel.
func (t *thread) drawQueueDelay() {
	switch s := t.owner.machine.simulation; {
	case !s.hasQueueDelays || !s.isInjectingFaults:
		t.queueDelay = 0
	case s.random.drawChance(5):
		t.queueDelay = s.random.drawSkewedDuration(drawElement(s.random, 0, time.Second, 20*time.Second), 6)
		s.counts[CounterQueueDelay]++
	}
}

// Go implements eventloop.Executor. The task runs atomically, possibly much later.
func (t *thread) Go(task func()) {
	s := t.owner.machine.simulation
	delay := time.Millisecond
	if s.isInjectingFaults {
		delay = s.random.drawSkewedDuration(s.parameters.backgroundLatency, 10)
	}
	t.owner.scheduleTask(max(delay, s.minBackgroundDelay), task)
}

// runIteration is one iteration of the event loop.
func (t *thread) runIteration() {
	s := t.owner.machine.simulation
	batch, changeCount, reading := t.tasks, s.model.CountRangeChanges(), t.owner.readClock()
	t.tasks = t.spareTasks[:0]
	t.drawQueueDelay()
	for _, task := range batch {
		task()
	}
	t.spareTasks = batch
	next, err := t.process()
	t.owner.observeClock(reading)
	if t == &t.owner.storeThread {
		t.owner.checkViews()
		t.owner.traceReplicas()
		s.advanceWatches()
	}
	if err != nil {
		t.owner.machine.handleExit(err, t.hasFailedSync)
		return
	}
	if t.hasFailedSync {
		oracle.Fail("node %d keeps running after a failed sync", t.owner.nodeID)
	}
	if s.model.CountRangeChanges() > changeCount {
		s.injectFaultAfterChange(t.owner)
	}
	if t.queueDelay > 0 {
		// A postponed timer leaves next in the past, and a real thread would be busy with its queue.
		next = max(next, t.owner.machine.clock.ReadMonotonic().Add(10*time.Millisecond))
	}
	if t.deadline == 0 || next < t.deadline {
		t.setTimer(next)
	}
}

func (t *thread) setTimer(deadline hlc.Instant) {
	t.deadline = deadline
	t.owner.scheduleTask(t.owner.machine.clock.getDelay(deadline), func() {
		if t.deadline == deadline {
			t.deadline = 0
			t.runIteration()
		}
	})
}
