package member

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// maxSyncWaiters bounds the work that a member accepts while its disk is stalled.
const maxSyncWaiters = 1024

// logWriter groups the member's records into syncs, one at a time.
type logWriter struct {
	*host
	// isDirty is true if a record that must be durable was appended after the last sync started.
	isDirty       bool
	syncStartedAt hlc.Instant // zero unless a sync is in progress
	// currentWaiters wait for the sync in progress, and nextWaiters for the one after it.
	currentWaiters, nextWaiters []func()
}

func (w *logWriter) appendDurably(record []byte) {
	w.Log.Append(record)
	w.isDirty = true
}

// runWhenDurable runs task once all records passed to appendDurably so far are durable. Tasks run in order.
func (w *logWriter) runWhenDurable(task func()) {
	switch {
	case w.isDirty:
		w.nextWaiters = append(w.nextWaiters, task)
	case w.isSyncing():
		w.currentWaiters = append(w.currentWaiters, task)
	default:
		task()
	}
}

// removeWhenDurable removes the segments below segment once they are redundant.
func (w *logWriter) removeWhenDurable(segment uint64) {
	w.runWhenDurable(func() {
		w.Executor.Go(func() {
			if err := w.Log.RemoveBefore(segment); err != nil {
				w.Executor.Post(func() { w.recordFatalError(fmt.Errorf("remove system log segments below %d: %w", segment, err)) })
			}
		})
	})
}

func (w *logWriter) isSyncing() bool { return w.syncStartedAt != 0 }

func (w *logWriter) needsSync() bool { return w.isDirty && !w.isSyncing() }

func (w *logWriter) isFull() bool { return len(w.currentWaiters)+len(w.nextWaiters) >= maxSyncWaiters }

func (w *logWriter) getSyncDuration(now hlc.Instant) time.Duration {
	if !w.isSyncing() {
		return 0
	}
	return now.Sub(w.syncStartedAt)
}

func (w *logWriter) startSync(now hlc.Instant) {
	w.isDirty, w.syncStartedAt = false, now
	w.currentWaiters, w.nextWaiters = w.nextWaiters, nil
	w.Log.Sync(w.BootMarker.TrackSync(func(_ meta.DiskCounter, err error) {
		w.Executor.PostPriorityTask(func() { w.finishSync(err) })
	}))
}

func (w *logWriter) finishSync(err error) {
	if err != nil {
		w.recordFatalError(fmt.Errorf("sync the system log: %w", err))
		return
	}
	waiters := w.currentWaiters
	w.syncStartedAt, w.currentWaiters = 0, nil
	for _, task := range waiters {
		task()
	}
}
