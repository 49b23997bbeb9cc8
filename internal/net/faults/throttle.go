package faults

import (
	"sync"
	"time"
)

// throttle is a device that serves one request at a time, in order. It is safe for concurrent use.
type throttle struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// occupyFor blocks until the earlier requests have ended, and then for duration.
func (t *throttle) occupyFor(duration time.Duration) {
	// timerSlack is credited to a request that follows closely on another, whose sleep has ended late.
	const timerSlack = 2 * time.Millisecond
	if duration <= 0 {
		return
	}
	t.mutex.Lock()
	if earliest := time.Now().Add(-timerSlack); t.busyUntil.Before(earliest) {
		t.busyUntil = earliest
	}
	t.busyUntil = t.busyUntil.Add(duration)
	end := t.busyUntil
	t.mutex.Unlock()
	time.Sleep(time.Until(end))
}

// getServiceTime returns how long count units take at ratePerSecond, which is zero for no limit.
func getServiceTime(count, ratePerSecond int64) time.Duration {
	if ratePerSecond == 0 {
		return 0
	}
	return time.Duration(count) * time.Second / time.Duration(ratePerSecond)
}
