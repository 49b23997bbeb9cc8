package security

import (
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// rateLimiter is a token bucket whose balance may become negative, so that a request larger than the burst is
// admitted too, and delays the following ones. golang.org/x/time/rate would refuse it forever.
type rateLimiter struct {
	perSecond, burst float64

	mutex     sync.Mutex
	balance   float64
	updatedAt time.Time
	// rangeCounts counts the admitted requests for each whole range since windowStart. Only the highest, maxRangeCount, is charged.
	rangeCounts   map[meta.RangeID]int
	maxRangeCount int
	windowStart   time.Time
}

func newRateLimiter(perSecond float64, burst int) *rateLimiter {
	return &rateLimiter{perSecond: perSecond, burst: float64(burst), balance: float64(burst), updatedAt: time.Now()}
}

// tryCharge takes count tokens, unless the bucket has none.
func (l *rateLimiter) tryCharge(count int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tryChargeLocked(count)
}

// tryChargeRange takes a token only if no range has had more requests than rangeID in the current second.
func (l *rateLimiter) tryChargeRange(rangeID meta.RangeID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.windowStart) >= time.Second {
		l.rangeCounts, l.maxRangeCount, l.windowStart = map[meta.RangeID]int{}, 0, time.Now()
	}
	if l.rangeCounts[rangeID] == l.maxRangeCount {
		if !l.tryChargeLocked(1) {
			return false
		}
		l.maxRangeCount++
	}
	l.rangeCounts[rangeID]++
	return true
}

func (l *rateLimiter) tryChargeLocked(count int) bool {
	elapsed := time.Since(l.updatedAt)
	l.balance, l.updatedAt = min(l.balance+elapsed.Seconds()*l.perSecond, l.burst), l.updatedAt.Add(elapsed)
	if l.balance < 1 {
		return false
	}
	l.balance -= float64(count)
	return true
}

func (l *rateLimiter) forceCharge(count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.balance -= float64(count)
}
