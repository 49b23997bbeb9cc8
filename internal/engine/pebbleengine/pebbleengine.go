// Package pebbleengine implements engine.Engine on Pebble, with Pebble's write-ahead log disabled.
package pebbleengine

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark-db/tidemark/internal/engine"
)

// overloadCheckInterval is the period of load checks during an overload. No commit requests one then,
// and Pebble reports the end of its work before all metrics show it.
const overloadCheckInterval = 50 * time.Millisecond

// Engine is one Pebble database. Its first I/O error or corruption is final.
type Engine struct {
	config Config
	db     *pebble.DB

	failure atomic.Pointer[error]
	failed  chan struct{} // closed after failure is set

	// lastCommit is closed when the last background commit, and so every earlier one, has ended.
	lastCommit atomic.Pointer[chan struct{}]

	isOverloaded   atomic.Bool
	uncheckedBytes atomic.Uint64 // committed since the last load check that a commit requested
	checkRequests  chan struct{}
	closing        chan struct{}
	monitor        sync.WaitGroup
}

// Open opens the database in config.Directory, creating it if there is none, and locks the directory.
func Open(config Config) (*Engine, error) {
	if config.MemoryBytes < MinMemoryBytes {
		return nil, fmt.Errorf("engine MemoryBytes %d is below the minimum %d", config.MemoryBytes, MinMemoryBytes)
	}
	e := &Engine{
		config:        config,
		failed:        make(chan struct{}),
		checkRequests: make(chan struct{}, 1),
		closing:       make(chan struct{}),
	}
	noCommit := make(chan struct{})
	close(noCommit)
	e.lastCommit.Store(&noCommit)
	var err error
	if e.db, err = pebble.Open(config.Directory, e.newOptions()); err != nil {
		return nil, fmt.Errorf("open storage engine in %s: %w", config.Directory, err)
	}
	e.monitor.Go(e.monitorLoad)
	return e, nil
}

// NewBatch implements engine.Engine.
func (e *Engine) NewBatch() engine.Batch {
	return &batch{engine: e, inner: e.db.NewBatch(), spare: e.db.NewBatch()}
}

// NewIterator implements engine.Engine.
func (e *Engine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	if err := e.awaitCommits(); err != nil {
		return nil, err
	}
	if bytes.Compare(lower, upper) > 0 {
		upper = lower
	}
	inner, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, e.checkError(err)
	}
	return &iterator{engine: e, inner: inner}, nil
}

// Flush implements engine.Engine. Pebble retries a failed flush forever; this returns the failure instead.
func (e *Engine) Flush() error {
	if err := e.awaitCommits(); err != nil {
		return err
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return e.checkError(err)
	}
	select {
	case <-flushed:
	case <-e.failed:
	}
	return e.getFailure()
}

// IsOverloaded implements engine.Engine.
func (e *Engine) IsOverloaded() bool { return e.isOverloaded.Load() }

// GetDiskBytes returns the size of the engine's files.
func (e *Engine) GetDiskBytes() uint64 { return e.db.Metrics().DiskSpaceUsage() }

// Close discards the commits that were not flushed. Iterators must be closed first, and no call may follow.
func (e *Engine) Close() error {
	<-*e.lastCommit.Load()
	close(e.closing)
	e.monitor.Wait()
	return e.db.Close()
}

// monitorLoad maintains isOverloaded. It has its own goroutine because Pebble's event callbacks hold the
// mutex that Metrics needs.
func (e *Engine) monitorLoad() {
	for {
		var nextCheck <-chan time.Time
		if e.isOverloaded.Load() {
			nextCheck = time.After(overloadCheckInterval)
		}
		select {
		case <-e.closing:
			return
		case <-e.checkRequests:
		case <-nextCheck:
		}
		e.isOverloaded.Store(e.isBehind(e.db.Metrics()))
	}
}

// isBehind counts a backlog only while Pebble works on it. Pebble picks compactions by measures of its own,
// and may leave any number of sublevels alone until further commits arrive.
func (e *Engine) isBehind(metrics *pebble.Metrics) bool {
	levelZero := &metrics.Levels[0]
	hasBacklog := levelZero.Sublevels >= overloadSublevelCount && levelZero.FillFactor >= overloadFillFactor
	return metrics.Compact.NumInProgress > 0 && hasBacklog ||
		metrics.Flush.NumInProgress > 0 && metrics.MemTable.Size >= overloadMemTableCount*e.config.getMemTableBytes()
}

func (e *Engine) requestLoadCheck() {
	select {
	case e.checkRequests <- struct{}{}:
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
		close(e.failed)
	}
}

func (e *Engine) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}
