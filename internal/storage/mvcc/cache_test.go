package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestCachedStoreMatchesModel(t *testing.T) {
	for _, cacheBytes := range []int64{rowcache.MinBytes, 16 << 10, 256 << 10} {
		rapid.Check(t, func(t *rapid.T) {
			var tasks []func()
			store, err := NewCachedStore(openVersions(t, memengine.New()), cacheBytes, func(task func()) { tasks = append(tasks, task) })
			testkit.RequireNoError(t, err)
			store.cache.SetServedSpans(rapid.SliceOfN(rapid.Custom(drawSpan), 0, 4).Draw(t, "servedSpans"))
			runStoreMachine(t, store, &tasks)
			testkit.RequireNoError(t, store.Close())
			testkit.RequireNoError(t, store.cache.CheckInvariants())
		})
	}
}

// hookedEngine calls afterView, once, when a cursor that has been opened first reads the engine.
// As a history.Observer, it calls afterCommit between each commit and its update of the cache.
type hookedEngine struct {
	engine.Engine
	afterView, afterCommit func()
	moveCount              int
}

type hookedIterator struct {
	engine.Iterator
	hooks *hookedEngine
}

func newHookedStore(t reporter, cacheBytes int64) (*Store, *hookedEngine) {
	hooks := &hookedEngine{Engine: memengine.New(), afterCommit: func() {}}
	versions, err := history.Open(hooks, history.Config{BufferBytes: 1 << 20, Observer: hooks, MustWriteTables: mustWriteTables})
	testkit.RequireNoError(t, err)
	return newCachedStore(t, versions, cacheBytes), hooks
}

func (e *hookedEngine) NewIterator(lower, upper []byte) (engine.Iterator, error) {
	iterator, err := e.Engine.NewIterator(lower, upper)
	return hookedIterator{iterator, e}, err
}

func (i hookedIterator) runHook() {
	if hook := i.hooks.afterView; hook != nil {
		i.hooks.afterView = nil
		hook()
	}
}

func (i hookedIterator) SeekPrefixGE(key []byte) bool {
	i.runHook()
	return i.Iterator.SeekPrefixGE(key)
}

func (i hookedIterator) Next() bool {
	i.hooks.moveCount++
	return i.Iterator.Next()
}

func (i hookedIterator) Clone(lower, upper []byte) (engine.Iterator, error) {
	i.runHook()
	clone, err := i.Iterator.Clone(lower, upper)
	return hookedIterator{clone, i.hooks}, err
}

func (*hookedEngine) ObserveRangeTombstone(history.RangeTombstone) {}
func (*hookedEngine) ObserveVersion([]byte, history.Version)       {}
func (*hookedEngine) ObserveRemoval()                              {}

func (e *hookedEngine) ObserveChange(apply func()) {
	apply()
	e.afterCommit()
}

// TestFillsThatOverlapCommitsLeaveNothingStale commits between a fill's view of the engine and its insertion,
// and fills between a commit to the engine and the commit's update of the cache.
func TestFillsThatOverlapCommitsLeaveNothingStale(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, storage := newHookedStore(t, rapid.SampledFrom([]int64{8 << 10, 1 << 20}).Draw(t, "cacheBytes"))
		m := newStoreMachine(store)
		readUnchecked := func() {
			var rows rowList
			span, at := drawSpan(t), m.drawReadTimestamp(t)
			var err error
			switch rapid.IntRange(0, 3).Draw(t, "readKind") {
			case 0:
				_, err = m.store.GetVersionLifetime(span.Start, at)
			case 1:
				err = m.store.Get([][]byte{span.Start, span.End}, at, &rows)
			case 2:
				_, err = m.store.Scan(span, at, 100, 0, &rows)
			}
			testkit.RequireNoError(t, err)
		}
		storage.afterCommit = readUnchecked
		mutations := rapid.SampledFrom([]func(*rapid.T){m.WriteKeys, m.ClearSpan, m.TransferSnapshot, m.CollectGarbage})
		for range 30 {
			mutations.Draw(t, "mutation")(t)
			storage.afterView = func() { m.Commit(t) }
			readUnchecked()
			storage.afterView = nil
			if rapid.IntRange(0, 2).Draw(t, "checks") == 0 {
				m.Get(t)
				m.Scan(t)
			}
		}
		m.checkAllKeys(t)
		testkit.RequireNoError(t, m.store.cache.CheckInvariants())
	})
}

