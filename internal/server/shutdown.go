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
)

const (
	handoverPollInterval = 20 * time.Millisecond
	// handoverStallTimeout ends a handover that makes no progress, as when the other replicas are down.
	handoverStallTimeout = 3 * time.Second
	// requestGracePeriod outlasts a request with the default timeout. It ends streams that would stay open forever.
	requestGracePeriod = 6 * time.Second
)

// shutDown moves the node's work elsewhere. It returns early if ctx ends.
func (p *process) shutDown(ctx context.Context, front *frontend, r *runningNode) {
	ctx, cancel := context.WithTimeout(ctx, p.config.ShutdownTimeout)
	defer cancel()
	r.monitor.logger.Info("stopping")
	r.monitor.isStopping.Store(true)
	front.health.Shutdown()
	front.services.pipelines.StartDraining()
	r.node.StartDraining()
	r.waitForHandover(ctx)

	graceContext, cancel := context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.cache.saveWorkingSet(graceContext, 0) })
	context.AfterFunc(graceContext, func() { close(front.streamsEnded) })
	p.sockets.closeSockets() // No frontend follows, so a new caller must be refused instead of queued.
	front.finishRequests(ctx)
	front.waitForInlineGets(ctx)

	// The data service ends last, because the gateway reaches this node's replicas through it.
	ctx, cancel = context.WithTimeout(ctx, requestGracePeriod)
	defer cancel()
	r.data.Shutdown(ctx)
}

// waitForHandover returns when the node has no lease and does not lead the system group, or when that cannot happen.
func (r *runningNode) waitForHandover(ctx context.Context) {
	lowestCount, progressTime := math.MaxInt, time.Now()
	for r.hasSuccessor() && retry.SleepFor(ctx, handoverPollInterval) == nil {
		status, err := eventloop.Query(ctx, r.storeLoop, r.node.Store.GetStatus)
		remainingCount := status.LeaseCount
		if r.node.Member.CanHandOverLeadership() {
			remainingCount++
		}
		switch {
		case err != nil || remainingCount == 0:
			return
		case remainingCount < lowestCount:
			lowestCount, progressTime = remainingCount, time.Now()
		case time.Since(progressTime) > handoverStallTimeout:
			r.monitor.logger.Warn("stopping without a complete handover, because no other replica takes over", "lease_count", status.LeaseCount)
			return
		}
	}
}

// hasSuccessor reports whether any other node could take a lease.
func (r *runningNode) hasSuccessor() bool {
	return slices.ContainsFunc(r.node.GetView().Nodes, func(record meta.NodeRecord) bool {
		return record.ID != r.id && record.IsLive && record.Membership == meta.MembershipActive
	})
}
