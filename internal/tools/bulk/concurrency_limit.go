package bulk

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

// targetRequestDuration is well below the timeouts of requests, because one round of them can double the concurrency.
const targetRequestDuration = 2 * time.Second

// concurrencyLimit adapts the number of concurrent requests to the link, so that they do not time out behind each other.
// It starts at one. An attempt raises it by one if it succeeds within targetRequestDuration, and lowers it by one if it takes longer.
// It is safe for concurrent use.
type concurrencyLimit struct {
	// tokens has an item for each request that may start.
	tokens chan struct{}
	mutex  sync.Mutex
	limit  int
	// hasTimedOut is true once a request has failed for all of retry.Timeout.
	hasTimedOut     atomic.Bool
	lastSuccessTime atomic.Pointer[time.Time]
	// requestSize applies to an import.
	requestSize requestSize
}

func newConcurrencyLimit(maxLimit int) *concurrencyLimit {
	l := &concurrencyLimit{tokens: make(chan struct{}, maxLimit), limit: 1}
	l.tokens <- struct{}{}
	return l
}

// acquireToken waits until a request may start. The caller passes the token on to repeatRequest, or calls releaseToken.
func (l *concurrencyLimit) acquireToken(ctx context.Context) error {
	_, _, err := receiveItem(ctx, l.tokens)
	return err
}

// releaseToken also changes the limit by delta, which is -1, 0 or 1.
func (l *concurrencyLimit) releaseToken(delta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousLimit := l.limit
	l.limit = min(max(l.limit+delta, 1), cap(l.tokens))
	for range 1 + l.limit - previousLimit {
		l.tokens <- struct{}{}
	}
}

// repeatRequest calls attempt until it succeeds or retry.Timeout has passed, and releases the caller's token.
// The timeout restarts while other requests succeed, because they may have used the link for all of it.
// Each retry waits for a new token, so that timeouts lower the concurrency. No retry starts after another request has used up its retries.
func (l *concurrencyLimit) repeatRequest(ctx context.Context, attempt func() error) error {
	var attemptErr error
	canRetry := func(err error) bool { return err != nil && isTransient(err) && !l.hasTimedOut.Load() }
	runAttempt := func() error {
		if attemptErr != nil {
			if err := l.acquireToken(ctx); err != nil {
				return err
			}
			if l.hasTimedOut.Load() {
				l.releaseToken(0)
				return attemptErr
			}
		}
		startTime, delta := time.Now(), 0
		if attemptErr = attempt(); time.Since(startTime) >= targetRequestDuration {
			delta = -1
		} else if attemptErr == nil {
			delta = 1
		}
		if attemptErr == nil {
			now := time.Now()
			l.lastSuccessTime.Store(&now)
		}
		l.releaseToken(delta)
		return attemptErr
	}
	// The first attempt does not count, because it can make progress for longer than retry.Timeout before it fails.
	if err := runAttempt(); !canRetry(err) {
		return err
	}
	for {
		err := retry.RepeatAttempt(ctx, canRetry, runAttempt)
		if !canRetry(err) || ctx.Err() != nil {
			return err
		}
		if successTime := l.lastSuccessTime.Load(); successTime == nil || time.Since(*successTime) > retry.Timeout/2 {
			l.hasTimedOut.Store(true)
			return err
		}
	}
}
