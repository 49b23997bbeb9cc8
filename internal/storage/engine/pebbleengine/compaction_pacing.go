package pebbleengine

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
)

const (
	// A disk that takes longer than maxIdleWriteDuration for Options.BytesPerSync has a queue, in which the log's syncs wait too.
	// The compaction then pauses for pauseFactor times the excess.
	maxIdleWriteDuration = 10 * time.Millisecond
	pauseFactor          = 16
	maxPause             = time.Second
	// urgentSublevelCount ends the pauses, well before the backlog is an overload.
	urgentSublevelCount = 20
)

// pacingFS gives compactions only the bandwidth that the log, checkpoints and merges leave. After a bulk load they
// would otherwise fill the disk's queue for minutes (journal/history-storage.md).
type pacingFS struct {
	vfs.FS
	engine *Engine
}

func (fs pacingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || category != diskspace.CategoryCompaction {
		return file, err
	}
	return pacedTable{file, fs.engine}, nil
}

func (fs pacingFS) Unwrap() vfs.FS { return fs.FS }

type pacedTable struct {
	vfs.File
	engine *Engine
}

func (t pacedTable) SyncTo(length int64) (isFullSync bool, err error) {
	startedAt := time.Now()
	if isFullSync, err = t.File.SyncTo(length); !isFullSync && err == nil {
		// A call waits only for the writes that the previous one has started.
		isFullSync, err = t.File.SyncTo(length)
	}
	if excess := time.Since(startedAt) - maxIdleWriteDuration; excess > 0 {
		t.engine.pauseCompaction(min(pauseFactor*excess, maxPause))
	}
	return isFullSync, err
}

func (e *Engine) pauseCompaction(duration time.Duration) {
	if e.isCompactionUrgent.Load() {
		return
	}
	select {
	case <-e.closing:
	case <-time.After(duration):
	}
}
