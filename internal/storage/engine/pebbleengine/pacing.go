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
	// A log whose syncs take slowSyncDuration on average is slow. That is half of what can degrade a node.
	// The average covers about syncAveragingPeriod, and is void after maxPause without a sync.
	slowSyncDuration, syncAveragingPeriod = 20 * time.Millisecond, 200 * time.Millisecond
	// Deferrable writers pause once all writers together take a busyShareDivisor-th of the time.
	// A slow log lowers that share, and that of urgent writers, by up to maxSlowdown.
	busyShareDivisor, maxSlowdown = 2, 4
	// From saturatedSyncDuration on, only one writer at a time has a chunk on the disk.
	saturatedSyncDuration = 150 * time.Millisecond
	// maxPause bounds the time for which past work delays a writer.
	maxPause = time.Second
	// urgentSublevelCount ends the pauses of compactions, well before the backlog is an overload.
	urgentSublevelCount = 28
	// So do urgentPinnedBytes of removed tables. A compaction keeps all tables that existed at its start.
	// A slice of a merge does too, so its pauses end as well. Otherwise the urgent compactions would take all its time.
	urgentPinnedBytes = 16 * engine.MaxTableBytes
)

// priority decides when a writer of tables pauses.
type priority int

const (
	// priorityDeferrable gets what the other writers leave of a share of the time.
	priorityDeferrable priority = iota
	// priorityUrgent pauses only while the log is slow. All such writers together then take at most the time of one.
	priorityUrgent
	// priorityRequired never pauses. A checkpoint writes as much as the log, and writes would wait for a slower one.
	priorityRequired
)

func selectPriority(isUrgent bool) priority {
	if isUrgent {
		return priorityUrgent
	}
	return priorityDeferrable
}

// pacer keeps the writers of tables from delaying the log's syncs, or taking the processors, whatever their speed.
//
// Each writer is charged the elapsed time of its chunks, which includes its reads, its computation and its wait for the disk.
// It is safe for concurrent use. journal/background-pacing.md has the measurements.
type pacer struct {
	// closing ends all pauses.
	closing <-chan struct{}

	mutex sync.Mutex
	// lastChunkDone is closed once the last writer that has called acquireDisk on a very slow disk has released it. It may be nil.
	lastChunkDone chan struct{}
	// allWork is charged by every writer, and urgentWork by those of priorityUrgent while the log is slow.
	allWork, urgentWork timeAccount
	meanSyncDuration    time.Duration
	lastSyncAt          time.Time
}

// timeAccount limits work to a share of the time.
type timeAccount struct {
	// paidAt is when the work so far will be within its share.
	paidAt time.Time
}

// chargeWork records work from startedAt until now, and returns the pause that keeps it to a divisor-th of the time.
func (a *timeAccount) chargeWork(startedAt, now time.Time, divisor float64) time.Duration {
	cost := time.Duration(divisor * float64(now.Sub(startedAt)))
	pause := min(max(a.paidAt.Sub(now), startedAt.Sub(now))+cost, maxPause)
	a.paidAt = now.Add(pause)
	return pause
}

// RecordLogSync takes the duration of each sync of the log that shares the engine's disk. It is safe for concurrent use.
func (e *Engine) RecordLogSync(duration time.Duration) { e.pacer.recordSync(duration) }

func (p *pacer) recordSync(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	weight := min(float64(now.Sub(p.lastSyncAt))/float64(syncAveragingPeriod), 1)
	p.meanSyncDuration += time.Duration(weight * float64(duration-p.meanSyncDuration))
	p.lastSyncAt = now
}

// getSlowdownLocked returns 1 for a log that is not slow.
func (p *pacer) getSlowdownLocked(now time.Time) float64 {
	if now.Sub(p.lastSyncAt) > maxPause {
		return 1
	}
	return min(max(float64(p.meanSyncDuration)/float64(slowSyncDuration), 1), maxSlowdown)
}

// chargeWork records work that has lasted from startedAt until now, and returns the pause that should follow it.
func (p *pacer) chargeWork(startedAt time.Time, workPriority priority) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	slowdown := p.getSlowdownLocked(now)
	pause := p.allWork.chargeWork(startedAt, now, busyShareDivisor*slowdown)
	switch {
	case workPriority == priorityDeferrable:
		return pause
	case workPriority == priorityUrgent && slowdown > 1:
		return p.urgentWork.chargeWork(startedAt, now, slowdown)
	}
	return 0
}

// acquireDisk lets one writer at a time wait for a disk on which the log is very slow, so that a sync waits for only one chunk.
func (p *pacer) acquireDisk() (release func()) {
	p.mutex.Lock()
	if p.getSlowdownLocked(time.Now()) == 1 || p.meanSyncDuration < saturatedSyncDuration {
		p.mutex.Unlock()
		return func() {}
	}
	previousDone, done := p.lastChunkDone, make(chan struct{})
	p.lastChunkDone = done
	if p.mutex.Unlock(); previousDone != nil {
		<-previousDone
	}
	return func() { close(done) }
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

// paceTable returns a file whose writer, a long task, pauses between chunks as its current priority requires.
func (p *pacer) paceTable(file vfs.File, getPriority func() priority) vfs.File {
	return &pacedTable{File: file, pacer: p, getPriority: getPriority, resumedAt: time.Now()}
}

type pacedTable struct {
	vfs.File
	pacer       *pacer
	getPriority func() priority
	resumedAt   time.Time
	// hasPaused is true if a pause has followed the last chunk.
	hasPaused bool
}

// SyncTo starts the write of a chunk, after it has waited for that of the previous one.
func (t *pacedTable) SyncTo(length int64) (isFullSync bool, err error) {
	workPriority, releaseDisk := t.getPriority(), t.pacer.acquireDisk()
	isFullSync, err = t.File.SyncTo(length)
	if (workPriority == priorityDeferrable || t.hasPaused) && !isFullSync && err == nil {
		// The pause would hide the disk's time.
		isFullSync, err = t.File.SyncTo(length)
	}
	releaseDisk()
	pause := t.pacer.chargeWork(t.resumedAt, workPriority)
	if t.hasPaused = pause > 0; t.hasPaused {
		processors.PauseLongTask(pause, func() { t.pacer.sleepFor(pause) })
	}
	t.resumedAt = time.Now()
	return isFullSync, err
}

// SyncData follows the last chunk.
func (t *pacedTable) SyncData() error {
	defer t.pacer.acquireDisk()()
	return t.File.SyncData()
}

// Close charges the last chunk, and the sync of the file.
func (t *pacedTable) Close() error {
	defer t.pacer.chargeWork(t.resumedAt, t.getPriority())
	return t.File.Close()
}

func (e *Engine) getCompactionPriority() priority { return selectPriority(e.isCompactionUrgent.Load()) }

func isCompactionUrgent(metrics *pebble.Metrics) bool {
	return arePinnedTablesGrowing(metrics) || metrics.Levels[0].Sublevels >= urgentSublevelCount
}

func arePinnedTablesGrowing(metrics *pebble.Metrics) bool {
	return metrics.Compact.NumInProgress > 0 && metrics.Table.ZombieSize >= urgentPinnedBytes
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
	return compactionTable{fs.engine.pacer.paceTable(file, fs.engine.getCompactionPriority), sync.OnceFunc(processors.EndLongTask)}, nil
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
