package store

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/election"
)

const (
	tickInterval = election.TickInterval
	wheelSize    = 512
)

// tick counts tickIntervals of the monotonic clock.
type tick int64

func (t tick) getInstant() hlc.Instant { return hlc.Instant(t) * hlc.Instant(tickInterval) }

func getTick(instant hlc.Instant) tick { return tick(instant / hlc.Instant(tickInterval)) }

// timerWheel wakes the replicas that have unfinished work. Each replica has at most one timer,
// its earliest. A slot entry that no longer matches the replica's wakeTick is ignored.
type timerWheel struct {
	// current is the last tick that has expired.
	current tick
	slots   [wheelSize][]*localReplica
	pace    election.Pace
}

func (w *timerWheel) startWheel(now hlc.Instant) { w.current = getTick(now) }

// scheduleWake wakes r at the given instant, or earlier if that is beyond the wheel.
func (w *timerWheel) scheduleWake(r *localReplica, at hlc.Instant) {
	due := min(max(getTick(at), w.current)+1, w.current+wheelSize-1)
	if r.wakeTick == 0 || due < r.wakeTick {
		r.wakeTick = due
		w.slots[due%wheelSize] = append(w.slots[due%wheelSize], r)
	}
}

// expireTimers calls wake, which must not schedule, for each replica that is due.
func (w *timerWheel) expireTimers(now hlc.Instant, wake func(*localReplica)) {
	last := getTick(now)
	for t := w.current + 1; t <= min(last, w.current+wheelSize); t++ {
		for _, r := range w.slots[t%wheelSize] {
			if r.wakeTick == t {
				r.wakeTick = 0
				wake(r)
			}
		}
		w.slots[t%wheelSize] = nil
	}
	if w.current != last {
		w.current = last
		w.pace.StartTick()
	}
}

// getNext returns the instant of the next timer, or limit if that is earlier.
func (w *timerWheel) getNext(limit hlc.Instant) hlc.Instant {
	for t := w.current + 1; t.getInstant() < limit && t < w.current+wheelSize; t++ {
		if len(w.slots[t%wheelSize]) > 0 {
			return t.getInstant()
		}
	}
	return limit
}

// visitScheduled visits every replica that has a timer. A replica may be visited twice.
func (w *timerWheel) visitScheduled(visit func(*localReplica)) {
	for t := w.current + 1; t < w.current+wheelSize; t++ {
		for _, r := range w.slots[t%wheelSize] {
			if r.wakeTick == t && !r.isDestroyed() {
				visit(r)
			}
		}
	}
}