// TestConcurrentReadersAgreeWithEngine reads at committed timestamps while one writer adds newer versions,
// reinstalls snapshots, flushes, merges and causes evictions.
func TestConcurrentReadersAgreeWithEngine(t *testing.T) {
	const keyCount = 400
	for _, cacheBytes := range []int64{16 << 10, 128 << 10, 1 << 20} {
		storage := openVersions(t, openPebble(t))
		cached, uncached := newCachedStore(t, storage, cacheBytes), NewStore(storage)
		var committed, readCount atomic.Int64
		var isDone atomic.Bool
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 1)); !isDone.Load() && !t.Failed(); readCount.Add(1) {
					at := hlc.Timestamp(committed.Load() - random.Int64N(1<<random.IntN(9)))
					compareRandomRead(t, random, cached, uncached, keyCount, at)
				}
			})
		}
		random, batch := rand.New(rand.NewPCG(0, 0)), cached.NewBatch()
		for now := hlc.Timestamp(1); (now < 3000 || readCount.Load() < 1500) && !t.Failed(); now++ {
			index := random.IntN(1 + random.IntN(keyCount))
			switch kind := random.IntN(100); {
			case kind == 0:
				reinstallSpan(t, cached, batch, meta.Span{Start: formatKey(index), End: formatKey(index + 20)})
			case kind < 30:
				batch.Delete(formatKey(index), now)
			default:
				batch.Put(formatKey(index), bytes.Repeat([]byte{byte(now)}, random.IntN(200)), now)
			}
			batch.Commit()
			if committed.Store(int64(now)); now%100 == 0 {
				collectGarbage(t, cached, 0)
			}
			for int64(now) > 2*readCount.Load()+100 && !t.Failed() {
				runtime.Gosched()
			}
		}
		isDone.Store(true)
		readers.Wait()
		testkit.RequireNoError(t, cached.cache.CheckInvariants())
	}
}

func compareRandomRead(t *testing.T, random *rand.Rand, cached, uncached *Store, keyCount int, at hlc.Timestamp) {
	t.Helper()
	var keys [][]byte
	for range 1 + random.IntN(4) {
		keys = append(keys, formatKey(random.IntN(1+random.IntN(keyCount))))
	}
	rowLimit := random.IntN(40)
	var results [2]rowList
	for index, store := range []*Store{cached, uncached} {
		resumeKey, err := store.Scan(meta.Span{Start: keys[0]}, at, rowLimit, 0, &results[index])
		results[index].WriteRow(resumeKey, nil, 0, 0)
		if err = errors.Join(err, store.Get(keys, at, &results[index])); err != nil {
			t.Error(err)
		}
	}
	if !slices.Equal(results[0], results[1]) {
		t.Errorf("at %d the cache returned %v, and the engine %v", at, results[0], results[1])
	}
}

func TestPastReadsOfAnOverwrittenKeyStayInMemory(t *testing.T) {
	store, key := newCachedStore(t, openVersions(t, memengine.New()), 64<<20), formatKey(0)
	requireRows(t, getKey(t, store, key, 1), nil)
	putKeys(t, store, 1, 0, 1)
	getKey(t, store, key, 1)
	const versionCount, interval = 100_000, hlc.Timestamp(100 * time.Microsecond)
	batch := store.NewBatch()
	for count := hlc.Timestamp(1); count <= versionCount; count++ {
		batch.Put(key, nil, count*interval)
	}
	batch.Commit()
	requireEqual(t, countEngineReads(store, func() {
		for count := hlc.Timestamp(1); count <= versionCount; count += 7 {
			requireRows(t, getKey(t, store, key, count*interval+count%2), rowList{{string(key), "", count * interval, 0}})
		}
	}), 0)
}

