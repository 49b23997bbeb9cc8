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

// wakeReason says what a replica's timer is for.
type wakeReason uint8

const (
	// wakeRequired makes the replica reconcile.
	wakeRequired wakeReason = iota
	// wakeForProgress only guards against a lost append or acknowledgement. It becomes wakeObsolete when they have arrived,
	// which saves nearly every write of a seldom written range one visit of each replica.
	wakeForProgress
	wakeObsolete
)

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
	r.wakeReason = wakeRequired
	if r.wakeTick == 0 || due < r.wakeTick {
		r.wakeTick = due
		w.slots[due%wheelSize] = append(w.slots[due%wheelSize], r)
	}
}

// awaitProgress is scheduleWake for a timer that recordProgress may cancel, unless something else needs it too.
func (w *timerWheel) awaitProgress(r *localReplica, at hlc.Instant) {
	isRequired := r.hasTimer() && r.wakeReason == wakeRequired
	if w.scheduleWake(r, at); !isRequired {
		r.wakeReason = wakeForProgress
	}
}

// recordProgress cancels the timer of awaitProgress once nothing is outstanding.
func (r *localReplica) recordProgress() {
	if r.wakeReason == wakeForProgress && r.isReplicationComplete() {
		r.wakeReason = wakeObsolete
	}
}

// isReplicationComplete reports whether a follower has applied what its leaseholder announces, or all replicas what this leader
// has appended. It is false for a leader with transactions, whose supervision starts with that timer.
func (r *localReplica) isReplicationComplete() bool {
	if r.leader == nil {
		index, isAnnounced := r.history.GetAnnouncedIndex()
		return isAnnounced && index == r.state.AppliedIndex
	}
	lastIndex := r.group.GetLastIndex()
	for i := range r.leader.followers {
		if r.leader.followers[i].Applied < lastIndex {
			return false
		}
	}
	return r.state.AppliedIndex == lastIndex && r.machine.Transactions == nil && r.leader.locks == nil
}

func (r *localReplica) hasTimer() bool { return r.wakeTick != 0 && r.wakeReason != wakeObsolete }

// expireTimers calls wake, which must not schedule, for each replica that is due.
func (w *timerWheel) expireTimers(now hlc.Instant, wake func(*localReplica)) {
	last := getTick(now)
	for t := w.current + 1; t <= min(last, w.current+wheelSize); t++ {
		for _, r := range w.slots[t%wheelSize] {
			if r.wakeTick == t {
				if r.wakeTick = 0; r.wakeReason != wakeObsolete {
					wake(r)
				}
			}
		}
		w.slots[t%wheelSize] = nil
	}
	if w.current < last {
		w.pace.StartTick(int(last - w.current))
		w.current = last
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
			if r.wakeTick == t && r.hasTimer() && !r.isDestroyed() {
				visit(r)
			}
		}
	}
}
