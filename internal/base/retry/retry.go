// Package retry holds cancelable waits: a sleep, and the retries of an idempotent request.
package retry

import (
	"context"
	"time"
)

const (
	// Timeout outlasts a failover or a node restart.
	Timeout    = time.Minute
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

// RepeatAttempt calls attempt, with exponential backoff, while isTransient accepts its error, for at most Timeout.
func RepeatAttempt(ctx context.Context, isTransient func(error) bool, attempt func() error) error {
	deadline := time.Now().Add(Timeout)
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := attempt()
		if err == nil || !isTransient(err) || time.Now().After(deadline) {
			return err
		}
		if err := SleepFor(ctx, backoff); err != nil {
			return err
		}
	}
}

// SleepFor returns nil after duration, or context.Cause(ctx) if ctx ends first.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
