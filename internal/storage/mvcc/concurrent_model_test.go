package mvcc

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

var concurrentSeedCount = flag.Int("concurrent-seeds", 1, "the number of runs of TestConcurrentReadsMatchModelAcrossCrashes")

const (
	concurrentKeyCount   = 3000
	concurrentValueBytes = 100
)

// mutation changes the keys with indexes in [first, end). More than one key means a range tombstone.
type mutation struct {
	first, end int
	history.Version
}

func formatSpan(first, end int) meta.Span {
	return meta.Span{Start: formatKey(first), End: formatKey(end)}
}

func (m mutation) addTo(batch *Batch) {
	switch {
	case m.end > m.first+1:
		batch.DeleteRange(formatSpan(m.first, m.end), m.Timestamp)
	case m.IsTombstone:
		batch.Delete(formatKey(m.first), m.Timestamp)
	default:
		batch.PutExpiring(formatKey(m.first), m.Value, m.Timestamp, m.ExpiresAt)
	}
}

// concurrentRun has one writer, whose flushes and merges run beside it, and readers that compare each answer with versions.
type concurrentRun struct {
	t      *testing.T
	random *rand.Rand
	store  *Store
	batch  *Batch
	// log holds the mutations that a crash may lose.
	log []mutation
	now hlc.Timestamp
	// completions holds the steps that follow background work on the writer's goroutine.
	completions                  chan func()
	isFlushing, isMerging        bool
	closed, threshold, readCount atomic.Int64

	mutex    sync.RWMutex
	versions [concurrentKeyCount][]history.Version
}

func (r *concurrentRun) addMutation(first, end int, isTombstone bool, ttl int) {
	r.now++
	m := mutation{first, min(end, concurrentKeyCount), history.Version{Timestamp: r.now, IsTombstone: isTombstone}}
	if !isTombstone {
		if m.Value = bytes.Repeat(fmt.Appendf(nil, "%010d", r.now), concurrentValueBytes/10); ttl > 0 {
			m.ExpiresAt = r.now + hlc.Timestamp(ttl)
		}
	}
	r.mutex.Lock()
	for index := m.first; index < m.end; index++ {
		r.versions[index] = append(r.versions[index], m.Version)
	}
	r.mutex.Unlock()
	m.addTo(r.batch)
	r.log = append(r.log, m)
}

func (r *concurrentRun) writeBatch() {
	for range 1 + r.random.IntN(3) {
		first, kind := r.random.IntN(concurrentKeyCount), r.random.IntN(8)
		end := min(first+1+r.random.IntN(1<<r.random.IntN(9)), concurrentKeyCount)
		if kind == 0 {
			r.addMutation(first, end+2*(end-first), true, 0)
			continue
		}
		ttl := []int{0, 0, 10, 1000, 10_000}[r.random.IntN(5)]
		for index := first; index < end; index++ {
			r.addMutation(index, index+1, kind == 1, ttl)
		}
	}
	r.batch.Commit()
	r.closed.Store(int64(r.now))
}

func (r *concurrentRun) runInBackground(work func() error, next func()) {
	go func() {
		err := work()
		r.completions <- func() { testkit.RequireNoError(r.t, err); next() }
	}()
}

func (r *concurrentRun) startFlush() {
	flush, sealedCount, sealedAt := r.store.versions.Seal(), len(r.log), r.now
	r.isFlushing = true
	r.runInBackground(flush.Write, func() {
		flush.Publish()
		if r.log, r.isFlushing = r.log[sealedCount:], false; !r.isMerging {
			r.startMerge(sealedAt)
		}
	})
}

// startMerge starts an expiry, or else a join if one is needed.
func (r *concurrentRun) startMerge(flushedThrough hlc.Timestamp) {
	var plan *history.ExpiryPlan
	// Slow background work can leave only one turn per process, so the first expiry is not left to chance.
	if r.random.IntN(4) == 0 || r.threshold.Load() == 0 {
		threshold := max(hlc.Timestamp(r.threshold.Load()), flushedThrough-hlc.Timestamp(r.random.IntN(3000)))
		r.threshold.Store(int64(threshold))
		plan = &history.ExpiryPlan{Threshold: threshold, Limits: []history.Limit{{Threshold: threshold}}, OnFinish: func([][]byte) {}}
	}
	history.NewMaintainer(r.store.versions, r, history.MaintainerConfig{MergeStepBytes: 1 << 40}).StartWork(plan)
}

func (r *concurrentRun) GetConditions() history.Conditions {
	return history.Conditions{Retention: time.Hour}
}

// RunInBackground runs the steps of merges and sweeps.
func (r *concurrentRun) RunInBackground(_ string, work func() error, finish func()) {
	r.isMerging = true
	r.runInBackground(work, func() {
		r.isMerging = false
		finish()
	})
}