func TestScansAbsentKeysAndDeletedSpansStayInMemory(t *testing.T) {
	store := newCachedStore(t, openVersions(t, memengine.New()), 1<<20)
	storeKeys(t, store, 1000, 16, 1)
	requireEqual(t, len(scanAll(t, store, 1)), 1000)
	batch := store.NewBatch()
	for index := range 990 {
		batch.Delete(formatKey(index), 2)
	}
	batch.Commit()
	requireEqual(t, countEngineReads(store, func() {
		requireEqual(t, len(scanAll(t, store, 1)), 1000)
		requireRows(t, getKey(t, store, append(formatKey(5), 'x'), 1), nil)
		requireEqual(t, len(scanAll(t, store, 2)), 10)
	}), 0)
	requireEqual(t, len(scanAll(t, store, 2)), 10)
	_, err := store.ScanCached(meta.Span{}, 1, 1000, 0, new(rowList))
	requireEqual(t, err, ErrNotCached) // the runs no longer list the deleted keys
	requireEqual(t, len(scanAll(t, store, 1)), 1000)
}

func TestMissesLeaveReadAheadToOneBackgroundTask(t *testing.T) {
	var tasks []func()
	store, err := NewCachedStore(openVersions(t, memengine.New()), 1<<20, func(task func()) { tasks = append(tasks, task) })
	testkit.RequireNoError(t, err)
	storeKeys(t, store, 2*maxRunKeyCount, 16, 1)
	getKey(t, store, formatKey(0), 1)
	getKey(t, store, formatKey(maxRunKeyCount), 1)
	requireEqual(t, [...]int{store.GetCacheStats().RowCount, len(tasks)}, [...]int{2, 1})
	putKeys(t, store, 2*maxRunKeyCount, 16, 2)
	tasks[0]()
	requireEqual(t, countEngineReads(store, func() {
		for index := range 2 * maxRunKeyCount {
			requireRows(t, getKey(t, store, formatKey(index), 2), getKey(t, NewStore(store.versions), formatKey(index), 2))
		}
	}), 0)
}

func TestShortScanLoadsSeveralRunsAhead(t *testing.T) {
	const loadedCount = scanReadAheadRunCount * maxRunKeyCount
	store := newCachedStore(t, openVersions(t, memengine.New()), 4<<20)
	storeKeys(t, store, 2*loadedCount, 16, 1)
	countMisses := func(index int) int {
		return int(countEngineReads(store, func() {
			_, err := store.Scan(meta.Span{Start: formatKey(index)}, 1, 10, 0, new(rowList))
			testkit.RequireNoError(t, err)
		}))
	}
	countMisses(0)
	requireEqual(t, countMisses(loadedCount-20), 0)
	requireEqual(t, countMisses(loadedCount) > 0, true)
}

// keyQueue is a queue of one element, whose consumer scans from the start of the keyspace.
type keyQueue struct {
	store     *Store
	batch     *Batch
	nextIndex int
}

func newKeyQueue(t reporter, store *Store, deletedCount int) *keyQueue {
	queue := &keyQueue{store: store, batch: store.NewBatch(), nextIndex: deletedCount}
	uncached := NewStore(store.versions).NewBatch()
	for index := range deletedCount {
		uncached.Put(formatKey(index), nil, 1)
		uncached.Delete(formatKey(index), 2)
	}
	uncached.Commit()
	testkit.RequireNoError(t, store.versions.FlushNow())
	return queue
}

func (q *keyQueue) advanceQueue(t reporter) {
	key, now := formatKey(q.nextIndex), hlc.Timestamp(2*q.nextIndex)
	q.batch.Put(key, nil, now)
	q.batch.Commit()
	requireRows(t, scanAll(t, q.store, now), rowList{{string(key), "", now, 0}})
	q.batch.Delete(key, now+1)
	q.nextIndex++
}

func TestAppendAfterADeletedSpanReloadsOnlyItsEnd(t *testing.T) {
	store, storage := newHookedStore(t, 1<<20)
	queue := newKeyQueue(t, store, 20_000)
	queue.advanceQueue(t)
	firstCount := storage.moveCount
	storage.moveCount = 0
	queue.advanceQueue(t)
	if firstCount < 20_000 || storage.moveCount > 100 {
		t.Fatalf("the iterators moved %d times in the first scan, and %d in the second", firstCount, storage.moveCount)
	}
}

func TestWrittenKeysAreCachedUntilTheCacheFills(t *testing.T) {
	store := newCachedStore(t, openVersions(t, memengine.New()), 1<<20)
	batch := store.NewBatch()
	isCachedAfterWrite := func(index int) bool {
		batch.Put(formatKey(index), []byte("value"), 1)
		batch.Commit()
		return countEngineReads(store, func() {
			requireRows(t, getKey(t, store, formatKey(index), 1), rowList{{string(formatKey(index)), "value", 1, 0}})
		}) == 0
	}
	requireEqual(t, isCachedAfterWrite(0), true)
	for index := range 1000 {
		batch.Put(formatKey(1+index), make([]byte, 1024), 1)
	}
	requireEqual(t, isCachedAfterWrite(1001), false)
}

