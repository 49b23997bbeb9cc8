package memory

import (
	"sync"
	"time"
)

// minCheckInterval spaces the collections that find out whether a shortage of memory has passed.
const minCheckInterval = 50 * time.Millisecond

// shortageChecker collects garbage while requests wait or are refused for lack of memory. It is safe for concurrent use.
type shortageChecker struct {
	// collectGarbage leads to a call of setShort.
	collectGarbage func()

	mutex sync.Mutex
	// shortSince is zero unless memory is short. recheckAt is the earliest time of the next collection.
	shortSince, recheckAt time.Time
}

func (c *shortageChecker) setShort(isShort bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isShort {
		c.shortSince = time.Time{}
	} else if c.shortSince.IsZero() {
		c.shortSince, c.recheckAt = time.Now(), time.Now().Add(minCheckInterval)
	}
}

// recheckShortage follows a delayed or refused request. Those allocate too little to cause the collection that would end the shortage.
// The pause between collections is a quarter of the shortage's age, so that a lasting one costs few.
func (c *shortageChecker) recheckShortage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !c.shortSince.IsZero() && !now.Before(c.recheckAt) {
		c.recheckAt = now.Add(max(now.Sub(c.shortSince)/4, minCheckInterval))
		go c.collectGarbage()
	}
}
