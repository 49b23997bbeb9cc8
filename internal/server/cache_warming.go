package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/server/warmup"
)

const (
	// workingSetSaveInterval bounds the age of the keys that a node loads after a crash.
	workingSetSaveInterval = 10 * time.Minute
	// workingSetSavePause follows each chunk of a periodic save, which limits it to about 30 MiB/s.
	workingSetSavePause = 2 * time.Millisecond
	// A cache is small if the node's replicas have more than smallCacheFactor times its size.
	smallCacheFactor = 2
)

// cacheKeeper loads the read cache at start, and saves its working set for the next start. It is safe for concurrent use.
type cacheKeeper struct {
	warmer    warmup.Warmer
	logger    *slog.Logger
	isLoaded  atomic.Bool
	saveMutex sync.Mutex
}

func (p *process) newCacheKeeper(r *runningNode, logger *slog.Logger) *cacheKeeper {
	data := r.node.Store.GetData()
	isCacheSmall := r.node.Store.SumReplicaBytes() > smallCacheFactor*p.plan.CacheBytes // The store's thread does not run yet.
	hasCapacity := func() bool {
		if !data.GetCache().HasCapacity() {
			p.limiter.ExtendCacheLoan()
		}
		return data.GetCache().HasCapacity()
	}
	return &cacheKeeper{logger: logger, warmer: warmup.Warmer{
		Data: data, Path: p.directory.GetWorkingSetPath(), HasCapacity: hasCapacity, IsCacheSmall: isCacheSmall,
		GetPause: r.storeLoop.GetQueueDelay, // After a restart of all nodes, elections need the processors more.
	}}
}

// loadAndSave returns when ctx ends.
func (k *cacheKeeper) loadAndSave(ctx context.Context, r *runningNode) {
	startTime := time.Now()
	rangeStarts, err := eventloop.Query(ctx, r.storeLoop, func() (starts [][]byte) {
		r.node.Store.VisitReadableReplicas(func(info meta.RangeInfo, _, _ hlc.Timestamp) { starts = append(starts, info.Descriptor.Span.Start) })
		return starts
	})
	if err == nil {
		err = k.warmer.Load(ctx, rangeStarts)
	}
	switch {
	case ctx.Err() != nil:
		return
	case err != nil:
		k.logger.Warn("cannot load the read cache; reads will fill it", "error", err)
	case len(rangeStarts) > 0:
		k.logger.Info("loaded the read cache", "row_count", k.warmer.Data.GetCacheStats().RowCount, "duration", time.Since(startTime).Round(time.Millisecond))
	}
	k.isLoaded.Store(true)
	for retry.SleepFor(ctx, workingSetSaveInterval) == nil {
		k.saveWorkingSet(ctx, workingSetSavePause)
	}
}

// saveWorkingSet does nothing until the load has ended, so a stop during the load keeps the previous file.
func (k *cacheKeeper) saveWorkingSet(ctx context.Context, pause time.Duration) {
	k.saveMutex.Lock()
	defer k.saveMutex.Unlock()
	if !k.isLoaded.Load() {
		return
	}
	if err := k.warmer.Save(ctx, pause); err != nil {
		k.logger.Warn("cannot save the keys of the read cache; the next start will load others", "error", err)
	}
}