func TestHotKeysSurviveEviction(t *testing.T) {
	store := newCachedStore(t, openVersions(t, memengine.New()), 1<<20)
	const keyCount, hotKeyCount = 30_000, 100
	storeKeys(t, store, keyCount, 256, 1)
	var hotMissCount uint64
	for index := range keyCount {
		getKey(t, store, formatKey(index), 1)
		hotMissCount += countEngineReads(store, func() { getKey(t, store, formatKey(index%hotKeyCount*7), 1) })
	}
	if stats := store.GetCacheStats(); hotMissCount > hotKeyCount || stats.LiveBytes > 1<<20 {
		t.Fatalf("%d misses on %d hot keys; %+v", hotMissCount, hotKeyCount, stats)
	}
}

func TestTableExpansionAndLargeValuesKeepAnswers(t *testing.T) {
	storage := openVersions(t, openPebble(t))
	store := newCachedStore(t, storage, 256<<20)
	const keyCount = 140_000
	storeKeys(t, store, keyCount, 1, 1)
	storeKeys(t, store, 3, meta.MaxValueBytes, 2)
	for index := 0; index < keyCount; index += maxRunKeyCount {
		requireEqual(t, len(getKey(t, store, formatKey(index), 2)), 1)
	}
	requireRows(t, scanAll(t, store, 2), scanAll(t, NewStore(storage), 2))
	requireEqual(t, countEngineReads(store, func() { getKey(t, store, formatKey(1), 2) }), 0)
	testkit.RequireNoError(t, store.cache.CheckInvariants())
}

func TestImportDuringAFillDiscardsIt(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		store, hooks := newHookedStore(t, 1<<20)
		_, err := store.GetVersionLifetime([]byte("b"), 1)
		testkit.RequireNoError(t, err)
		// Only the task that lifts the fence runs. The next would load the new rows, and leave the fill nothing to add.
		store.startTask = func(liftFence func()) {
			store.startTask = func(func()) {}
			liftFence()
		}
		hooks.afterView = func() {
			batch := store.NewBatch()
			testkit.RequireNoError(t, batch.Import(meta.Span{}, slices.Concat(encodePut('b'), encodePut('c'))))
			batch.Commit()
		}
		if isScan {
			scanAll(t, store, 1) // concurrent with the commit, so either state is right
		} else {
			_, err = store.GetVersionLifetime([]byte("c"), 1)
			testkit.RequireNoError(t, err)
		}
		requireRows(t, scanAll(t, store, 1), rowList{{"b", "", 1, 0}, {"c", "", 1, 0}})
	}
}

func TestImportedTombstoneInvalidatesItsRowAlsoOnceCollected(t *testing.T) {
	source := NewStore(openVersions(t, openPebble(t)))
	batch := source.NewBatch()
	batch.Delete(formatKey(0), 2)
	batch.Commit()
	exporter, err := source.NewExporter(meta.Span{})
	testkit.RequireNoError(t, err)
	block, _, err := exporter.ReadBlock(1 << 20)
	testkit.RequireNoError(t, cmp.Or(err, exporter.Close()))

	var tasks []func()
	store, err := NewCachedStore(openVersions(t, openPebble(t)), 1<<20, func(task func()) { tasks = append(tasks, task) })
	testkit.RequireNoError(t, err)
	putKeys(t, store, 1, 1, 1)
	batch = store.NewBatch()
	testkit.RequireNoError(t, batch.Import(meta.Span{}, block))
	batch.Commit()
	collectGarbage(t, store, 2)
	for ; len(tasks) > 0; tasks = tasks[1:] {
		tasks[0]()
	}
	requireRows(t, getKey(t, store, formatKey(0), 3), nil)
}

