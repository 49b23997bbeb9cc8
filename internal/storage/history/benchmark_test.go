package history

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// BenchmarkWrite reports the CPU time of a write while versions expire as fast as they arrive.
// It includes flushes, merges and compactions. Run it with -benchtime 1x.
func BenchmarkWrite(b *testing.B) {
	const keyCount, keysPerRange, valueBytes = 2_000_000, 160, 256
	const flushesPerExpiry, expiryCount = 6, 4
	random := rand.New(rand.NewPCG(1, 2))
	values := make([]byte, 1<<20)
	for i := range values {
		values[i] = '0' + byte(random.IntN(64))
	}
	drawKey := func(rangeStride int) func() int {
		return func() int {
			return random.IntN(keyCount/keysPerRange/rangeStride)*rangeStride*keysPerRange + random.IntN(keysPerRange)
		}
	}
	nextIndex := keyCount
	for _, load := range []struct {
		name    string
		drawKey func() int
	}{{"uneven", drawKey(10)}, {"uniform", drawKey(1)}, {"append", func() int { nextIndex++; return nextIndex }}} {
		b.Run(load.name, func(b *testing.B) {
			storage, err := pebbleengine.Open(pebbleengine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 256 << 20, Logger: slog.New(slog.DiscardHandler)})
			testkit.RequireNoError(b, err)
			defer storage.Close()
			s, err := Open(storage, Config{BufferBytes: 128 << 20, MaxGenerationCount: 32})
			testkit.RequireNoError(b, err)
			key, now := []byte("shipment/0000000000"), hlc.Timestamp(0)
			addVersion := func(index int) {
				for digit := len(key) - 1; key[digit] != '/'; digit, index = digit-1, index/10 {
					key[digit] = '0' + byte(index%10)
				}
				now++
				if s.AddVersion(key, Version{Timestamp: now, Value: values[int(now)*valueBytes%len(values):][:valueBytes]}); now%64 == 0 {
					s.Commit()
				}
				if s.NeedsFlush() {
					testkit.RequireNoError(b, s.FlushNow())
				}
			}
			for index := range keyCount {
				addVersion(index)
			}
			testkit.RequireNoError(b, s.FlushNow())
			runMerge(b, s.NewExpiry(now, nil))
			startedAt, firstTimestamp := cputime.ReadTotal(), now
			for range expiryCount {
				for s.GetStats().GenerationCount < flushesPerExpiry {
					addVersion(load.drawKey())
				}
				runMerge(b, s.NewExpiry(now, nil))
			}
			b.ReportMetric(float64(cputime.ReadTotal()-startedAt)/float64(now-firstTimestamp), "cpu-ns/write")
		})
	}
}
