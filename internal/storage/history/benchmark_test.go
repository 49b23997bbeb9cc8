package history

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/cputime"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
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
			s, err := Open(storage, Config{BufferBytes: 128 << 20, MaxSortedRunCount: 32})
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
			runMerge(b, s.newExpiry(now, nil))
			startedAt, firstTimestamp := cputime.ReadTotal(), now
			for range expiryCount {
				for s.GetStats().SortedRunCount < flushesPerExpiry {
					addVersion(load.drawKey())
				}
				runMerge(b, s.newExpiry(now, nil))
			}
			b.ReportMetric(float64(cputime.ReadTotal()-startedAt)/float64(now-firstTimestamp), "cpu-ns/write")
		})
	}
}

// BenchmarkLookup reads at random from sorted runs that a bulk load has left, with the settings of a node of 128 MiB.
func BenchmarkLookup(b *testing.B) {
	const keyCount, keysPerRange, writerCount, batchLength, valueBytes = 1 << 20, 1024, 16, 128, 1024
	storage, err := pebbleengine.Open(pebbleengine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(b, err)
	defer storage.Close()
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "shipment/%010d", index) }
	s, err := Open(storage, Config{BufferBytes: 4 << 20, MaxSortedRunCount: 32, FindRangeEnd: func(key []byte) []byte {
		index, _ := strconv.Atoi(string(key[len("shipment/"):]))
		return formatKey((index/keysPerRange + 1) * keysPerRange)
	}})
	testkit.RequireNoError(b, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for sequence := range keyCount {
		batch := sequence / batchLength
		_, _ = random.Read(value)
		s.AddVersion(formatKey(batch%writerCount*(keyCount/writerCount)+batch/writerCount*batchLength+sequence%batchLength), Version{Timestamp: 1, Value: value})
		if s.NeedsFlush() {
			testkit.RequireNoError(b, s.FlushNow())
			if join := s.newJoin(0); join != nil {
				join.MakeUrgent()
				runMerge(b, join)
			}
		}
	}
	testkit.RequireNoError(b, s.FlushNow())
	for b.Loop() {
		c, err := s.GetReader().OpenCursor(meta.Span{})
		testkit.RequireNoError(b, err)
		requireEqual(b, c.SeekVersion(formatKey(rand.N(keyCount)), 1), true)
		testkit.RequireNoError(b, c.Close())
	}
}

// BenchmarkScanOfLongHistory reads 100 rows in the middle of their 150 versions, which 50 flushes have stored.
func BenchmarkScanOfLongHistory(b *testing.B) {
	const keyCount, flushCount, writesPerFlush, valueBytes, rowCount = 20_000, 50, 60_000, 256, 100
	storage, err := pebbleengine.Open(pebbleengine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(b, err)
	defer storage.Close()
	s, err := Open(storage, Config{BufferBytes: 16 << 20, MaxSortedRunCount: 32})
	testkit.RequireNoError(b, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
	for timestamp := hlc.Timestamp(1); timestamp <= flushCount*writesPerFlush; timestamp++ {
		_, _ = random.Read(value)
		if s.AddVersion(formatEventKey(rand.N(keyCount)), Version{Timestamp: timestamp, Value: value}); timestamp%writesPerFlush != 0 {
			continue
		}
		testkit.RequireNoError(b, s.FlushNow())
		if join := s.newJoin(0); join != nil {
			join.MakeUrgent()
			runMerge(b, join)
		}
	}
	startedAt := cputime.ReadTotal()
	for b.Loop() {
		c, err := s.GetReader().OpenScanCursor(meta.Span{}, flushCount*writesPerFlush/2)
		testkit.RequireNoError(b, err)
		c.RestrictToTimestamp()
		c.SeekKey(formatEventKey(rand.N(keyCount - rowCount)))
		for range rowCount {
			requireEqual(b, c.MoveToRow(), true)
			c.MoveToNextKey()
		}
		testkit.RequireNoError(b, c.Close())
	}
	b.ReportMetric(float64(cputime.ReadTotal()-startedAt)/float64(b.N*rowCount), "cpu-ns/row")
}
