package router

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Error is a rejection or a failure, with the fields Code, Message and Timestamp. Timestamp is the replica's closed
// timestamp for ErrNotClosed, the key's current version for ErrConditionFailed, the oldest readable timestamp for
// ErrHistoryCollected, and for ErrOutcomeUnknown the expiration above which the write cannot commit, or zero.
// ErrOverloaded has the Reason, such as "memory", and in RetryAfter the time to wait before a retry.
type Error = meta.Error

// Code is the name of an error's class, such as "not_closed".
type Code = meta.Code

// Sentinels for errors.Is, one for each Code.
var (
	ErrInvalidArgument  error = meta.NewError(meta.CodeInvalidArgument, "the request is malformed or exceeds a limit")
	ErrConditionFailed  error = meta.NewError(meta.CodeConditionFailed, "the key's version is not IfTimestamp")
	ErrTimestampRefused error = meta.NewError(meta.CodeTimestampRefused, "a timestamp is above MaxTimestamp or beyond the clock bound")
	ErrNotClosed        error = meta.NewError(meta.CodeNotClosed, "no replica on the route can serve the timestamp yet")
	ErrNoLocalReplica   error = meta.NewError(meta.CodeNoLocalReplica, "the route has no replica of the range")
	ErrHistoryCollected error = meta.NewError(meta.CodeHistoryCollected, "the timestamp is older than the retention period")
	ErrUnavailable      error = meta.NewError(meta.CodeUnavailable, "the range did not answer")
	ErrOverloaded       error = meta.NewError(meta.CodeOverloaded, "a queue is full")
	ErrUnauthenticated  error = meta.NewError(meta.CodeUnauthenticated, "the certificate or token is missing or not valid")
	ErrPermissionDenied error = meta.NewError(meta.CodePermissionDenied, "the role does not permit the request")
	ErrOutcomeUnknown   error = meta.NewError(meta.CodeOutcomeUnknown, "the write may or may not take effect")
)

var (
	errClientClosed = meta.NewError(meta.CodeUnavailable, "the client is closed")
	errCanceled     = meta.NewError(meta.CodeUnavailable, "the call was canceled")
)

// exportError removes what only the router needs, and turns a nil *Error into a nil error.
func exportError(requestErr *Error) error {
	if requestErr == nil {
		return nil
	}
	exported := *requestErr
	exported.Ranges = nil
	return &exported
}

// AddContextError makes errors.Is also match the error of a context that has ended.
func AddContextError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	cause := ctx.Err()
	// A call may reach the deadline just before the context's own timer does.
	if deadline, hasDeadline := ctx.Deadline(); cause == nil && hasDeadline && time.Until(deadline) < time.Millisecond {
		cause = context.DeadlineExceeded
	}
	if cause == nil {
		return err
	}
	return fmt.Errorf("%w: %w", err, cause)
}

// waitForCall sends the gathered requests, and then is waitForResult.
func (c *Client) waitForCall(ctx context.Context, done <-chan struct{}) bool {
	c.nodes.FlushRequests()
	return waitForResult(ctx, done)
}

// waitForResult waits until done is readable, and returns false if ctx is canceled first. At ctx's deadline
// it keeps waiting, because the call is about to end by itself, with a more specific error.
func waitForResult(ctx context.Context, done <-chan struct{}) bool {
	if canceled := ctx.Done(); canceled != nil {
		select {
		case <-done:
			return true
		case <-canceled:
			if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return false
			}
		}
	}
	<-done
	return true
}
