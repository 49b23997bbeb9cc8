package monitor

import (
	"sync"
	"time"
)

// delayProbe measures the delay of a queue by one task at a time. Heartbeats overtake the store's queue,
// so liveness does not show it. The zero value is ready. It is safe for concurrent use.
type delayProbe struct {
	mutex sync.Mutex
	// startTime is zero unless a task is waiting.
	startTime time.Time
	lastDelay time.Duration
}

func (p *delayProbe) startProbe(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTime = now
}

func (p *delayProbe) finishProbe(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startTime, p.lastDelay = time.Time{}, now.Sub(p.startTime)
}

// getDelay returns the wait of the last task, or that of the waiting one once it is longer.
func (p *delayProbe) getDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startTime.IsZero() {
		return p.lastDelay
	}
	return max(p.lastDelay, now.Sub(p.startTime))
}
