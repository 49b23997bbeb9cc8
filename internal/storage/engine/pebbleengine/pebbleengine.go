// Package pebbleengine implements engine.Engine on Pebble, whose write-ahead log and memtables it does not use.
package pebbleengine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/syncmarker"
)

// overloadCheckInterval is the period of load checks during an overload or urgent compactions. No ingestion requests one then,
// and Pebble reports the end of its work before all metrics show it.
const overloadCheckInterval = 50 * time.Millisecond

// Engine is one Pebble database. Its first I/O error or corruption is final.
type Engine struct {
	config  Config
	options *pebble.Options
	db      *pebble.DB
	// manifestMarker belongs to the holder of Pebble's manifest lock.
	manifestMarker *syncmarker.Marker

	maxTableBytes int
	// releaseCache undoes the last LimitCache, or is nil.
	releaseCache func()
	// reservedCacheBytes is what the last LimitCache has taken from the block cache.
	reservedCacheBytes atomic.Int64

	failure atomic.Pointer[error]
	// lastTableNumber names the tables of ingestions.
	lastTableNumber   atomic.Uint64
	files             *tableFiles
	plainFiles        plainFiles
	indirectSeekCount atomic.Uint64
	visibility        visibility
	writtenBytes      [engine.PurposeCount]atomic.Uint64

	// areCheckpointsCancelled is set by CancelCheckpoints.
	areCheckpointsCancelled atomic.Bool

	// commitMutex keeps ingestions and excises out of the slice that is being rewritten.
	commitMutex  sync.RWMutex
	tableChanges chan struct{}
	rewriteCount atomic.Uint64
	isDiskLow    atomic.Bool
	// properties belongs to the rewrites' goroutine. It has the tables with deletions or long keys.
	properties map[pebble.TableNum]tableProperties
	// samples belongs to it too. It has the tables that newer ones overlap.
	samples map[pebble.TableNum]tableSample
	// spanSizes belongs to it too.
	spanSizes spanSizeCache
	// nextMovedKey belongs to it too. It is where shrinkUpperLevels continues.
	nextMovedKey []byte
	// ingestedEntryCount counts the entries in rewritableSpan that have become visible since Open.
	ingestedEntryCount atomic.Uint64

	compactions runningCompactions
	// lacksCompactionSpace is true if the last compaction has failed for lack of space.
	lacksCompactionSpace atomic.Bool

	isOverloaded, isCompactionUrgent, hasPinnedTables atomic.Bool
	pacer                                             pacer

	checkRequests, compactionEnds chan struct{}
	closing                       chan struct{}
	monitor                       sync.WaitGroup
}

