package pebbleengine

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// chunkBytes is how much of a table is handed to the disk at a time. A sync of the log waits for at most one chunk per writer.
	chunkBytes = 1 << 20
	// busyShareDivisor is the reciprocal of the share of the time that all writers of tables may take together.
	busyShareDivisor = 2
	// maxPause bounds the time for which past work delays a writer.
	maxPause = time.Second
	// urgentSublevelCount ends the pauses of compactions, well before the backlog is an overload.
	urgentSublevelCount = 28
	// So do urgentPinnedBytes of removed tables. A compaction keeps all tables that existed at its start.
	urgentPinnedBytes = 16 * engine.MaxTableBytes
)

// pacer keeps the writers of tables from filling the disk's queue, or taking the processors, whatever their speed.
//
// Each writer is charged the elapsed time of its chunks, which includes its reads, its computation and its wait for the disk.
// A checkpoint never pauses, so merges and compactions get what it leaves. It is safe for concurrent use.
// journal/background-pacing.md has the measurements.
type pacer struct {
	// closing ends all pauses.
	closing <-chan struct{}

	mutex sync.Mutex
	// paidAt is when the work so far will be within its share of the time.
	paidAt time.Time
}

// chargeWork records work that has lasted from startedAt until now, and returns the pause that should follow it.
func (p *pacer) chargeWork(startedAt time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	pause := min(max(p.paidAt.Sub(now), startedAt.Sub(now))+busyShareDivisor*now.Sub(startedAt), maxPause)
	p.paidAt = now.Add(pause)
	return pause
}

// sleepFor returns false if the engine closes first.
func (p *pacer) sleepFor(duration time.Duration) bool {
	select {
	case <-p.closing:
		return false
	case <-time.After(duration):
		return true
	}
}

// paceTable returns a file whose writer, a long task, pauses between chunks, except while isUrgent returns true.
func (p *pacer) paceTable(file vfs.File, isUrgent func() bool) vfs.File {
	return &pacedTable{File: file, pacer: p, isUrgent: isUrgent, resumedAt: time.Now()}
}

type pacedTable struct {
	vfs.File
	pacer     *pacer
	isUrgent  func() bool
	resumedAt time.Time
}

// SyncTo starts the write of a chunk, after it has waited for that of the previous one.
func (t *pacedTable) SyncTo(length int64) (isFullSync bool, err error) {
	isUrgent := t.isUrgent()
	if isFullSync, err = t.File.SyncTo(length); !isUrgent && !isFullSync && err == nil {
		// The pause would hide the disk's time.
		isFullSync, err = t.File.SyncTo(length)
	}
	if pause := t.pacer.chargeWork(t.resumedAt); !isUrgent {
		processors.PauseLongTask(pause, func() { t.pacer.sleepFor(pause) })
	}
	t.resumedAt = time.Now()
	return isFullSync, err
}

// Close charges the last chunk, and the sync of the file.
func (t *pacedTable) Close() error {
	defer t.pacer.chargeWork(t.resumedAt)
	return t.File.Close()
}

func isCompactionUrgent(metrics *pebble.Metrics) bool {
	isPinning := metrics.Compact.NumInProgress > 0 && metrics.Table.ZombieSize >= urgentPinnedBytes
	return isPinning || metrics.Levels[0].Sublevels >= urgentSublevelCount
}

// pacingFS paces the tables that Pebble's compactions write, and makes Pebble's work on tables a long task.
type pacingFS struct {
	vfs.FS
	engine *Engine
}

func (fs pacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != diskspace.CategoryCompaction {
		return file, err
	}
	processors.StartLongTask()
	file = countedFile{file, &fs.engine.writtenBytes[engine.PurposeCompaction]}
	return compactionTable{fs.engine.pacer.paceTable(file, fs.engine.isCompactionUrgent.Load), sync.OnceFunc(processors.EndLongTask)}, nil
}

// Remove takes several milliseconds for a table.
func (fs pacingFS) Remove(name string) error {
	if !strings.HasSuffix(name, ".sst") {
		return fs.FS.Remove(name)
	}
	return processors.RunLongTask(func() error { return fs.FS.Remove(name) })
}

func (fs pacingFS) Unwrap() vfs.FS { return fs.FS }

type compactionTable struct {
	vfs.File
	endLongTask func()
}

func (t compactionTable) Close() error {
	defer t.endLongTask()
	return t.File.Close()
}
