package eventloop

import (
	"context"
)

// Await turns a call that reports through a callback into a blocking one. start receives the callback,
// which may be called at most once, from any goroutine, and never blocks.
func Await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	var value T
	var err error
	finished := make(chan struct{})
	start(func(result T, failure error) {
		value, err = result, failure
		close(finished)
	})
	select {
	case <-finished:
		return value, err
	case <-ctx.Done():
		var zero T
		return zero, ctx.Err()
	}
}

// Query runs getValue on the executor's thread, and waits for its result.
func Query[T any](ctx context.Context, executor Executor, getValue func() T) (T, error) {
	return Await(ctx, func(done func(T, error)) {
		executor.Post(func() { done(getValue(), nil) })
	})
}