func TestClearSpanReadsNothingOnTheWritersThread(t *testing.T) {
	var tasks []func()
	store, storage := newHookedStore(t, 1<<20)
	store.startTask = func(task func()) { tasks = append(tasks, task) }
	putKeys(t, store, 1000, 16, 1)
	testkit.RequireNoError(t, store.versions.FlushNow())
	batch := store.NewBatch()
	storage.moveCount = 0
	testkit.RequireNoError(t, batch.ClearSpan(meta.Span{}))
	batch.Commit()
	requireEqual(t, storage.moveCount, 0)
	requireRows(t, getKey(t, store, formatKey(0), 1), nil)
	tasks[0]()
	requireEqual(t, store.GetCacheStats().RowCount, 0)
	getKey(t, store, formatKey(0), 1)
	requireEqual(t, store.GetCached([][]byte{formatKey(0)}, 1, nil), nil)
}

// Key i is written at timestamp 1 + i, and each read lags by lagCount keys.
func TestReadsBehindAppendsStayInMemory(t *testing.T) {
	const keyCount, lagCount = 20_000, 5000
	store := newCachedStore(t, openVersions(t, memengine.New()), 16<<20)
	batch := store.NewBatch()
	var getMissCount, scanMissCount uint64
	for index := range keyCount {
		batch.Put(formatKey(index), nil, hlc.Timestamp(1+index))
		if batch.Commit(); index < lagCount {
			continue
		}
		at := hlc.Timestamp(1 + index - lagCount)
		getMissCount += countEngineReads(store, func() { requireRows(t, getKey(t, store, formatKey(index-lagCount/2), at), nil) })
		scanMissCount += countEngineReads(store, func() {
			var rows rowList
			_, err := store.Scan(meta.Span{Start: formatKey(index - lagCount)}, at, 100, 0, &rows)
			testkit.RequireNoError(t, err)
			requireRows(t, rows, rowList{{string(formatKey(index - lagCount)), "", at, 0}})
		})
	}
	if maxCount := uint64(keyCount / 50); getMissCount > maxCount || scanMissCount > maxCount {
		t.Errorf("gets read the engine %d times and scans %d times, expected at most %d each", getMissCount, scanMissCount, maxCount)
	}
}

func TestCacheOnlyScanStopsAtALongSeriesOfDeletedKeys(t *testing.T) {
	const keyCount = 30_000
	store := newCachedStore(t, openVersions(t, memengine.New()), 16<<20)
	putKeys(t, store, keyCount, 16, 1)
	for range 1 + keyCount/maxRunKeyCount/maxRunFillsPerRead {
		scanAll(t, store, 1)
	}
	_, err := store.ScanCached(meta.Span{}, 1, keyCount, 0, new(rowList))
	requireEqual(t, err, nil)
	batch := store.NewBatch()
	for index := range keyCount {
		batch.Delete(formatKey(index), 2)
	}
	batch.Commit()
	_, err = store.ScanCached(meta.Span{}, 2, 1, 0, new(rowList))
	requireEqual(t, err, ErrNotCached)
}

func TestIncrementExtendsTheCachedRowsWithoutATask(t *testing.T) {
	source := NewStore(openVersions(t, openPebble(t)))
	batch := source.NewBatch()
	batch.Put(formatKey(0), []byte("second"), 2)
	batch.Delete(formatKey(0), 3)
	batch.Put(formatKey(0), []byte("fourth"), 4)
	batch.Commit()
	exporter, err := source.NewExporter(meta.Span{})
	testkit.RequireNoError(t, err)
	var blocks [][]byte
	for isLast := false; !isLast; {
		var block []byte
		block, isLast, err = exporter.ReadBlock(1)
		testkit.RequireNoError(t, err)
		blocks = append(blocks, block)
	}
	testkit.RequireNoError(t, exporter.Close())

	store, err := NewCachedStore(openVersions(t, openPebble(t)), 1<<20, func(func()) { t.Error("the increment has started a task") })
	testkit.RequireNoError(t, err)
	putKeys(t, store, 1, 1, 1)
	batch = store.NewBatch()
	testkit.RequireNoError(t, batch.ImportIncrement(meta.Span{}, blocks))
	batch.Commit()
	for at := hlc.Timestamp(2); at <= 4; at++ {
		if !store.cache.HasVersion(formatKey(0), at) {
			t.Errorf("the cache lacks the version at timestamp %d", at)
		}
		requireRows(t, getKey(t, store, formatKey(0), at), getKey(t, source, formatKey(0), at))
	}
}
