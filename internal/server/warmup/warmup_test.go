package warmup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	keyCount                         = 20_000
	smallCacheBytes, largeCacheBytes = 1 << 20, 64 << 20
	writeTimestamp, readTimestamp    = hlc.Timestamp(1), hlc.Timestamp(2)
)

var rangeStarts = [][]byte{{}, formatKey(100), formatKey(5000), formatKey(5001), formatKey(12_000)}

func formatKey(index int) []byte { return fmt.Appendf(nil, "shipment/%010d", index) }

type rowCounter int

func (c *rowCounter) WriteRow(_, _ []byte, _, _ hlc.Timestamp) { *c++ }

func storeRows(t *testing.T) *history.Store {
	t.Helper()
	versions, err := history.Open(memengine.New(), history.Config{BufferBytes: 1 << 20})
	testkit.RequireNoError(t, err)
	batch := mvcc.NewStore(versions).NewBatch()
	for index := range keyCount {
		batch.Put(formatKey(index), make([]byte, 256), writeTimestamp)
	}
	batch.Commit()
	return versions
}

// startWarmer returns the warmer of a new cache, which it has loaded.
func startWarmer(t *testing.T, versions *history.Store, cacheBytes int64, path string) *Warmer {
	t.Helper()
	data, err := mvcc.NewCachedStore(versions, cacheBytes, func(task func()) { task() })
	testkit.RequireNoError(t, err)
	warmer := &Warmer{Data: data, Path: path, HasCapacity: data.GetCache().HasCapacity, GetPause: getNoPause}
	testkit.RequireNoError(t, warmer.Load(t.Context(), rangeStarts))
	return warmer
}

func countCachedRows(w *Warmer, keys [][]byte) (count rowCounter) {
	for _, key := range keys {
		_ = w.Data.GetCached([][]byte{key}, readTimestamp, &count) // A miss writes no row.
	}
	return count
}

// listScatteredKeys returns keys that a load in key order would not reach before a small cache is full.
func listScatteredKeys() (keys [][]byte) {
	for index := 16_000; index < keyCount; index += 20 {
		keys = append(keys, formatKey(index))
	}
	return keys
}

func TestDataThatFitsIsLoadedWholeAndNeedsNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "working-set")
	warmer := startWarmer(t, storeRows(t), largeCacheBytes, path)
	var count rowCounter
	if _, _, err := warmer.Data.ReadSpan(&meta.Read{Span: meta.Span{}, RowLimit: 2 * keyCount, IsCacheOnly: true}, readTimestamp, &count); err != nil || count != keyCount {
		t.Errorf("a cached scan returned %d rows and %v, expected %d rows", count, err, keyCount)
	}
	testkit.RequireNoError(t, warmer.Save(t.Context(), 0))
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		t.Errorf("the file has the status %v, expected it not to exist", err)
	}
}

func TestFullCacheGetsTheRowsAndRunsThatWereRead(t *testing.T) {
	versions, path, keys := storeRows(t), filepath.Join(t.TempDir(), "working-set"), listScatteredKeys()
	scanned := meta.Span{Start: formatKey(9000), End: formatKey(9030)}
	first := startWarmer(t, versions, smallCacheBytes, path)
	if count := countCachedRows(first, keys); count != 0 {
		t.Fatalf("the first load has cached %d of the scattered keys, expected none", count)
	}
	for range 10 { // Only some scans fill a full cache.
		testkit.RequireNoError(t, first.Data.Get(keys, readTimestamp, new(rowCounter)))
		_, err := first.Data.Scan(scanned, readTimestamp, 100, 0, new(rowCounter))
		testkit.RequireNoError(t, err)
	}
	testkit.RequireNoError(t, first.Save(t.Context(), 0))

	// A restart without any read keeps the working set too.
	testkit.RequireNoError(t, startWarmer(t, versions, smallCacheBytes, path).Save(t.Context(), 0))
	second := startWarmer(t, versions, smallCacheBytes, path)
	if count := countCachedRows(second, keys); int(count) != len(keys) {
		t.Errorf("%d of the %d keys that were read are cached", count, len(keys))
	}
	if _, _, err := second.Data.ReadSpan(&meta.Read{Span: scanned, RowLimit: 100, IsCacheOnly: true}, readTimestamp, new(rowCounter)); err != nil {
		t.Errorf("the span that was scanned is not cached: %v", err)
	}
}

