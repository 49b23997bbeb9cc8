package nodelog

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
)

// Dependencies are a Writer's connections to the disk and to its thread.
type Dependencies struct {
	Log Log
	// BootMarker is that of Log, or nil.
	BootMarker *restartcheck.BootMarker
	Executor   eventloop.Executor
	Time       *hlc.ClusterClock
	// HandleSync runs on the Executor's thread after each sync. After an error, nothing becomes durable again.
	HandleSync func(counter meta.DiskCounter, err error)
}

// Writer appends records, and syncs them in groups. One sync runs at a time; the next collects whatever arrives meanwhile.
// T is the caller's description of work that waits for a sync. All methods are called on the Executor's thread.
type Writer[T any] struct {
	deps Dependencies

	// Durable has the work whose sync has completed, until the caller removes it.
	Durable Group[T]
	// open waits for the next sync, and syncing for the one in progress.
	open, syncing Group[T]
	// syncStartedAt is zero while no sync is in progress.
	syncStartedAt hlc.Instant
	// syncCount syncs have taken syncDuration since TakeMeanSync.
	syncCount    int
	syncDuration time.Duration
	// SizeBytes is the size of the records since the caller reset it for a checkpoint. The caller adds those that it replays.
	SizeBytes int64
	record    Record
}

// NewWriter returns a Writer for a log that the caller replays first.
func NewWriter[T any](deps Dependencies) Writer[T] { return Writer[T]{deps: deps} }

// AppendRecord adds a record to the log. It becomes durable with the next sync.
func (w *Writer[T]) AppendRecord(record *Record) {
	// The log takes an interface, so passing record itself would allocate it.
	w.record = *record
	w.SizeBytes += int64(w.deps.Log.AppendEncoded(&w.record))
	w.record = Record{}
}

// AwaitSync adds item to Durable once everything appended so far is durable.
func (w *Writer[T]) AwaitSync(item T) { w.open.Items = append(w.open.Items, item) }

// AfterSync is AwaitSync for a callback, which the caller runs after the items of its group.
func (w *Writer[T]) AfterSync(done func()) { w.open.Callbacks = append(w.open.Callbacks, done) }

// CanStartSync reports whether work waits for a sync, and none is in progress.
func (w *Writer[T]) CanStartSync() bool { return w.syncStartedAt == 0 && !w.open.isEmpty() }

// IsSyncing reports whether a sync is in progress.
func (w *Writer[T]) IsSyncing() bool { return w.syncStartedAt != 0 }

// IsIdle reports whether no work waits for a sync, or in Durable.
func (w *Writer[T]) IsIdle() bool {
	return w.syncStartedAt == 0 && w.open.isEmpty() && w.Durable.isEmpty()
}

// StartSync requires CanStartSync.
func (w *Writer[T]) StartSync(now hlc.Instant) {
	w.open, w.syncing, w.syncStartedAt = w.syncing, w.open, now
	w.deps.Log.Sync(w.deps.BootMarker.TrackSync(func(counter meta.DiskCounter, err error) {
		w.deps.Executor.PostPriorityTask(func() {
			// After a failed sync the kernel may have dropped the pages, and a retry would report success.
			if w.deps.HandleSync(counter, err); err != nil {
				return
			}
			w.syncDuration += w.deps.Time.ReadMonotonic().Sub(w.syncStartedAt)
			w.syncCount++
			w.syncStartedAt = 0
			w.syncing.moveTo(&w.Durable)
		})
	}))
}

// GetSyncAge returns how long the sync in progress has taken, or zero if there is none.
func (w *Writer[T]) GetSyncAge(now hlc.Instant) time.Duration {
	if w.syncStartedAt == 0 {
		return 0
	}
	return now.Sub(w.syncStartedAt)
}

// TakeMeanSync returns the mean duration of the syncs since its last call. The longest would make a healthy disk's outliers count.
// It counts a sync in progress if that raises the mean.
func (w *Writer[T]) TakeMeanSync(now hlc.Instant) time.Duration {
	count, total := time.Duration(w.syncCount), w.syncDuration
	w.syncCount, w.syncDuration = 0, 0
	return max(total/max(count, 1), (total+w.GetSyncAge(now))/(count+1))
}

// Group is the work that waits for one sync, in the order of its records.
type Group[T any] struct {
	Items     []T
	Callbacks []func()
}

// moveTo appends the group to other and empties it.
func (g *Group[T]) moveTo(other *Group[T]) {
	other.Items = append(other.Items, g.Items...)
	other.Callbacks = append(other.Callbacks, g.Callbacks...)
	g.Clear()
}

// Clear empties the group. It does not reuse the array of Callbacks.
func (g *Group[T]) Clear() {
	clear(g.Items)
	g.Items, g.Callbacks = g.Items[:0], nil
}

func (g *Group[T]) isEmpty() bool { return len(g.Items) == 0 && len(g.Callbacks) == 0 }
