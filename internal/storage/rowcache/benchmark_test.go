package rowcache

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var (
	benchmarkKeyCount     = flag.Int("keys", 1_000_000, "number of keys that the benchmark loads")
	benchmarkCachePercent = flag.Int("cache-percent", 130, "size of the cache, less 128 MiB, in percent of the rows' size")
)

// BenchmarkMainJob alternates 16 writes, at 40,000 a second, with 192 reads from 3 s earlier.
// The writes and half of the reads go to a tenth of the keys, with Zipf 0.99 popularity.
func BenchmarkMainJob(b *testing.B) {
	const writeCount, readCount, writeInterval = 16, 6 * MaxLookupCount, 25 * time.Microsecond
	keyCount, random := *benchmarkKeyCount, rand.New(rand.NewPCG(1, 1))
	c := newTestCache(b, int64(keyCount*(keyBytes+valueBytes)**benchmarkCachePercent/100)+128<<20)
	c.loadKeys(keyCount)
	drawWrittenKey := func() int { return drawZipfKey(random, keyCount/10) }
	var writeTime, readTime time.Duration
	var keys, reply []byte
	var lookups [MaxLookupCount]Lookup
	missCount := 0
	applyWrites := func() {
		var indexes [writeCount]int
		for i := range indexes {
			indexes[i] = drawWrittenKey()
		}
		start := time.Now()
		c.writeKeys(writeInterval, indexes[:]...)
		writeTime += time.Since(start)
		c.runTasks()
	}
	for range 4_000_000 / writeCount {
		applyWrites()
	}
	for writeTime = 0; b.Loop(); applyWrites() {
		keys = keys[:0]
		for range readCount / 2 {
			keys = appendKey(appendKey(keys, drawWrittenKey()), random.IntN(keyCount))
		}
		start := time.Now()
		for rest := keys; len(rest) > 0; reply = reply[:0] {
			for i := range lookups {
				lookups[i], rest = Lookup{Key: rest[:keyBytes], At: c.now.Add(-3 * time.Second)}, rest[keyBytes:]
			}
			reader := c.OpenReader()
			reader.FindVersions(lookups[:])
			for i := range lookups {
				value, _, _ := lookups[i].GetRow()
				if reply = append(reply, value...); !lookups[i].IsCached {
					missCount++
				}
			}
			reader.Close()
		}
		readTime += time.Since(start)
	}
	b.ReportMetric(float64(writeTime)/float64(b.N*writeCount), "ns/write")
	b.ReportMetric(float64(readTime)/float64(b.N*readCount), "ns/read")
	b.ReportMetric(100*float64(missCount)/float64(b.N*readCount), "miss-%")
	b.ReportMetric(100*float64(c.GetStats().RowCount)/float64(keyCount), "cached-%")
}
