package server

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/server/frontend"
)

const (
	handoverPollInterval = 20 * time.Millisecond
	// handoverStallTimeout ends a handover that makes no progress, as when the other replicas are down.
	handoverStallTimeout = 3 * time.Second
	// requestGracePeriod outlasts a request with the default timeout. It ends streams that would stay open forever.
	requestGracePeriod = 6 * time.Second
)

// shutDown moves the node's work elsewhere. It returns early if ctx ends.
func (p *process) shutDown(ctx context.Context, front *frontend.Frontend, r *runningNode) {
	ctx, cancel := context.WithTimeout(ctx, p.config.ShutdownTimeout)
	defer cancel()
	r.logger.Info("stopping")
	r.monitor.MarkStopping()
	front.FailHealthChecks()
	r.node.StartDraining()
	drainContext, cancel := context.WithTimeout(ctx, max(p.config.ShutdownTimeout-requestGracePeriod, p.config.ShutdownTimeout/2))
	defer cancel()
	// Pipelines end only when the node refuses connections, because a load balancer could send their replacements here again.
	drainPipelines := sync.OnceFunc(front.DrainPipelines)
	context.AfterFunc(drainContext, drainPipelines) // The handover can outlast drainContext.
	isHandedOver := r.waitForHandover(ctx)
	front.WaitForLoadBalancers(drainContext, r.logger)
	p.sockets.refuseConnections(!isHandedOver || !r.tryDisableLeading(ctx))
	drainPipelines()
	front.EndWatchesAndKeepAlives(drainContext)

	graceContext, cancel := context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.cache.saveWorkingSet(graceContext, 0) })
	group.Go(func() { r.shortenReplay(graceContext) })
	context.AfterFunc(graceContext, front.EndStreams)
	front.FinishRequests(ctx)

	// The data service ends last, because the gateway reaches this node's replicas through it.
	ctx, cancel = context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	r.data.Shutdown(ctx)
}

// waitForHandover returns true when the node has no lease and does not lead the system group, or false when that cannot happen.
func (r *runningNode) waitForHandover(ctx context.Context) bool {
	lowestCount, progressTime := math.MaxInt, time.Now()
	for r.hasSuccessor() && retry.SleepFor(ctx, handoverPollInterval) == nil {
		status, err := eventloop.Query(ctx, r.storeLoop, r.node.Store.GetStatus)
		remainingCount := status.LeaseCount
		if r.node.Member.CanHandOverLeadership() {
			remainingCount++
		}
		switch {
		case err != nil || remainingCount == 0:
			return err == nil
		case remainingCount < lowestCount:
			lowestCount, progressTime = remainingCount, time.Now()
		case time.Since(progressTime) > handoverStallTimeout:
			r.logger.Warn("stopping without a complete handover, because no other replica takes over", "lease_count", status.LeaseCount)
			return false
		}
	}
	return false
}

// tryDisableLeading must succeed before the shared port closes, because the recover command then takes the node for stopped.
func (r *runningNode) tryDisableLeading(ctx context.Context) bool {
	isDisabled, err := eventloop.Query(ctx, r.storeLoop, r.node.Store.TryDisableLeading)
	return isDisabled && err == nil
}

// shortenReplay waits for a checkpoint. One that has started continues after the end of ctx, up to the shutdown timeout.
func (r *runningNode) shortenReplay(ctx context.Context) {
	_, _ = eventloop.Await(ctx, func(done func(struct{}, error)) {
		r.storeLoop.Post(func() { r.node.Store.ShortenReplay(func() { done(struct{}{}, nil) }) })
	})
}

// hasSuccessor reports whether any other node could take a lease.
func (r *runningNode) hasSuccessor() bool {
	return slices.ContainsFunc(r.node.GetView().Nodes, func(record meta.NodeRecord) bool {
		return record.ID != r.id && record.IsLive && !record.IsReadOnly && record.Membership == meta.MembershipActive
	})
}
