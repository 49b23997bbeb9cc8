package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/retry"
)

const degradationCheckInterval = time.Second

var errNodeDegraded = errors.New("the node has become degraded")

// runUntilDegraded cancels call once isDegraded becomes true, and then returns errNodeDegraded unless call has succeeded.
// A node that is degraded from the start keeps its call, because it was chosen for lack of another.
func runUntilDegraded(ctx context.Context, isDegraded func() bool, call func(context.Context) error) error {
	if isDegraded() {
		return call(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	monitor.Go(func() {
		for retry.SleepFor(ctx, degradationCheckInterval) == nil {
			if isDegraded() {
				cancel(errNodeDegraded)
			}
		}
	})
	err := call(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errNodeDegraded) {
		return errNodeDegraded
	}
	return err
}