func (r *concurrentRun) listExpected(first, end int, at hlc.Timestamp) (rows rowList) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for index := first; index < end; index++ {
		count, _ := slices.BinarySearchFunc(r.versions[index], at+1, func(v history.Version, at hlc.Timestamp) int { return cmp.Compare(v.Timestamp, at) })
		if count == 0 {
			continue
		}
		if v := r.versions[index][count-1]; !v.IsTombstone && (v.ExpiresAt == 0 || at < v.ExpiresAt) {
			rows.WriteRow(formatKey(index), v.Value, v.Timestamp, v.ExpiresAt)
		}
	}
	return rows
}

// checkRead ignores an answer that a collection has overtaken, as a replica does.
func (r *concurrentRun) checkRead(random *rand.Rand) {
	closed, first := r.closed.Load(), random.IntN(concurrentKeyCount)
	at := hlc.Timestamp(min(max(closed-random.Int64N(1<<random.IntN(13)), r.threshold.Load()), closed))
	end, rowLimit := min(first+1+random.IntN(1<<random.IntN(11)), concurrentKeyCount), 1<<random.IntN(9)
	var actual rowList
	var err error
	if random.IntN(16) == 0 {
		if err := r.store.IndexAbsentKeys(formatKey(first), at+hlc.Timestamp(random.IntN(2000))); err != nil {
			r.t.Error(err)
		}
	}
	var read meta.Read
	var rowCount int
	if end-first < 40 && random.IntN(2) == 0 {
		var keys [][]byte
		for index := first; index < end; index++ {
			keys = append(keys, formatKey(index))
		}
		rowLimit, err = len(keys), r.store.Get(keys, at, &actual)
		rowCount = len(actual)
	} else {
		read = meta.Read{Span: formatSpan(first, end), RowLimit: rowLimit, IsReverse: random.IntN(2) == 0, Output: scanOutputs[random.IntN(len(scanOutputs))]}
		_, rowCount, err = r.store.ReadSpan(&read, at, &actual)
	}
	if expected := arrangeRows(r.listExpected(first, end, at), &read); int64(at) >= r.threshold.Load() {
		expected = expected[:min(rowLimit, len(expected))]
		if r.readCount.Add(1); err != nil || rowCount != len(expected) || read.Output != meta.OutputCount && !slices.Equal(actual, expected) {
			r.t.Errorf("keys [%d, %d) at %d with %+v: got %d rows %v and error %v, expected %v", first, end, at, read, rowCount, actual, err, expected)
		}
	}
}

// runProcess returns the disk after a power loss during a merge, if one is running.
func (r *concurrentRun) runProcess(fs *vfs.MemFS) *vfs.MemFS {
	config := history.Config{BufferBytes: 16 << 10, MaxSortedRunCount: 4, MinGapKeyCount: 4, CanFlushToBase: func() bool { return true }}
	versions, err := history.Open(openPebbleIn(r.t, fs, "", pebbleengine.MinMemoryBytes), config)
	testkit.RequireNoError(r.t, err)
	var tasks, readers sync.WaitGroup
	// The smaller cache holds a sixth of the rows.
	r.store, err = NewCachedStore(versions, []int64{64 << 10, 4 << 20}[r.random.IntN(2)], tasks.Go)
	testkit.RequireNoError(r.t, err)
	r.store.cache.SetServedSpans([]meta.Span{formatSpan(10, 20), formatSpan(40, 50)})
	r.batch = r.store.NewBatch()
	for _, m := range r.log {
		m.addTo(r.batch)
	}
	r.batch.Commit()
	var isStopping atomic.Bool
	for range 3 {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		readers.Go(func() {
			for !isStopping.Load() && !r.t.Failed() {
				r.checkRead(random)
			}
		})
	}
	for range 200 {
		r.runWriterStep()
	}
	for r.isFlushing {
		(<-r.completions)()
	}
	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	for r.isMerging {
		(<-r.completions)()
	}
	isStopping.Store(true)
	readers.Wait()
	tasks.Wait()
	testkit.RequireNoError(r.t, cmp.Or(r.store.cache.CheckInvariants(), r.store.Close()))
	return crashed
}

func (r *concurrentRun) runWriterStep() {
	r.writeBatch()
	r.checkRead(r.random)
	for len(r.completions) > 0 {
		(<-r.completions)()
	}
	switch kind := r.random.IntN(40); {
	case kind == 0:
		first := r.random.IntN(concurrentKeyCount)
		reinstallSpan(r.t, r.store, r.batch, formatSpan(first, first+1+r.random.IntN(500)))
		r.batch.Commit()
	case kind < 8 && !r.isFlushing:
		r.startFlush()
	}
}

func TestConcurrentReadsMatchModelAcrossCrashes(t *testing.T) {
	testkit.SkipInQuickRun(t)
	for seed := range uint64(*concurrentSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, fs := &concurrentRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), completions: make(chan func(), 2)}, vfs.NewCrashableMem()
			for range 3 {
				fs = r.runProcess(fs)
			}
			if t.Logf("%d mutations, %d checked reads", r.now, r.readCount.Load()); r.threshold.Load() == 0 {
				t.Error("no expiry has run")
			}
		})
	}
}
