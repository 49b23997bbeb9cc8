package history

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestConcurrentSortedLoadsLeaveNoSortedRun(t *testing.T) {
	storage, err := pebbleengine.Open(pebbleengine.Config{
		FS: vfs.NewMem(), Directory: "engine", MemoryBytes: pebbleengine.MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
	})
	testkit.RequireNoError(t, err)
	defer func() { testkit.RequireNoError(t, storage.Close()) }()
	config := Config{BufferBytes: 2 * engine.MaxTableBytes, MaxSortedRunCount: 4, CanFlushToBase: func() bool { return true }}
	store, err := Open(storage, config)
	testkit.RequireNoError(t, err)
	const loadCount, rowsPerLoad, rowsPerFlush = 4, 3000, 1000
	formatKey := func(load, index int) []byte { return fmt.Appendf(nil, "%d/%06d", load, index) }
	for index := range rowsPerLoad {
		for load := range loadCount {
			store.AddVersion(formatKey(load, index), Version{Timestamp: hlc.Timestamp(index + 1), Value: bytes.Repeat(formatKey(load, index), 1024)})
		}
		if (index+1)%rowsPerFlush == 0 {
			testkit.RequireNoError(t, store.FlushNow())
		}
	}
	store, err = Open(storage, config)
	testkit.RequireNoError(t, err)
	requireEqual(t, store.GetStats().SortedRunCount, 0)
	c, err := store.GetReader().OpenCursor(meta.Span{})
	testkit.RequireNoError(t, err)
	rowCount := 0
	for c.SeekKey(nil); c.IsValid; c.MoveToNextVersion() {
		requireEqual(t, string(c.Key), string(formatKey(rowCount/rowsPerLoad, rowCount%rowsPerLoad)))
		requireEqual(t, bytes.Equal(c.Value, bytes.Repeat(c.Key, 1024)), true)
		rowCount++
	}
	testkit.RequireNoError(t, c.Close())
	requireEqual(t, rowCount, loadCount*rowsPerLoad)
	// A reader of the last flush's changes skips the rows of the earlier ones.
	for index, expected := range map[int]bool{0: false, 2*rowsPerFlush - 1: false, 2 * rowsPerFlush: true, rowsPerLoad - 1: true} {
		requireEqual(t, store.getBaseTimestamps().hasVersionsAbove(meta.NewPrefixSpan(formatKey(1, index)), 2*rowsPerFlush), expected)
	}
}

// A lookup probes the sorted runs first, so a version there would hide a newer one in the base.
func TestFlushKeepsAVersionAboveAnOlderOneInASortedRun(t *testing.T) {
	const rowCount = 1000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%03d", index) }
	storage, canFlushToBase := memengine.New(), false
	store, err := Open(storage, Config{BufferBytes: 1 << 20, MaxSortedRunCount: 4, CanFlushToBase: func() bool { return canFlushToBase }})
	testkit.RequireNoError(t, err)
	store.AddVersion(formatKey(rowCount/2), Version{Timestamp: 1})
	testkit.RequireNoError(t, store.FlushNow())

	canFlushToBase = true
	for index := range rowCount {
		store.AddVersion(formatKey(index), Version{Timestamp: 2, Value: make([]byte, 100)})
	}
	testkit.RequireNoError(t, store.FlushNow())
	if countEntries(t, storage, engine.PrefixBase) == 0 {
		t.Fatal("the flush wrote no row to the base")
	}
	c, err := store.GetReader().OpenCursor(meta.Span{})
	testkit.RequireNoError(t, err)
	for index := range rowCount {
		if !c.SeekVersion(formatKey(index), 2) || c.Timestamp != 2 {
			t.Errorf("key %s has the timestamp %d, expected 2", formatKey(index), c.Timestamp)
		}
	}
	testkit.RequireNoError(t, c.Close())
}
