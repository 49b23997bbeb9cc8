package mvcc

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/history/historytest"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// reporter is what testing.TB and rapid.T have in common.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
	Cleanup(func())
}

type row struct {
	key, value           string
	timestamp, expiresAt hlc.Timestamp
}

type rowList []row

func (l *rowList) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	*l = append(*l, row{string(key), string(value), timestamp, expiresAt})
}

func requireEqual[T comparable](t reporter, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %#v, expected %#v", actual, expected)
	}
}

func requireRows(t reporter, actual, expected rowList) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("got rows %#v, expected %#v", actual, expected)
	}
}

func openPebble(t reporter) engine.Engine {
	return openPebbleIn(t, vfs.NewMem(), "/engine", pebbleengine.MinMemoryBytes)
}

func openPebbleIn(t reporter, fs vfs.FS, directory string, memoryBytes int64) engine.Engine {
	storage, err := pebbleengine.Open(pebbleengine.Config{
		FS: fs, Directory: directory, MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { t.Errorf("fatal engine error: %v", err) },
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, storage.Close()) })
	return storage
}

func openVersions(t reporter, storage engine.Engine) *history.Store {
	versions, err := history.Open(storage, history.Config{BufferBytes: 1 << 20, MaxSortedRunCount: 4})
	testkit.RequireNoError(t, err)
	return versions
}

// mustWriteTables is the history.Config.MustWriteTables of tests that count the versions that are read, as moves of iterators.
func mustWriteTables() bool { return true }

// collectGarbage removes every version that no read at or above threshold needs. The batch must be committed.
func collectGarbage(t reporter, store *Store, threshold hlc.Timestamp) {
	testkit.RequireNoError(t, historytest.CollectVersions(store.versions, hlc.MaxTimestamp, []history.Limit{{Threshold: threshold}}))
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "shipment/%010d", index) }

func scanAll(t reporter, store *Store, at hlc.Timestamp) (rows rowList) {
	t.Helper()
	_, err := store.Scan(meta.Span{}, at, 1<<30, 0, &rows)
	testkit.RequireNoError(t, err)
	return rows
}

func newCachedStore(t reporter, versions *history.Store, cacheBytes int64) *Store {
	store, err := NewCachedStore(versions, cacheBytes, func(task func()) { task() })
	testkit.RequireNoError(t, err)
	return store
}

// storeKeys is putKeys for keys without rows in the cache, and adds none.
func storeKeys(t testing.TB, store *Store, keyCount, valueBytes int, at hlc.Timestamp) {
	t.Helper()
	putKeys(t, NewStore(store.versions), keyCount, valueBytes, at)
}

func putKeys(t testing.TB, store *Store, keyCount, valueBytes int, at hlc.Timestamp) {
	t.Helper()
	batch, value := store.NewBatch(), make([]byte, valueBytes)
	source := rand.NewChaCha8([32]byte{})
	for index := range keyCount {
		_, _ = source.Read(value)
		batch.Put(formatKey(index), value, at)
		if index%1000 == 0 {
			batch.Commit()
		}
	}
	batch.Commit()
}

func getKey(t reporter, store *Store, key []byte, at hlc.Timestamp) (rows rowList) {
	testkit.RequireNoError(t, store.Get([][]byte{key}, at, &rows))
	return rows
}

func countEngineReads(store *Store, read func()) uint64 {
	before := store.GetCacheStats().EngineReadCount
	read()
	return store.GetCacheStats().EngineReadCount - before
}

func reinstallSpan(t testing.TB, store *Store, batch *Batch, span meta.Span) {
	t.Helper()
	exporter, err := store.NewExporter(span)
	testkit.RequireNoError(t, err)
	block, isLast, err := exporter.ReadBlock(1 << 20)
	requireEqual(t, isLast, true)
	testkit.RequireNoError(t, cmp.Or(err, exporter.Close(), batch.ClearSpan(span), batch.Import(span, block)))
}

// encodePut returns a snapshot block with one empty value at timestamp 1.
func encodePut(key byte) []byte { return []byte{1, key, 1, 0, 0} }

// ScanCached is Scan with meta.Read.IsCacheOnly.
func (s *Store) ScanCached(span meta.Span, at hlc.Timestamp, rowLimit, byteLimit int, rows meta.RowWriter) (resumeKey []byte, err error) {
	resumeKey, _, err = s.ReadSpan(&meta.Read{Span: span, RowLimit: rowLimit, ByteLimit: byteLimit, IsCacheOnly: true}, at, rows)
	return resumeKey, err
}

var scanOutputs = []meta.ScanOutput{meta.OutputRows, meta.OutputRows, meta.OutputKeys, meta.OutputCount}

// arrangeRows applies the direction of read to ascending rows, and removes the values that it omits.
func arrangeRows(rows rowList, read *meta.Read) rowList {
	if read.IsReverse {
		slices.Reverse(rows)
	}
	for index := range rows {
		if read.Output == meta.OutputKeys {
			rows[index].value = ""
		}
	}
	return rows
}
