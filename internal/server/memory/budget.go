package memory

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tidemark-db/tidemark/internal/base/retry"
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
	return min(configuredBytes, max(fittingBytes, MinBudgetBytes))
}

// Budget lowers --memory to what the container or the machine allows.
type Budget struct {
	configuredBytes int64
	readLimitBytes  func() int64
	logger          *slog.Logger
	// currentBytes is the last result of UpdateBytes.
	currentBytes int64
}

// NewBudget takes --memory, and a function that returns the limit of the container or machine, or zero if that is unknown.
func NewBudget(configuredBytes int64, readLimitBytes func() int64, logger *slog.Logger) *Budget {
	return &Budget{configuredBytes: configuredBytes, readLimitBytes: readLimitBytes, logger: logger}
}

// UpdateBytes returns the budget under the current limit, and logs a change.
func (b *Budget) UpdateBytes() int64 {
	limitBytes, previousBytes := b.readLimitBytes(), cmp.Or(b.currentBytes, b.configuredBytes)
	if limitBytes == 0 { // The files cannot be read, as outside Linux or without a free descriptor.
		b.currentBytes = previousBytes
	} else if b.currentBytes = fitMemoryBudget(b.configuredBytes, limitBytes); b.currentBytes != previousBytes {
		b.logger.Warn("adapting --memory to the limit of the container or machine", "memory", humanize.IBytes(uint64(b.configuredBytes)),
			"limit", humanize.IBytes(uint64(limitBytes)), "budget", humanize.IBytes(uint64(b.currentBytes)))
	}
	return b.currentBytes
}

// FollowLimit calls applyPlan at each change of the budget of a node that has started with initialBytes, until ctx ends.
func (b *Budget) FollowLimit(ctx context.Context, initialBytes int64, applyPlan func(Plan)) {
	for appliedBytes := initialBytes; retry.SleepFor(ctx, memoryLimitCheckInterval) == nil; appliedBytes = b.currentBytes {
		if b.UpdateBytes() != appliedBytes {
			applyPlan(NewPlan(b.currentBytes))
		}
	}
}
