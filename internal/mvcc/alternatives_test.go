//go:build unix

package mvcc

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/btree"

	"github.com/tidemark-db/tidemark/internal/hlc"
)

// These prototypes of the read cache keep rows on the Go heap. They have no eviction and no fills,
// so their timings are lower bounds. journal/read-path.md compares them with the ring.

type heapRow struct {
	key      []byte
	versions []version // oldest first
}

type heapIndex interface {
	addRow(row *heapRow)
	readRow(key []byte, reply *replyWriter)
}

type shardedMap [256]struct {
	sync.RWMutex
	rows map[string]*heapRow
	_    [96]byte
}

func (m *shardedMap) addRow(row *heapRow) {
	shard := &m[hashKey(row.key)%256]
	if shard.rows == nil {
		shard.rows = make(map[string]*heapRow)
	}
	shard.rows[string(row.key)] = row
}

func (m *shardedMap) readRow(key []byte, reply *replyWriter) {
	shard := &m[hashKey(key)%256]
	shard.RLock()
	defer shard.RUnlock()
	writeNewest(shard.rows[string(key)], reply)
}

type lockedTree struct {
	sync.RWMutex
	rows *btree.BTreeG[heapRow]
}

func (t *lockedTree) addRow(row *heapRow) { t.rows.ReplaceOrInsert(*row) }

func (t *lockedTree) readRow(key []byte, reply *replyWriter) {
	t.RLock()
	defer t.RUnlock()
	row, _ := t.rows.Get(heapRow{key: key})
	writeNewest(&row, reply)
}

func writeNewest(row *heapRow, reply *replyWriter) {
	newest := row.versions[len(row.versions)-1]
	reply.buffer = reply.buffer[:0]
	reply.WriteRow(row.key, newest.value, newest.timestamp)
}

func BenchmarkHeapIndex(b *testing.B) {
	zipf, uniform := newKeySequence(true, 1), newKeySequence(false, 2)
	b.Run("map", func(b *testing.B) { runHeapIndex(b, &shardedMap{}, zipf, uniform) })
	b.Run("btree", func(b *testing.B) {
		rows := btree.NewG(32, func(x, y heapRow) bool { return bytes.Compare(x.key, y.key) < 0 })
		runHeapIndex(b, &lockedTree{rows: rows}, zipf, uniform)
	})
}

func runHeapIndex(b *testing.B, rows heapIndex, zipf, uniform keySequence) {
	for index := range *benchmarkKeyCount {
		rows.addRow(&heapRow{formatKey(index), []version{{timestamp: hlc.Timestamp(1), value: bytes.Repeat([]byte{1}, benchmarkValueBytes)}}})
	}
	for name, sequence := range map[string]keySequence{"zipf": zipf, "uniform": uniform} {
		b.Run(name, func(b *testing.B) {
			var reply replyWriter
			for index := 0; b.Loop(); index++ {
				rows.readRow(sequence.getKey(index), &reply)
			}
		})
	}
	b.Run("parallel", func(b *testing.B) {
		var lastStart atomic.Int64
		b.RunParallel(func(pb *testing.PB) {
			reply := replyWriter{make([]byte, 0, 4096)}
			for index := int(lastStart.Add(100_003)); pb.Next(); index++ {
				rows.readRow(zipf.getKey(index), &reply)
			}
		})
	})
	b.Run("collection", func(b *testing.B) {
		start := getProcessCPUTime(b)
		for b.Loop() {
			runtime.GC()
		}
		b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(time.Millisecond)/float64(b.N), "cpu-ms/op")
	})
	runtime.KeepAlive(rows)
}
