package directory

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// minDirectoryHedgeDelay keeps a call that is about to expire from asking every target.
const minDirectoryHedgeDelay = 50 * time.Millisecond

// blockingRepeatCount is how often a blocking call repeats an attempt on one target after a timeout, which a pause of either process can cause.
const blockingRepeatCount = 2

// repeatCountKey is the context key of that count. Background requests have none, because their callers ask again.
type repeatCountKey struct{}

// WithRepeats returns the context of a blocking call, whose attempts are repeated after a timeout.
func WithRepeats(ctx context.Context) context.Context {
	return context.WithValue(ctx, repeatCountKey{}, blockingRepeatCount)
}

// errAnsweredElsewhere is the cause with which callNearest cancels the attempts that it no longer needs.
var errAnsweredElsewhere = errors.New("another node has answered")

// Request is one attempt of a call to the Directory service. Attempts on several nodes may run concurrently.
type Request[Result any] func(context.Context, tidemarkv1.DirectoryClient) (Result, error)

// CallAnyNode is CallMembers for a request that every node answers. It also asks a few nodes that are no members.
func CallAnyNode[Result any](ctx context.Context, d *Directory, request Request[Result]) (Result, *meta.Error) {
	return callNearest(ctx, d, d.appendOtherNodes(d.listTargets()), request)
}

// CallMembers runs request on the system members and the configured addresses, nearest first, until one succeeds or refuses it permanently.
func CallMembers[Result any](ctx context.Context, d *Directory, request Request[Result]) (result Result, err *meta.Error) {
	// A gateway's own node knows the current members.
	if d.config.Local != nil {
		if err := d.LoadTopology(ctx); err != nil {
			return result, err
		}
	}
	if result, err = callNearest(ctx, d, d.listTargets(), request); err != nil {
		// The system group's members may have changed.
		d.RefreshTopology(d.config.Time.ReadMonotonic())
	}
	return result, err
}

// callNearest runs request on one of targets after another, until one succeeds or refuses it permanently.
// An attempt that is late continues beside the next. All have ended when it returns.
func callNearest[Result any](ctx context.Context, d *Directory, targets []connection.Target, request Request[Result]) (Result, *meta.Error) {
	type outcome struct {
		target      connection.Target
		result      Result
		hasTimedOut bool
		err         error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errAnsweredElsewhere)
	maxRepeatCount, _ := ctx.Value(repeatCountKey{}).(int)
	repeatCounts := map[connection.Target]int{}
	outcomes, hedgeDelay := make(chan outcome, len(targets)), computeHedgeDelay(ctx, len(targets))
	failure := meta.NewError(meta.CodeUnavailable, "no system member has answered")
	for pendingCount := 0; !failure.IsFinal(); {
		var hedgeDue <-chan time.Time
		if len(targets) > 0 && ctx.Err() == nil {
			target := targets[0]
			targets, pendingCount, hedgeDue = targets[1:], pendingCount+1, time.After(hedgeDelay)
			attempts.Go(func() {
				deadline := time.Now().Add(requestTimeout + 4*target.Location.SimulatedRoundTrip + d.config.Nodes.GetDialTimeoutExtension())
				result, err := callTarget(ctx, d, target, deadline, request)
				outcomes <- outcome{target, result, time.Until(deadline) <= 0, err}
			})
		} else if pendingCount == 0 {
			break
		}
		select {
		case <-hedgeDue:
		case ended := <-outcomes:
			if pendingCount--; ended.err == nil {
				return ended.result, nil
			} else if errors.Is(ended.err, ErrAskNextMember) {
				continue
			}
			if failure = apiconvert.FromStatus(ended.err); !failure.IsFinal() {
				failure = meta.NewError(meta.CodeUnavailable, "node at %s: %s", ended.target.Location.Address, failure.Message)
			}
			if ended.hasTimedOut && repeatCounts[ended.target] < maxRepeatCount {
				repeatCounts[ended.target]++
				targets = append(targets, ended.target)
			}
		}
	}
	var zero Result
	return zero, failure
}

// computeHedgeDelay divides the time until ctx's deadline among the targets, so that an unresponsive one cannot take all of it.
// However many there are, each has probeTimeout if that is at most a fifth of the time.
func computeHedgeDelay(ctx context.Context, targetCount int) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return requestTimeout
	}
	timeout := time.Until(deadline)
	return max(timeout/time.Duration(max(targetCount, 1)), min(timeout/5, connection.ProbeTimeout), minDirectoryHedgeDelay)
}

// callTarget counts a failure if the target is unavailable, or has not answered for probeTimeout when another does.
func callTarget[Result any](ctx context.Context, d *Directory, target connection.Target, deadline time.Time, request Request[Result]) (result Result, err error) {
	startedAt := d.config.Time.ReadMonotonic()
	attemptCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if local := d.config.Local; local != nil && target.NodeID == local.NodeID {
		result, err = request(attemptCtx, inProcessDirectory{local.Server})
	} else if conn, connErr := d.getConn(target); connErr != nil {
		err = connErr
	} else {
		result, err = request(apiconvert.WithClusterID(attemptCtx, d.config.Nodes.GetTopology().GetClusterId()), tidemarkv1.NewDirectoryClient(conn))
	}
	isLate := errors.Is(context.Cause(ctx), errAnsweredElsewhere) && d.config.Time.ReadMonotonic().Sub(startedAt) >= connection.ProbeTimeout
	if err != nil && !errors.Is(err, ErrAskNextMember) && !apiconvert.FromStatus(err).IsFinal() && (ctx.Err() == nil || isLate) {
		d.recordFailure(target.Location.Address)
	}
	return result, err
}