func TestDamagedFileIsLoadedUpToTheDamage(t *testing.T) {
	versions, path, keys := storeRows(t), filepath.Join(t.TempDir(), "working-set"), listScatteredKeys()
	var content []byte
	for _, key := range keys {
		content = appendEntry(content, rowcache.Entry{Key: key})
	}
	for name, damage := range map[string]string{"short key": "\x20abc", "long key": "\xff\xff\xff\x7f", "short header": "\xff"} {
		testkit.RequireNoError(t, os.WriteFile(path, append(content, damage...), 0o600))
		if count := countCachedRows(startWarmer(t, versions, smallCacheBytes, path), keys); int(count) != len(keys) {
			t.Errorf("%s: %d of the %d keys before it are cached", name, count, len(keys))
		}
	}
}

func TestSaveWithAnEndedContextKeepsThePreviousFile(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "working-set"), appendEntry(nil, rowcache.Entry{Key: formatKey(1)})
	warmer := startWarmer(t, storeRows(t), smallCacheBytes, path)
	testkit.RequireNoError(t, os.WriteFile(path, expected, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testkit.RequireNoError(t, warmer.Save(ctx, 0))
	if content, err := os.ReadFile(path); err != nil || !bytes.Equal(content, expected) {
		t.Errorf("the file has %d bytes (error %v), expected its previous %d", len(content), err, len(expected))
	}
}

func TestLoadEndsWithItsContext(t *testing.T) {
	data, err := mvcc.NewCachedStore(storeRows(t), largeCacheBytes, func(task func()) { task() })
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	warmer := &Warmer{Data: data, Path: filepath.Join(t.TempDir(), "absent"), HasCapacity: data.GetCache().HasCapacity, GetPause: getNoPause}
	if err := warmer.Load(ctx, rangeStarts); !errors.Is(err, context.Canceled) || data.GetCacheStats().RowCount > 0 {
		t.Errorf("Load returned %v with %d rows, expected a cancellation and none", err, data.GetCacheStats().RowCount)
	}
}

func TestLoadPausesBeforeEachStep(t *testing.T) {
	data, err := mvcc.NewCachedStore(storeRows(t), largeCacheBytes, func(task func()) { task() })
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	getPause := func() time.Duration { return time.Hour }
	warmer := &Warmer{Data: data, Path: filepath.Join(t.TempDir(), "absent"), HasCapacity: data.GetCache().HasCapacity, GetPause: getPause}
	if err := warmer.Load(ctx, rangeStarts); !errors.Is(err, context.DeadlineExceeded) || data.GetCacheStats().RowCount > 0 {
		t.Errorf("Load returned %v with %d rows, expected a timeout and none", err, data.GetCacheStats().RowCount)
	}
}

func TestSmallCacheLoadsOnlySavedKeys(t *testing.T) {
	versions, path, keys := storeRows(t), filepath.Join(t.TempDir(), "working-set"), listScatteredKeys()
	for _, expectedCount := range []int{0, len(keys)} {
		data, err := mvcc.NewCachedStore(versions, largeCacheBytes, func(task func()) { task() })
		testkit.RequireNoError(t, err)
		warmer := &Warmer{Data: data, Path: path, HasCapacity: data.GetCache().HasCapacity, GetPause: getNoPause, IsCacheSmall: true}
		testkit.RequireNoError(t, warmer.Load(t.Context(), rangeStarts))
		if count := countCachedRows(warmer, keys); int(count) != expectedCount {
			t.Errorf("%d of the scattered keys are cached, expected %d", count, expectedCount)
		}
		for range 2 { // Only a hit marks a row as read.
			testkit.RequireNoError(t, data.Get(keys, readTimestamp, new(rowCounter)))
		}
		testkit.RequireNoError(t, warmer.Save(t.Context(), 0))
	}
}

func getNoPause() time.Duration { return 0 }
