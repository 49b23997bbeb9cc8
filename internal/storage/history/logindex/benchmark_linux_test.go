package logindex

import (
	"bytes"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	keysPerRange, valueBytes                     = 160, 256
	writesPerFlush, flushesPerExpiry, cycleCount = 400_000, 6, 3
)

var keyCount = flag.Int("keys", 2_000_000, "number of keys before the load starts")

// design is a store of either kind. Both write the log.
type design struct {
	b       *testing.B
	isIndex bool
	log     *Log
	store   *history.Store
	values  []byte
	now     hlc.Timestamp
	// lastWrites has the timestamp of each key's newest version.
	lastWrites []hlc.Timestamp
}

func formatKey(index int) (key [19]byte) {
	for digit := copy(key[:], "shipment/0000000000") - 1; index > 0; digit, index = digit-1, index/10 {
		key[digit] = '0' + byte(index%10)
	}
	return key
}

func (d *design) getValue(at hlc.Timestamp) []byte {
	return d.values[int(at)*valueBytes%len(d.values):][:valueBytes]
}

func (d *design) writeKeys(count int, drawKey func() int) {
	key := make([]byte, len(formatKey(0)))
	for written := 1; written <= count; written++ {
		index := drawKey()
		d.now++
		*(*[19]byte)(key), d.lastWrites[index] = formatKey(index), d.now
		value := d.getValue(d.now)
		address, err := d.log.Append(key, value)
		if err != nil {
			d.b.Fatal(err)
		}
		if d.isIndex {
			value = address
		}
		if d.store.AddVersion(key, history.Version{Timestamp: d.now, Value: value}); written%64 == 0 {
			d.store.Commit()
		}
		if written%writesPerFlush == 0 || written == count {
			testkit.RequireNoError(d.b, d.store.FlushNow())
		}
	}
	testkit.RequireNoError(d.b, d.log.WritePending())
}

func (d *design) expireVersions() {
	if d.isIndex {
		testkit.RequireNoError(d.b, d.log.LoadSegments())
	}
	merge := d.store.NewExpiry(d.now, nil)
	_, err := merge.WriteNext(math.MaxInt64)
	testkit.RequireNoError(d.b, err)
	merge.Publish()
	testkit.RequireNoError(d.b, merge.RemoveInputs())
	testkit.RequireNoError(d.b, d.log.RemoveSegments())
}

// readKeys reads and checks rowCount keys from index on.
func (d *design) readKeys(index, rowCount int) {
	start, end := formatKey(index), formatKey(index+rowCount)
	c, err := d.store.OpenCursor(meta.Span{Start: start[:], End: end[:]})
	testkit.RequireNoError(d.b, err)
	for row := range rowCount {
		switch {
		case rowCount == 1:
			c.SeekVersion(start[:], d.now)
		case row == 0:
			c.SeekKey(start[:])
		default:
			c.MoveToNextKey()
		}
		value := c.Value
		if d.isIndex {
			value = d.log.ReadValue(value)
		}
		if expected := d.lastWrites[index+row]; c.Timestamp != expected || !bytes.Equal(value, d.getValue(expected)) {
			d.b.Fatalf("key %d has a wrong version at %d, expected %d", index+row, c.Timestamp, expected)
		}
	}
	testkit.RequireNoError(d.b, c.Close())
}

func (d *design) reportReads(unit string, readCount, rowCount int, drawKey func() int) {
	durations := make([]time.Duration, readCount)
	for i := range durations {
		startedAt := time.Now()
		d.readKeys(drawKey()/keysPerRange*keysPerRange+rand.IntN(keysPerRange-rowCount), rowCount)
		durations[i] = time.Since(startedAt)
	}
	slices.Sort(durations)
	d.b.ReportMetric(float64(durations[readCount/2].Microseconds()), "p50-µs/"+unit)
}

func readWrittenBytes() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Oublock * 512
}

// BenchmarkDesigns compares values in the generations with values in the log. Run it with -benchtime 1x.
func BenchmarkDesigns(b *testing.B) {
	for _, load := range []string{"uneven", "uniform", "append"} {
		for _, name := range []string{"tables", "index"} {
			b.Run(load+"/"+name, func(b *testing.B) { runDesign(b, load, name == "index") })
		}
	}
}

func runDesign(b *testing.B, load string, isIndex bool) {
	const cycleWriteCount = writesPerFlush * flushesPerExpiry
	random := rand.New(rand.NewPCG(1, 2))
	d := &design{b: b, isIndex: isIndex, values: make([]byte, 1<<20), lastWrites: make([]hlc.Timestamp, *keyCount+cycleCount*cycleWriteCount)}
	for i := range d.values {
		d.values[i] = '0' + byte(random.IntN(64))
	}
	storage, err := pebbleengine.Open(pebbleengine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(b, err)
	defer storage.Close()
	d.log, err = NewLog(b.TempDir())
	testkit.RequireNoError(b, err)
	config := history.Config{BufferBytes: 128 << 20, MaxGenerationCount: 32}
	if isIndex {
		config.ResolveValue = d.log.ResolveValue
	}
	d.store, err = history.Open(storage, config)
	testkit.RequireNoError(b, err)

	nextIndex, rangeStride := 0, map[string]int{"uneven": 10, "uniform": 1}[load]
	drawWrite := func() int { nextIndex++; return nextIndex - 1 }
	drawRead := func() int { return nextIndex - 1 - random.IntN(cycleWriteCount) }
	for nextIndex < *keyCount {
		d.writeKeys(min(*keyCount-nextIndex, writesPerFlush), drawWrite)
		d.expireVersions()
	}
	if load != "append" {
		drawWrite = func() int {
			return random.IntN(*keyCount/keysPerRange/rangeStride)*rangeStride*keysPerRange + random.IntN(keysPerRange)
		}
		drawRead = drawWrite
	}
	var cpuTime, mergeTime time.Duration
	firstWrittenBytes := readWrittenBytes()
	for cycle := range cycleCount {
		cpuTime -= cputime.ReadTotal()
		d.writeKeys(cycleWriteCount, drawWrite)
		if cycle == cycleCount-1 {
			cpuTime += cputime.ReadTotal()
			d.reportReads("get", 2000, 1, drawRead)
			d.reportReads("scan", 100, 100, drawRead)
			cpuTime -= cputime.ReadTotal()
		}
		startedAt := time.Now()
		d.expireVersions()
		cpuTime, mergeTime = cpuTime+cputime.ReadTotal(), mergeTime+time.Since(startedAt)
	}
	const writeCount = cycleCount * cycleWriteCount
	b.ReportMetric(float64(cpuTime)/writeCount, "cpu-ns/write")
	b.ReportMetric(mergeTime.Seconds()/cycleCount, "s/merge")
	b.ReportMetric(float64(readWrittenBytes()-firstWrittenBytes)/writeCount/float64(len(formatKey(0))+valueBytes), "disk-bytes/byte")
}
