package pebbleengine

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// compactionHookFS calls beforeCreate before a compaction creates a table.
type compactionHookFS struct {
	vfs.FS
	beforeCreate func()
}

func (fs *compactionHookFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == diskspace.CategoryCompaction {
		fs.beforeCreate()
	}
	return fs.FS.Create(name, category)
}

// blockedCompaction is a compaction of the tables that overlap row 0, which creates no table before resume is called.
type blockedCompaction struct {
	*spaceFixture
	resume func()
}

const blockedRowCount = 100

func startBlockedCompaction(t *testing.T) blockedCompaction {
	t.Helper()
	return startBlockedCompactionOf(t, func(f *spaceFixture) {
		f.changeRows(0, blockedRowCount, 1, 100)
		f.changeRows(0, blockedRowCount, 2, 100)
		f.changeRows(blockedRowCount, 2*blockedRowCount, 1, 100)
	})
}

func startBlockedCompactionOf(t *testing.T, writeRows func(*spaceFixture)) blockedCompaction {
	t.Helper()
	started, resumed, result := make(chan struct{}, 1), make(chan struct{}), make(chan error)
	e := openWithSmallTables(t, &compactionHookFS{vfs.NewMem(), func() { sendSignal(started); <-resumed }})
	c := blockedCompaction{newSpaceFixtureOf(t, e), sync.OnceFunc(func() { close(resumed) })}
	writeRows(c.spaceFixture)
	go func() {
		result <- e.db.Compact(context.Background(), makeBaseKey(0), makeBaseKey(1), false)
	}()
	t.Cleanup(func() { c.resume(); testkit.RequireNoError(t, <-result) })
	<-started
	return c
}

func (c blockedCompaction) startRewrite(start, end int) <-chan error {
	result := make(chan error, 1)
	go func() {
		tables, err := c.listTables()
		result <- errors.Join(err, c.rewriteSpan(pebble.KeyRange{Start: makeBaseKey(start), End: makeBaseKey(end)}, tables))
	}()
	return result
}

func (c blockedCompaction) requireOneRewrite(result <-chan error) {
	c.t.Helper()
	testkit.WaitUntil(c.t, testTimeout, "the rewrite ends", func() bool { return len(result) > 0 })
	if testkit.RequireNoError(c.t, <-result); c.GetRewriteCount() != 1 {
		c.t.Errorf("GetRewriteCount is %d, expected 1", c.GetRewriteCount())
	}
}

func TestRewriteDoesNotCancelARunningCompaction(t *testing.T) {
	c := startBlockedCompaction(t)
	result := c.startRewrite(10, 20)
	time.Sleep(2 * compactionPollInterval) // A rewrite that does not wait ends in this time.
	c.resume()
	c.requireOneRewrite(result)
	testkit.WaitUntil(t, testTimeout, "the compaction ends", func() bool { return c.db.Metrics().Compact.NumInProgress == 0 })
	if cancelledCount := c.db.Metrics().Compact.CancelledCount; cancelledCount != 0 {
		t.Errorf("CancelledCount is %d, expected 0", cancelledCount)
	}
	checkBaseRowCount(t, c.Engine, len(c.rows))
}

func TestRewriteDoesNotWaitForACompactionOfOtherKeys(t *testing.T) {
	c := startBlockedCompaction(t)
	c.requireOneRewrite(c.startRewrite(blockedRowCount, 2*blockedRowCount))
}

func TestRewriteStopsWaitingForACompactionOnALowDisk(t *testing.T) {
	c := startBlockedCompaction(t)
	result := c.startRewrite(10, 20)
	time.Sleep(compactionPollInterval / 2)
	c.SetDiskLow(true)
	c.requireOneRewrite(result)
	if sizeBytes := c.GetWrittenBytes(engine.PurposeCompaction); sizeBytes != 0 {
		t.Errorf("the compaction has written %d bytes, expected 0", sizeBytes)
	}
}

// The new row stands for a snapshot. Pebble ingests it into the first level, by splitting the compaction's input.
func TestKnownIssueSnapshotBetweenCompactedRowsCancelsTheCompaction(t *testing.T) {
	c := startBlockedCompactionOf(t, func(f *spaceFixture) {
		f.mergeRows(0, 1) // Less data has no first level.
		f.changeRows(0, blockedRowCount, 2, 100)
	})
	c.changeRows(1, 2, 1, 100)
	c.resume()
	testkit.WaitUntil(t, testTimeout, "a compaction ends", func() bool { return c.db.Metrics().Compact.Count > 0 })
	var violation error
	if cancelledCount := c.db.Metrics().Compact.CancelledCount; cancelledCount > 0 {
		violation = fmt.Errorf("CancelledCount is %d, expected 0", cancelledCount)
	}
	testkit.RequireKnownIssue(t, violation)
}
