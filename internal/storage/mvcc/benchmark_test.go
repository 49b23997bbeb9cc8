package mvcc

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var benchmarkKeyCount = flag.Int("keys", 1_000_000, "number of keys that the benchmarks load")

const (
	benchmarkValueBytes  = 256
	benchmarkRecordBytes = 328
	keyBytes             = len("shipment/0000000000")
)

// keySequence holds the keys of future requests back to back, so that fetching one causes no cache miss.
type keySequence []byte

// newKeySequence draws keys uniformly, or with Zipf 0.99 popularity and the popular keys scattered.
func newKeySequence(isZipf bool, seed uint64) (sequence keySequence) {
	random, keyCount := rand.New(rand.NewPCG(seed, 0)), *benchmarkKeyCount
	for range 1 << 22 {
		rank := random.IntN(keyCount)
		if isZipf {
			rank = int(math.Pow((math.Pow(float64(keyCount), 0.01)-1)*random.Float64()+1, 100))
		}
		sequence = append(sequence, formatKey(rank*2_654_435_761%keyCount)...)
	}
	return sequence
}

func (s keySequence) getKey(index int) []byte { return s[index%(len(s)/keyBytes)*keyBytes:][:keyBytes] }

// replyWriter copies rows as a server does.
type replyWriter struct{ buffer []byte }

func (w *replyWriter) WriteRow(key, value []byte, _, _ hlc.Timestamp) {
	w.buffer = append(append(w.buffer, key...), value...)
}

func loadBenchmarkEngine(b *testing.B) *history.Store {
	storage := openVersions(b, openPebbleIn(b, vfs.Default, b.TempDir(), 512<<20))
	putKeys(b, NewStore(storage), *benchmarkKeyCount, benchmarkValueBytes, 1)
	collectGarbage(b, NewStore(storage), 1)
	return storage
}

// newWarmStore returns a store whose cache is twice the data, and holds it.
func newWarmStore(b *testing.B, storage *history.Store) *Store {
	store := newCachedStore(b, storage, int64(*benchmarkKeyCount)*benchmarkRecordBytes*2)
	for range 2 { // full buckets evict some rows before the table expands
		for index := 0; index < *benchmarkKeyCount; index += 8 {
			getKey(b, store, formatKey(index), 1)
		}
	}
	return store
}

// runReads times read, which reports its error, and adds the share of requests that reached the engine.
func runReads(b *testing.B, name string, store *Store, read func(index int, reply *replyWriter) error) {
	index := 0
	b.Run(name, func(b *testing.B) {
		var reply replyWriter
		engineReadCount := countEngineReads(store, func() {
			for ; b.Loop(); index++ {
				reply.buffer = reply.buffer[:0]
				if err := read(index, &reply); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.ReportMetric(float64(engineReadCount)/float64(b.N), "misses/op")
	})
}

func newGet(store *Store, sequence keySequence, keyCount int) func(int, *replyWriter) error {
	keys := make([][]byte, keyCount)
	return func(index int, reply *replyWriter) error {
		for offset := range keys {
			keys[offset] = sequence.getKey(index*keyCount + offset)
		}
		return store.Get(keys, 1, reply)
	}
}

func newScan(store *Store, sequence keySequence) func(int, *replyWriter) error {
	return func(index int, reply *replyWriter) error {
		_, err := store.Scan(meta.Span{Start: sequence.getKey(index)}, 1, 100, 0, reply)
		return err
	}
}

func BenchmarkRead(b *testing.B) {
	storage, zipf, uniform := loadBenchmarkEngine(b), newKeySequence(true, 1), newKeySequence(false, 2)
	absent := slices.Clone(uniform)
	for index := range len(absent) / keyBytes {
		absent.getKey(index)[keyBytes-1] = 'x'
	}
	for _, name := range []string{"engine", "cache"} {
		store := NewStore(storage)
		if name == "cache" {
			store = newWarmStore(b, storage)
		}
		runReads(b, name+"/zipf", store, newGet(store, zipf, 1))
		runReads(b, name+"/uniform", store, newGet(store, uniform, 1))
		runReads(b, name+"/absent", store, newGet(store, absent, 1))
		runReads(b, name+"/32keys", store, newGet(store, uniform, 32))
		runReads(b, name+"/scan100", store, newScan(store, uniform))
		b.Run(name+"/parallel", func(b *testing.B) {
			var lastStart atomic.Int64
			b.RunParallel(func(pb *testing.PB) {
				reply, get := replyWriter{make([]byte, 0, 4096)}, newGet(store, zipf, 1)
				for index := int(lastStart.Add(100_003)); pb.Next(); index++ {
					reply.buffer = reply.buffer[:0]
					if err := get(index, &reply); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

// BenchmarkSmallCache reads data that is ten times the budget.
func BenchmarkSmallCache(b *testing.B) {
	store := newCachedStore(b, loadBenchmarkEngine(b), int64(*benchmarkKeyCount)*(benchmarkValueBytes+int64(keyBytes))/10)
	warmUp := newGet(store, newKeySequence(true, 3), 1)
	for index := range *benchmarkKeyCount {
		testkit.RequireNoError(b, warmUp(index, &replyWriter{}))
	}
	uniform := newKeySequence(false, 2)
	runReads(b, "zipf", store, newGet(store, newKeySequence(true, 1), 1))
	runReads(b, "uniform", store, newGet(store, uniform, 1))
	runReads(b, "scan100", store, newScan(store, uniform))
}

// BenchmarkColdStart times as many uniform reads as there are keys, starting with an empty cache.
func BenchmarkColdStart(b *testing.B) {
	storage, uniform := loadBenchmarkEngine(b), newKeySequence(false, 2)
	for b.Loop() {
		store := newCachedStore(b, storage, int64(*benchmarkKeyCount)*benchmarkRecordBytes*2)
		get, reply := newGet(store, uniform, 1), replyWriter{}
		for index := range *benchmarkKeyCount {
			reply.buffer = reply.buffer[:0]
			testkit.RequireNoError(b, get(index, &reply))
		}
		b.ReportMetric(float64(store.GetCacheStats().EngineReadCount), "misses/op")
	}
}

// BenchmarkLatestRows reads the last ten rows of a log, at a timestamp before its last 60,000 appends.
func BenchmarkLatestRows(b *testing.B) {
	const eventCount, newerCount = 200_000, 60_000
	for _, destination := range []string{"buffer", "sorted_run", "base"} {
		b.Run(destination, func(b *testing.B) {
			versions, err := history.Open(openPebbleIn(b, vfs.Default, b.TempDir(), 64<<20), history.Config{
				BufferBytes: 128 << 20, MaxSortedRunCount: 32, CanFlushToBase: func() bool { return destination == "base" },
			})
			testkit.RequireNoError(b, err)
			store := newCachedStore(b, versions, 256<<20)
			batch, value := store.NewBatch(), make([]byte, 128)
			read := meta.Read{RowLimit: 10, IsReverse: true}
			readLatest := func(at hlc.Timestamp) {
				var rows rowList
				_, _, err := store.ReadSpan(&read, at, &rows)
				testkit.RequireNoError(b, err)
				requireEqual(b, rows[0].timestamp, at)
			}
			for index := 1; index <= eventCount; index++ {
				if batch.Put(formatKey(index), value, hlc.Timestamp(index)); index%1000 == 0 {
					batch.Commit()
					readLatest(hlc.Timestamp(index))
				}
			}
			if destination != "buffer" {
				testkit.RequireNoError(b, versions.FlushNow())
			}
			for b.Loop() {
				readLatest(eventCount - newerCount)
			}
		})
	}
}
