package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const absentFrom hlc.Timestamp = 100

var absenceKinds = []string{"deleted", "range", "expired"}

// storeAbsentKeys stores absentCount keys that are absent from absentFrom on, and after them 20 that stay.
func storeAbsentKeys(tb testing.TB, store *Store, kind string, absentCount int) {
	tb.Helper()
	batch, value := store.NewBatch(), make([]byte, 256)
	for index := range absentCount + 20 {
		if kind == "expired" && index < absentCount {
			batch.PutExpiring(formatKey(index), value, 1, absentFrom)
		} else {
			batch.Put(formatKey(index), value, 1)
		}
		if batch.Commit(); store.versions.NeedsFlush() || index == absentCount+19 {
			testkit.RequireNoError(tb, store.versions.FlushNow())
		}
	}
	for index := 0; kind == "deleted" && index < absentCount; index++ {
		batch.Delete(formatKey(index), absentFrom)
	}
	if kind == "range" {
		batch.DeleteRange(formatSpan(0, absentCount), absentFrom)
	}
	batch.Commit()
}

func scanFirstRows(tb testing.TB, store *Store, firstIndex int) {
	tb.Helper()
	var rows rowList
	_, err := store.Scan(meta.Span{}, absentFrom, 10, 0, &rows)
	testkit.RequireNoError(tb, err)
	requireEqual(tb, len(rows), 10)
	requireEqual(tb, rows[0].key, string(formatKey(firstIndex)))
}

// stepCountingEngine counts the calls of Next on the clones of its iterators, which scans use.
type stepCountingEngine struct {
	engine.Engine
	stepCount int
}

type stepCountingIterator struct {
	engine.Iterator
	owner *stepCountingEngine
}

func (e *stepCountingEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return stepCountingIterator{iterator, e}, err
}

func (i stepCountingIterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	clone, err := i.Iterator.Clone(lower, upper)
	return stepCountingIterator{clone, i.owner}, err
}

func (i stepCountingIterator) Next() bool {
	i.owner.stepCount++
	return i.Iterator.Next()
}

func TestScanReadsAnAbsentKeyAtMostOnce(t *testing.T) {
	const absentCount = 5000
	for _, kind := range absenceKinds {
		storage := &stepCountingEngine{Engine: memengine.New()}
		versions, err := history.Open(storage, history.Config{BufferBytes: 1 << 20, MaxSortedRunCount: 4, MustWriteTables: mustWriteTables})
		testkit.RequireNoError(t, err)
		store := NewStore(versions)
		if storeAbsentKeys(t, store, kind, absentCount); kind != "range" {
			scanFirstRows(t, store, absentCount)
		}
		storage.stepCount = 0
		if scanFirstRows(t, store, absentCount); storage.stepCount == 0 || storage.stepCount > 20 {
			t.Errorf("a scan of 10 rows behind %d %s keys takes %d steps, expected 1 to 20", absentCount, kind, storage.stepCount)
		}
		requireEqual(t, len(scanAll(t, store, absentFrom-1)), absentCount+20)
	}
}

func indexAbsentKeys(t reporter, store *Store, at hlc.Timestamp) {
	for _, key := range store.TakeAbsentKeys(at) {
		testkit.RequireNoError(t, store.IndexAbsentKeys(key, at))
	}
}

func TestFirstScanSkipsIndexedAbsentKeys(t *testing.T) {
	const absentCount, maxStepCount = 10 * absenceSampleInterval, 2 * absenceSampleInterval
	for _, kind := range absenceKinds {
		storage := &stepCountingEngine{Engine: memengine.New()}
		store := NewStore(openVersions(t, storage))
		storeAbsentKeys(t, store, kind, absentCount)
		requireEqual(t, len(store.TakeAbsentKeys(absentFrom-1)), 0)
		indexAbsentKeys(t, store, absentFrom)
		storage.stepCount = 0
		if scanFirstRows(t, store, absentCount); storage.stepCount > maxStepCount {
			t.Errorf("the first scan behind %d %s keys takes %d steps, expected at most %d", absentCount, kind, storage.stepCount, maxStepCount)
		}
		requireEqual(t, len(scanAll(t, store, absentFrom-1)), absentCount+20)
	}
}

func TestIndexOfAbsentKeysFollowsASlowDeletion(t *testing.T) {
	const absentCount, maxStepCount = 10 * absenceSampleInterval, 3 * absenceSampleInterval
	storage := &stepCountingEngine{Engine: memengine.New()}
	store := NewStore(openVersions(t, storage))
	putKeys(t, store, absentCount+20, 1, 1)
	testkit.RequireNoError(t, store.versions.FlushNow())
	batch := store.NewBatch()
	for index := range absentCount {
		batch.Delete(formatKey(index), absentFrom)
		batch.Commit()
		indexAbsentKeys(t, store, absentFrom)
	}
	storage.stepCount = 0
	if scanFirstRows(t, store, absentCount); storage.stepCount > maxStepCount {
		t.Errorf("the first scan behind %d keys takes %d steps, expected at most %d", absentCount, storage.stepCount, maxStepCount)
	}
}

func BenchmarkScanBehindAbsentKeys(b *testing.B) {
	const absentCount = 1_000_000
	for _, kind := range absenceKinds {
		for _, cacheBytes := range []int64{0, 32 << 20, 1 << 30} {
			b.Run(fmt.Sprintf("%s/cache=%dMiB", kind, cacheBytes>>20), func(b *testing.B) {
				versions, err := history.Open(openPebbleIn(b, vfs.Default, b.TempDir(), 64<<20), history.Config{BufferBytes: 64 << 20, MaxSortedRunCount: 32})
				testkit.RequireNoError(b, err)
				store := NewStore(versions)
				if cacheBytes > 0 {
					store = newCachedStore(b, versions, cacheBytes)
				}
				storeAbsentKeys(b, store, kind, absentCount)
				start := time.Now()
				indexAbsentKeys(b, store, absentFrom)
				indexDuration := time.Since(start)
				scanFirstRows(b, store, absentCount)
				firstDuration := time.Since(start) - indexDuration
				for b.Loop() {
					scanFirstRows(b, store, absentCount)
				}
				b.ReportMetric(firstDuration.Seconds()*1000, "first-ms")
				b.ReportMetric(indexDuration.Seconds()*1000, "background-ms")
			})
		}
	}
}

// BenchmarkQueueWithRangeTombstones appends a row, deletes all before it as one interval, and scans the queue.
func BenchmarkQueueWithRangeTombstones(b *testing.B) {
	store := newCachedStore(b, openVersions(b, openPebble(b)), 32<<20)
	batch := store.NewBatch()
	for index := 1; b.Loop(); index++ {
		now := hlc.Timestamp(2 * index)
		batch.Put(formatKey(index), nil, now-1)
		batch.DeleteRange(formatSpan(0, index), now)
		if batch.Commit(); store.versions.NeedsFlush() {
			testkit.RequireNoError(b, store.versions.FlushNow())
		}
		requireEqual(b, len(scanAll(b, store, now)), 1)
	}
}
