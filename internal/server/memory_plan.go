package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/server/memory"
	"github.com/tidemark-db/tidemark/internal/server/monitor"
)

// applyMemoryPlan resizes each part of a running node whose size is derived from the budget.
func (p *process) applyMemoryPlan(plan memory.Plan, r *runningNode, front *servers, disks *storage) {
	disks.engine.LimitCache(plan.EngineBytes)
	disks.engine.LimitIndexes(plan.IndexBytes)
	r.storeLoop.Post(func() {
		r.node.Store.LimitMemory(store.MemoryLimits{
			BufferBytes: plan.BufferBytes, RetainedLogBytes: plan.RetainedLogBytes, CopiedRecordBytes: plan.CopiedRecordBytes,
			PendingBytes: plan.PendingBytes, MinWindowBytes: plan.MinWindowBytes, IncomingSnapshotBytes: plan.IntakeBytes,
		})
	})
	r.node.Store.GetFeed().LimitMemory(int(min(plan.BufferBytes, p.plan.BufferBytes)))
	r.node.LimitQueues(plan.InboxBytes, plan.IntakeBytes)
	r.transport.SetBacklogBytes(plan.BacklogBytes)
	r.gateway.SetGatewayLimits(plan.GatewayBytes, plan.WatchCount)
	r.backup.LimitMemory(plan.TotalBytes)
	front.watchMemory.SetLimit(plan.WatchBytes)
	// SetLimit resets the soft limit of a pool, so it precedes the limiter.
	r.data.GetMemory().SetLimit(plan.ClientBytes)
	front.gatewayMemory.SetLimit(plan.ClientBytes)
	p.limiter.ApplyPlan(plan)
	connections := memory.NewDescriptorPlan(p.descriptors.DescriptorCount, plan.TotalBytes).Connections
	front.connections.SetLimits(connections.SlotCount, connections.BufferBytes)
	if p.config.onMemoryPlan != nil {
		p.config.onMemoryPlan(front, r, disks)
	}
}

// registerPool makes a pool follow the heap's headroom, and exports its use.
func (p *process) registerPool(registry prometheus.Registerer, protocol string, pool *budget.Pool) {
	p.limiter.AddRequestPool(pool)
	monitor.RegisterPoolMetric(registry, protocol, pool)
}
