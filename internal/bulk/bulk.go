// Package bulk moves data in and out of a cluster: Import streams CSV and JSON Lines into it, and
// Export writes one consistent snapshot that Import restores. Both run in bounded memory.
//
// Error messages name the flags of the import and export commands that resolve them.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/client"
)

const (
	// retryTimeout is how long a batch or page is retried. It outlasts a failover or a node restart.
	retryTimeout = time.Minute
	minBackoff   = 20 * time.Millisecond
	maxBackoff   = time.Second
)

// Row is a key and its value.
type Row struct {
	Key, Value []byte
	// Line is where the row starts in the input, from 1.
	Line int
}

func newLineError(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }

// isTransient reports whether repeating a request may succeed.
func isTransient(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrNotClosed) ||
		errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrTimestampRefused)
}

// retryTransient repeats attempt while it fails with a transient error, for at most retryTimeout.
func retryTransient(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(retryTimeout)
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := attempt()
		if !isTransient(err) || time.Now().After(deadline) {
			return err
		}
		if err := sleepFor(ctx, backoff); err != nil {
			return err
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
