package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// A wake-up, a sync and a message each cost far more CPU than the requests that they carry. So a busy store works in
// periods, where that is hard to notice or pays most (journal/wake-ups.md). A request to a quiet store never waits.
const (
	maxPacingPeriod = 4 * time.Millisecond
	// A period below minPacingPeriod is zero, because the runtime's timers would round it up to a millisecond.
	minPacingPeriod = 500 * time.Microsecond
	// roundTripsPerPeriod keeps the period small beside the round trip that a write takes anyway.
	roundTripsPerPeriod = 16
	// writeRateAtMaxPeriod is the rate of applied writes, per second, from which the period is the longest.
	writeRateAtMaxPeriod = 20_000
	// A period that only the rate justifies lasts at most for maxWritesPerPeriod. A larger batch saves little more,
	// and callers that wait for their replies would be limited by the period, however many cores the nodes have.
	maxWritesPerPeriod = 512
	// maxPacedTasks bounds the pass at the end of a period. Further tasks take their turn in the executor's queue.
	maxPacedTasks = 1024
)

// pacer allows one sync per period, and holds the tasks that arrive during a period until its end.
// A period starts with the first sync or task after the previous one has ended.
type pacer struct {
	*environment

	period time.Duration
	// deferral is the value for peers.Outboxes.Deferral.
	deferral  time.Duration
	endsAt    hlc.Instant
	hasSynced bool
	// writeCount is the number of writes applied in this closing interval.
	writeCount int
	// spareTasks is the buffer of takeTasks.
	spareTasks []func()
	// isPeerDistant means that the round trip to the nearest peer justifies at least half of the period. Any goroutine may load it.
	isPeerDistant atomic.Bool

	// mutex guards the fields below, which any goroutine may use.
	mutex sync.Mutex
	tasks []func()
	// isPassPending means that the store's thread will call takeTasks without being woken.
	isPassPending bool
}

// updatePeriod runs once per closing interval. roundTrip is that of the nearest peer, or zero if it is unknown.
func (pc *pacer) updatePeriod(roundTrip, interval time.Duration) {
	writeRate := float64(pc.writeCount) / interval.Seconds()
	periodForRate := time.Duration(float64(maxPacingPeriod) * writeRate / writeRateAtMaxPeriod)
	periodForRate = min(periodForRate, interval*maxWritesPerPeriod/time.Duration(pc.writeCount+1))
	pc.period, pc.writeCount = min(max(roundTrip/roundTripsPerPeriod, periodForRate), maxPacingPeriod), 0
	if pc.period < minPacingPeriod {
		pc.period = 0
	}
	if pc.deferral = pc.period * periodsPerDeferral; writeRate >= minDeferralWriteRate {
		pc.deferral = max(pc.deferral, minDeferral)
	}
	pc.isPeerDistant.Store(pc.period > 0 && 2*roundTrip/roundTripsPerPeriod >= pc.period)
}

// addTask returns what the caller must post to the store's thread, if anything. It is safe for concurrent use.
func (pc *pacer) addTask(task func()) func() {
	pc.mutex.Lock()
	defer pc.mutex.Unlock()
	if len(pc.tasks) == maxPacedTasks {
		return task
	}
	pc.tasks = append(pc.tasks, task)
	if pc.isPassPending {
		return nil
	}
	pc.isPassPending = true
	return func() {}
}

// takeTasks returns the tasks that are due, which are valid until the next call.
func (pc *pacer) takeTasks(now hlc.Instant) []func() {
	if now < pc.endsAt {
		return nil
	}
	clear(pc.spareTasks)
	pc.mutex.Lock()
	defer pc.mutex.Unlock()
	pc.spareTasks, pc.tasks = pc.tasks, pc.spareTasks[:0]
	if pc.isPassPending = len(pc.spareTasks) > 0 && pc.period > 0; pc.isPassPending {
		pc.startPeriod(now)
	}
	return pc.spareTasks
}

func (pc *pacer) startPeriod(now hlc.Instant) { pc.endsAt, pc.hasSynced = now.Add(pc.period), false }

// admitSync reports whether a sync may start now. If not, it may at endsAt.
func (pc *pacer) admitSync(now hlc.Instant) bool {
	if now >= pc.endsAt {
		pc.startPeriod(now)
	}
	wasSynced := pc.hasSynced
	pc.hasSynced = true
	return !wasSynced
}

// getDeadline returns when takeTasks must be called next.
func (pc *pacer) getDeadline(now hlc.Instant) hlc.Instant {
	pc.mutex.Lock()
	defer pc.mutex.Unlock()
	if !pc.isPassPending {
		return hlc.Never
	}
	return max(pc.endsAt, now)
}

// postPacedTask is postTask for a task that can wait for the end of the period. It is safe for concurrent use.
func (pc *pacer) postPacedTask(task func()) {
	if posted := pc.addTask(task); posted != nil {
		pc.postTask(posted)
	}
}
