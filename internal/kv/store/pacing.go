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
	// maxPacedTasks bounds the pass at the end of a period. Further tasks take their turn in the executor's queue.
	maxPacedTasks = 1024
)

// pacer allows one sync per period, and holds the tasks that arrive during a period until its end.
// A period starts with the first sync or task after the previous one has ended.
type pacer struct {
	period    time.Duration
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
func (p *pacer) updatePeriod(roundTrip, interval time.Duration) {
	writeRate := float64(p.writeCount) / interval.Seconds()
	periodForRate := time.Duration(float64(maxPacingPeriod) * writeRate / writeRateAtMaxPeriod)
	p.period, p.writeCount = min(max(roundTrip/roundTripsPerPeriod, periodForRate), maxPacingPeriod), 0
	if p.period < minPacingPeriod {
		p.period = 0
	}
	p.isPeerDistant.Store(p.period > 0 && 2*roundTrip/roundTripsPerPeriod >= p.period)
}

// addTask returns what the caller must post to the store's thread, if anything. It is safe for concurrent use.
func (p *pacer) addTask(task func()) func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.tasks) == maxPacedTasks {
		return task
	}
	p.tasks = append(p.tasks, task)
	if p.isPassPending {
		return nil
	}
	p.isPassPending = true
	return func() {}
}

// takeTasks returns the tasks that are due, which are valid until the next call.
func (p *pacer) takeTasks(now hlc.Instant) []func() {
	if now < p.endsAt {
		return nil
	}
	clear(p.spareTasks)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spareTasks, p.tasks = p.tasks, p.spareTasks[:0]
	if p.isPassPending = len(p.spareTasks) > 0 && p.period > 0; p.isPassPending {
		p.startPeriod(now)
	}
	return p.spareTasks
}

func (p *pacer) startPeriod(now hlc.Instant) { p.endsAt, p.hasSynced = now.Add(p.period), false }

// admitSync reports whether a sync may start now. If not, it may at endsAt.
func (p *pacer) admitSync(now hlc.Instant) bool {
	if now >= p.endsAt {
		p.startPeriod(now)
	}
	wasSynced := p.hasSynced
	p.hasSynced = true
	return !wasSynced
}

// getDeadline returns when takeTasks must be called next.
func (p *pacer) getDeadline(now hlc.Instant) hlc.Instant {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isPassPending {
		return hlc.Never
	}
	return max(p.endsAt, now)
}

// postPacedTask is postTask for a task that can wait for the end of the period. It is safe for concurrent use.
func (s *Store) postPacedTask(task func()) {
	if posted := s.pipeline.pacer.addTask(task); posted != nil {
		s.postTask(posted)
	}
}

// updatePacing runs once per closing interval.
func (s *Store) updatePacing() {
	s.pipeline.pacer.updatePeriod(s.peers.findShortestRoundTrip(), s.config.CloseInterval)
	s.outboxes.deferral = s.pipeline.pacer.period * periodsPerDeferral
}
