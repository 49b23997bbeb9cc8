package memory

import (
	"sync"
	"time"
)

const (
	// shortageGracePeriod is how long writes wait for a shortage of memory to pass, before their rate is limited.
	// It covers a peak such as a checkpoint that coincides with a follower's catching up.
	shortageGracePeriod = 500 * time.Millisecond
	// shortageCheckInterval spaces the collections that find out whether it has passed. The held writes cause none.
	shortageCheckInterval = 50 * time.Millisecond
)

// heldWrites delays writes at the start of a shortage of memory. Their connections' budgets bound them. It is safe for concurrent use.
type heldWrites struct {
	// collectGarbage leads to a call of setShort.
	collectGarbage func()

	mutex sync.Mutex
	// shortSince is zero unless memory is short.
	shortSince time.Time
	resumes    []func()
	// recheckAt is the earliest time of the next collection of recheckShortage.
	recheckAt time.Time
}

func (h *heldWrites) setShort(isShort bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !isShort {
		h.shortSince, h.recheckAt = time.Time{}, time.Time{}
		h.resumeAllLocked()
	} else if h.shortSince.IsZero() {
		h.shortSince = time.Now()
	}
}

// tryHold returns false outside a grace period. Otherwise another goroutine calls resume at its end, or at that of the shortage.
func (h *heldWrites) tryHold(resume func()) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.getRemainingGraceLocked() <= 0 {
		return false
	}
	if h.resumes = append(h.resumes, resume); len(h.resumes) == 1 {
		// A collection of a large heap can outlast the grace period.
		time.AfterFunc(h.getRemainingGraceLocked(), h.resumeIfOverdue)
		go h.watchShortage(h.shortSince)
	}
	return true
}

// recheckShortage follows a refused write. Refused writes allocate too little to cause the collection that would end their refusal.
// The pause between collections is a quarter of the shortage's age, so that a lasting one costs few.
func (h *heldWrites) recheckShortage() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now := time.Now(); !h.shortSince.IsZero() && !now.Before(h.recheckAt) {
		h.recheckAt = now.Add(now.Sub(h.shortSince) / 4)
		go h.collectGarbage()
	}
}

func (h *heldWrites) getRemainingGraceLocked() time.Duration {
	return time.Until(h.shortSince.Add(shortageGracePeriod))
}

func (h *heldWrites) resumeIfOverdue() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.getRemainingGraceLocked() <= 0 {
		h.resumeAllLocked()
	}
}

func (h *heldWrites) watchShortage(shortSince time.Time) {
	for time.Sleep(shortageCheckInterval); h.isHoldingSince(shortSince); time.Sleep(shortageCheckInterval) {
		h.collectGarbage()
	}
}

func (h *heldWrites) isHoldingSince(shortSince time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.resumes) > 0 && h.shortSince.Equal(shortSince)
}

func (h *heldWrites) resumeAllLocked() {
	if resumes := h.resumes; len(resumes) > 0 {
		h.resumes = nil
		go func() {
			for _, resume := range resumes {
				resume()
			}
		}()
	}
}
