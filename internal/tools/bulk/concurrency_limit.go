package bulk

import (
	"context"
	"sync"
	"time"
)

// targetRequestDuration is well below the timeouts of requests, because one round of them can double the concurrency.
const targetRequestDuration = 2 * time.Second

// concurrencyLimit adapts the number of concurrent requests to the link, so that they do not time out behind each other.
// It starts at one. Each request raises it by one if it took less than targetRequestDuration, and otherwise lowers it by one.
// It is safe for concurrent use.
type concurrencyLimit struct {
	// tokens has an item for each request that may start.
	tokens chan struct{}
	mutex  sync.Mutex
	limit  int
}

func newConcurrencyLimit(maxLimit int) *concurrencyLimit {
	l := &concurrencyLimit{tokens: make(chan struct{}, maxLimit), limit: 1}
	l.tokens <- struct{}{}
	return l
}

// beginRequest waits until a request may start. The caller must call endRequest after it.
func (l *concurrencyLimit) beginRequest(ctx context.Context) (endRequest func(), err error) {
	if _, _, err := receiveItem(ctx, l.tokens); err != nil {
		return nil, err
	}
	startTime := time.Now()
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		previousLimit := l.limit
		if time.Since(startTime) < targetRequestDuration {
			l.limit = min(l.limit+1, cap(l.tokens))
		} else {
			l.limit = max(l.limit-1, 1)
		}
		for range 1 + l.limit - previousLimit {
			l.tokens <- struct{}{}
		}
	}, nil
}
