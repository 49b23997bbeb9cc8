package flowcontrol

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
)

// shortageGracePeriod is how long writes wait for a shortage of memory to pass, before their rate is limited.
// It covers a peak such as a checkpoint that coincides with a follower's catching up.
const shortageGracePeriod = 500 * time.Millisecond

// Shortage describes a heap that is nearly full. The record of a write stays in memory for a minute, so their rate must be limited.
type Shortage struct {
	RecordsPerSecond int64
	// Recheck follows each delayed or refused write, since those cause no collection that would end the shortage. It must not block.
	Recheck func()
}

// recordLimit computes the limit of ClassRecord, which is a token bucket for one second.
type recordLimit struct {
	reported atomic.Pointer[Shortage]
	// current is the store's copy of reported, which has not been nil since shortSince.
	current               *Shortage
	shortSince, updatedAt hlc.Instant
}

// SetShortage starts a shortage, or ends it with nil.
func (c *Controller) SetShortage(shortage *Shortage) { c.records.reported.Store(shortage) }

// ObserveShortage applies the last SetShortage. It runs in each pass.
func (c *Controller) ObserveShortage(now hlc.Instant) {
	l := &c.records
	if reported := l.reported.Load(); reported != l.current {
		if l.current == nil {
			l.shortSince = now
		}
		l.current = reported
		l.updateLimit(&c.classes[ClassRecord], now)
	}
}

// MustDelayWrites reports whether a shortage has just begun.
func (c *Controller) MustDelayWrites(now hlc.Instant) bool {
	isNew := c.records.current != nil && now.Sub(c.records.shortSince) < shortageGracePeriod
	if isNew {
		c.records.current.Recheck()
	}
	return isNew
}

// IsShortOfMemory reports whether ClassRecord applies.
func (c *Controller) IsShortOfMemory() bool { return c.records.current != nil }

func (l *recordLimit) updateLimit(class *classState, now hlc.Instant) {
	elapsed := now.Sub(l.updatedAt)
	if l.updatedAt = now; l.current == nil {
		class.usedBytes.Store(0)
		return
	}
	rate := l.current.RecordsPerSecond
	class.usedBytes.Store(max(class.usedBytes.Load()-rate*elapsed.Milliseconds()/1000, 0))
	if class.setLimits(rate, rate, rate); class.hasRefused.Swap(false) {
		l.current.Recheck()
	}
}
