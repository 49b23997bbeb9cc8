package pebbleengine

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// noCompactionSpaceFS delays each failure like package diskspace, so that a compaction is always in progress.
type noCompactionSpaceFS struct{ vfs.FS }

func (fs noCompactionSpaceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == diskspace.CategoryCompaction {
		time.Sleep(20 * time.Millisecond)
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

// Waiting cannot end that backlog, and the overload would refuse the deletes that can.
func TestCompactionsWithoutSpaceAreNoOverload(t *testing.T) {
	e, _ := openEngine(t, noCompactionSpaceFS{vfs.NewMem()})
	defer e.Close()
	for range 2 * overloadSublevelCount {
		testkit.RequireNoError(t, flushAscendingKeys(e, 0))
	}
	testkit.WaitUntil(t, testTimeout, "a compaction fails", func() bool { return e.db.Metrics().Compact.FailedCount > 0 })
	metrics := e.db.Metrics()
	// A repeated compaction may be about to start, and only the running one takes the backlog out of FillFactor.
	metrics.Compact.NumInProgress, metrics.Levels[0].FillFactor = 1, overloadFillFactor
	if sublevelCount := metrics.Levels[0].Sublevels; sublevelCount < overloadSublevelCount || e.isBehind(metrics) {
		t.Errorf("isBehind is %t at %d sublevels, expected false at %d or more", e.isBehind(metrics), sublevelCount, overloadSublevelCount)
	}
}