// Open opens the database in config.Directory, creating it if there is none, and locks the directory.
// No other process may be using it.
func Open(config Config) (*Engine, error) {
	if config.MemoryBytes < MinMemoryBytes {
		return nil, fmt.Errorf("engine MemoryBytes %d is below the minimum %d", config.MemoryBytes, MinMemoryBytes)
	}
	config.MaxOpenFiles = cmp.Or(config.MaxOpenFiles, maxPebbleFileCount)
	e := &Engine{
		config:         config,
		checkRequests:  make(chan struct{}, 1),
		compactionEnds: make(chan struct{}, 1),
		tableChanges:   make(chan struct{}, 1),
		closing:        make(chan struct{}),
	}
	e.pacer.closing, e.plainFiles.deletionRequests = e.closing, make(chan struct{}, 1)
	e.maxTableBytes = chooseMaxTableBytes(config)
	e.options = e.newOptions()
	defer e.options.Cache.Unref() // The database holds its own reference until Close.
	// Pebble needs space to open, which these files may hold.
	staging := config.FS.PathJoin(config.Directory, stagingName)
	err := errors.Join(config.FS.RemoveAll(staging), e.freeScratchSpace())
	if err == nil {
		err = e.checkManifest()
	}
	if err == nil {
		e.db, err = pebble.Open(config.Directory, e.options)
	}
	if err != nil {
		return nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	e.files = &tableFiles{
		fs: config.FS, directory: config.Directory, options: e.options.MakeReaderOptions(), files: map[uint64]*tableFile{},
		maxOpenCount: int64(config.MaxOpenFiles - e.options.MaxOpenFiles),
	}
	e.LimitIndexes(cmp.Or(config.IndexBytes, config.MemoryBytes))
	if err = cmp.Or(config.FS.MkdirAll(staging, 0o700), e.loadPlainFiles()); err == nil {
		err = e.publishState()
	}
	if err != nil {
		return nil, errors.Join(err, e.db.Close())
	}
	e.monitor.Go(e.followCompactions)
	e.monitor.Go(e.monitorLoad)
	e.monitor.Go(e.runRewrites)
	e.monitor.Go(e.runDeletions)
	return e, nil
}

// Excise implements engine.Engine.
func (e *Engine) Excise(lower, upper []byte) error {
	defer e.requestLoadCheck()
	e.commitMutex.RLock()
	defer e.commitMutex.RUnlock()
	return e.applyChange(func() error { return e.db.Excise(context.Background(), pebble.KeyRange{Start: lower, End: upper}) })
}

// LimitCache sets the size of the block cache to sizeBytes, up to Config.MemoryBytes. One goroutine at a time may call it.
func (e *Engine) LimitCache(sizeBytes int64) {
	if e.releaseCache != nil {
		e.releaseCache() // Two reservations at once could evict every block.
	}
	e.reservedCacheBytes.Store(max(e.config.MemoryBytes-sizeBytes, 0))
	e.releaseCache = e.options.Cache.Reserve(int(e.reservedCacheBytes.Load()))
}

// GetCacheLimitBytes returns the size up to which the block cache fills.
func (e *Engine) GetCacheLimitBytes() int64 {
	return e.config.MemoryBytes - e.reservedCacheBytes.Load()
}

// LimitIndexes replaces Config.IndexBytes. An index that is in use stays loaded.
func (e *Engine) LimitIndexes(sizeBytes int64) { e.files.maxBytes.Store(sizeBytes) }

// IsOverloaded implements engine.Engine.
func (e *Engine) IsOverloaded() bool { return e.isOverloaded.Load() }

// GetDiskBytes returns the size of the engine's files.
func (e *Engine) GetDiskBytes() uint64 {
	return e.db.Metrics().DiskSpaceUsage() + uint64(e.plainFiles.totalBytes.Load())
}

// EstimateTableBytes implements engine.Engine.
func (e *Engine) EstimateTableBytes(first, last []byte) (int64, error) {
	sizeBytes, err := e.db.EstimateDiskUsage(first, last)
	return int64(sizeBytes), err
}

// GetFreeBytes implements engine.Engine. It reports no limit if the file system does not.
func (e *Engine) GetFreeBytes() int64 {
	usage, err := e.config.FS.GetDiskUsage(e.config.Directory)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes)
}

// Close must follow that of all iterators and ingestions, and no call may follow it.
func (e *Engine) Close() error {
	close(e.closing)
	e.monitor.Wait()
	e.files.buildLevels(nil)
	e.files.closeObsoleteFiles()
	e.plainFiles.current.releaseSet()
	defer e.deleteObsoleteFiles()
	return errors.Join(e.visibility.current.Swap(nil).releaseReference(), e.db.Close())
}

// monitorLoad maintains isOverloaded. It has its own goroutine because Pebble's event callbacks hold the
// mutex that Metrics needs.
func (e *Engine) monitorLoad() {
	for {
		var nextCheck <-chan time.Time
		if e.isOverloaded.Load() || e.isCompactionUrgent.Load() {
			nextCheck = time.After(overloadCheckInterval)
		}
		select {
		case <-e.closing:
			return
		case <-e.checkRequests:
		case <-nextCheck:
		}
		metrics := e.db.Metrics()
		e.isOverloaded.Store(e.isBehind(metrics))
		e.isCompactionUrgent.Store(isCompactionUrgent(metrics))
		e.hasPinnedTables.Store(arePinnedTablesGrowing(metrics))
	}
}

// isBehind counts a backlog only while Pebble works on it. Pebble picks compactions by measures of its own,
// and may leave any number of sublevels alone until further tables arrive. Compactions that lack space are no such work:
// they are repeated without a pause, and only the writes that delete rows can let them succeed.
func (e *Engine) isBehind(metrics *pebble.Metrics) bool {
	levelZero := &metrics.Levels[0]
	hasBacklog := levelZero.Sublevels >= overloadSublevelCount && levelZero.FillFactor >= overloadFillFactor
	return metrics.Compact.NumInProgress > 0 && hasBacklog && !e.lacksCompactionSpace.Load()
}

func (e *Engine) requestLoadCheck() { sendSignal(e.checkRequests) }

func (e *Engine) handleTableChange() {
	e.requestLoadCheck()
	sendSignal(e.tableChanges)
}

func sendSignal(signals chan struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// checkError returns nil for a nil err. Otherwise it fails the engine and returns its first failure.
func (e *Engine) checkError(err error) error {
	if err == nil {
		return nil
	}
	e.recordFailure(err)
	return e.getFailure()
}

func (e *Engine) recordFailure(cause error) {
	err := fmt.Errorf("storage engine in %s failed: %w", e.config.Directory, cause)
	if e.failure.CompareAndSwap(nil, &err) {
		e.config.OnFatalError(err)
	}
}

func (e *Engine) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
