package server

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/store"
)

const memoryLimitCheckInterval = 2 * time.Second

// fitMemoryBudget returns the most of configuredBytes that leaves a node its margin below limitBytes.
// A node can exceed its budget by a quarter, and by half below smallBudgetBytes.
func fitMemoryBudget(configuredBytes, limitBytes int64) int64 {
	const smallBudgetBytes = 512 << 20
	fittingBytes := limitBytes / 5 * 4
	if fittingBytes < smallBudgetBytes {
		fittingBytes = limitBytes / 3 * 2
	}
	return min(configuredBytes, max(fittingBytes, minMemoryBytes))
}

// memoryBudget lowers --memory to what the container or the machine allows.
type memoryBudget struct {
	configuredBytes int64
	readLimitBytes  func() int64
	logger          *slog.Logger
	// currentBytes is the last result of updateBytes.
	currentBytes int64
}

// updateBytes returns the budget under the current limit, and logs a change.
func (b *memoryBudget) updateBytes() int64 {
	limitBytes, previousBytes := b.readLimitBytes(), cmp.Or(b.currentBytes, b.configuredBytes)
	if limitBytes == 0 { // The files cannot be read, as outside Linux or without a free descriptor.
		b.currentBytes = previousBytes
	} else if b.currentBytes = fitMemoryBudget(b.configuredBytes, limitBytes); b.currentBytes != previousBytes {
		b.logger.Warn("adapting --memory to the limit of the container or machine", "memory", humanize.IBytes(uint64(b.configuredBytes)),
			"limit", humanize.IBytes(uint64(limitBytes)), "budget", humanize.IBytes(uint64(b.currentBytes)))
	}
	return b.currentBytes
}

// followLimit calls applyPlan at each change of the budget of a node that has started with initialBytes, until ctx ends.
func (b *memoryBudget) followLimit(ctx context.Context, initialBytes int64, applyPlan func(memoryPlan)) {
	for appliedBytes := initialBytes; retry.SleepFor(ctx, memoryLimitCheckInterval) == nil; appliedBytes = b.currentBytes {
		if b.updateBytes() != appliedBytes {
			applyPlan(planMemory(b.currentBytes))
		}
	}
}

// applyMemoryPlan resizes each part of a running node whose size is derived from the budget.
func (p *process) applyMemoryPlan(plan memoryPlan, r *runningNode, front *frontend, disks *storage) {
	disks.engine.LimitCache(plan.engineBytes)
	disks.engine.LimitIndexes(plan.indexBytes)
	r.storeLoop.Post(func() {
		r.node.Store.LimitMemory(store.MemoryLimits{
			BufferBytes: plan.bufferBytes, RetainedLogBytes: plan.retainedLogBytes, CopiedRecordBytes: plan.copiedRecordBytes,
			PendingBytes: plan.pendingBytes, MinWindowBytes: plan.minWindowBytes, IncomingSnapshotBytes: plan.intakeBytes,
		})
	})
	r.node.Store.GetFeed().LimitMemory(int(min(plan.bufferBytes, p.memory.bufferBytes)))
	r.node.LimitQueues(plan.inboxBytes, plan.intakeBytes)
	r.transport.SetBacklogBytes(plan.backlogBytes)
	r.gateway.SetGatewayLimits(plan.gatewayBytes, plan.watchCount)
	r.backup.LimitMemory(plan.totalBytes)
	front.watchMemory.SetLimit(plan.watchBytes)
	// SetLimit resets the soft limit of a pool, so it precedes the limiter.
	r.data.GetMemory().SetLimit(plan.clientBytes)
	front.gatewayMemory.SetLimit(plan.clientBytes)
	p.limiter.applyPlan(plan)
	connections := planDescriptors(p.descriptors.descriptorCount, plan.totalBytes).connections
	front.connections.SetLimits(connections.SlotCount, connections.BufferBytes)
	if p.config.onMemoryPlan != nil {
		p.config.onMemoryPlan(front, disks)
	}
}
