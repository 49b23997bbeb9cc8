package mvcc

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine/pebbleengine"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const layeredValueBytes = 1000

// diskReads repeats reads as the data service does, in batches that share their submissions.
type diskReads struct {
	store                     *Store
	queue                     blockio.Queue
	loads                     sync.WaitGroup
	afterSubmit               func()
	attemptCount, waitedCount int
}

func (d *diskReads) FinishLoad() { d.loads.Done() }

func (d *diskReads) tryRead(read *meta.Read, at hlc.Timestamp, rows meta.RowWriter) (err error) {
	if d.attemptCount++; read.Keys != nil {
		return d.store.ReadKeys(read, at, rows)
	}
	_, _, err = d.store.ReadSpan(read, at, rows)
	return err
}

// runBatch calls resetRows before each attempt, and checkRows after the last one of each read.
func (d *diskReads) runBatch(t testing.TB, reads []*meta.Read, at hlc.Timestamp, resetRows func() meta.RowWriter, checkRows func(*meta.Read)) {
	t.Helper()
	for _, read := range reads {
		read.IsCacheOnly, read.Blocks = true, new(blockio.Set)
	}
	for len(reads) > 0 {
		var loading []*meta.Read
		for _, read := range reads {
			err := d.tryRead(read, at, resetRows())
			if errors.Is(err, ErrNotCached) {
				if d.loads.Add(1); d.queue.Add(read.Blocks, d, true) {
					loading = append(loading, read)
					continue
				}
				d.loads.Done()
				read.Blocks.AllowWaiting()
				read.IsCacheOnly, d.waitedCount = false, d.waitedCount+1
				err = d.tryRead(read, at, resetRows())
			}
			testkit.RequireNoError(t, err)
			checkRows(read)
			read.Blocks.Release()
		}
		d.queue.Submit()
		d.afterSubmit()
		d.loads.Wait()
		reads = loading
	}
}

func evictFiles(t testing.TB, directory string) {
	t.Helper()
	testkit.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil { // A compaction may have removed it.
			return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
		return nil
	}))
}

func readUsage(b *testing.B) (cpuTime time.Duration, readBytes int64) {
	var usage unix.Rusage
	testkit.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Inblock * 512
}

// layeredStore has rows of 1,000 bytes in several levels of the base, and in sorted runs that each update one in 200.
type layeredStore struct {
	directory string
	engine    *pebbleengine.Engine
	writer    *Store
	source    *rand.ChaCha8
	keyCount  int
	now       hlc.Timestamp
}

func newLayeredStore(t testing.TB, keyCount, sortedRunCount int) *layeredStore {
	t.Helper()
	s := &layeredStore{directory: t.TempDir(), source: rand.NewChaCha8([32]byte{}), keyCount: keyCount, now: 1}
	var err error
	s.engine, err = pebbleengine.Open(pebbleengine.Config{
		FS: vfs.Default, Directory: s.directory, MemoryBytes: 64 << 20, IndexBytes: 1 << 30, MaxOpenFiles: 1000,
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) },
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, s.engine.Close()) })
	versions, err := history.Open(s.engine, history.Config{BufferBytes: 64 << 20, MaxSortedRunCount: 32})
	testkit.RequireNoError(t, err)
	s.writer = NewStore(versions)
	putKeys(t, s.writer, keyCount, layeredValueBytes, s.now)
	for range 3 {
		collectGarbage(t, s.writer, s.now)
		s.addSortedRun(t)
	}
	for range sortedRunCount - 1 {
		s.addSortedRun(t)
	}
	return s
}

func (s *layeredStore) drawKey() []byte { return formatKey(rand.New(s.source).IntN(s.keyCount)) }

func (s *layeredStore) addSortedRun(t testing.TB) {
	t.Helper()
	batch, value := s.writer.NewBatch(), make([]byte, layeredValueBytes)
	for range s.keyCount / 200 {
		_, _ = s.source.Read(value)
		s.now++
		batch.Put(s.drawKey(), value, s.now)
	}
	batch.Commit()
	testkit.RequireNoError(t, s.writer.versions.FlushNow())
}

// drawScans returns scans in both directions, and the rows of each according to a scan that estimates nothing.
func (s *layeredStore) drawScans(t *testing.T, at hlc.Timestamp) (reads []*meta.Read, expected map[*meta.Read]rowList) {
	t.Helper()
	expected = make(map[*meta.Read]rowList)
	for _, rowLimit := range []int{1, 10, 100} {
		for _, read := range []*meta.Read{{Span: meta.Span{Start: s.drawKey()}}, {Span: meta.Span{End: s.drawKey()}, IsReverse: true}} {
			var rows rowList
			read.RowLimit = rowLimit
			_, _, err := NewStore(s.writer.versions).ReadSpan(read, at, &rows)
			testkit.RequireNoError(t, err)
			reads, expected[read] = append(reads, read), rows
		}
	}
	return reads, expected
}

func TestShortScansFromDiskAreExactWhileTheirFilesAreReplaced(t *testing.T) {
	s := newLayeredStore(t, 3000, 4)
	s.writer = newCachedStore(t, s.writer.versions, 256<<10) // The cache must get all later writes.
	reads := diskReads{store: s.writer}
	defer reads.queue.Close()
	for round := range 12 {
		at := s.now
		batch, expected := s.drawScans(t, at)
		evictFiles(t, s.directory)
		reads.afterSubmit = func() {
			if s.addSortedRun(t); round%3 == 2 {
				collectGarbage(t, s.writer, at)
			}
		}
		var rows rowList
		reads.runBatch(t, batch, at, func() meta.RowWriter { rows = nil; return &rows }, func(read *meta.Read) { requireRows(t, rows, expected[read]) })
	}
}

func TestShortScansNeedOnlyTheResidentIndexes(t *testing.T) {
	s := newLayeredStore(t, 3000, 4)
	scanCount, indirectCount := 0, 0
	for range 20 {
		batch, expected := s.drawScans(t, s.now)
		for _, read := range batch {
			var rows rowList
			read.Blocks = new(blockio.Set)
			read.Blocks.AllowWaiting()
			seekCount := s.engine.GetIndirectSeekCount()
			_, _, err := s.writer.ReadSpan(read, s.now, &rows)
			testkit.RequireNoError(t, err)
			requireRows(t, rows, expected[read])
			if scanCount++; s.engine.GetIndirectSeekCount() > seekCount {
				indirectCount++
			}
		}
	}
	// Pebble's iterator also serves a scan whose table a concurrent compaction has removed.
	if indirectCount > scanCount/4 {
		t.Errorf("%d of %d scans have needed Pebble's iterator, expected at most a quarter", indirectCount, scanCount)
	}
}

// BenchmarkReadsFromDisk reads rows that no cache holds, in batches of four reads.
func BenchmarkReadsFromDisk(b *testing.B) {
	const batchLength = 4
	s := newLayeredStore(b, *benchmarkKeyCount, 12)
	var reply replyWriter
	resetReply := func() meta.RowWriter { reply.buffer = reply.buffer[:0]; return &reply }
	reads := diskReads{store: newCachedStore(b, s.writer.versions, 16<<20), afterSubmit: func() {}}
	defer reads.queue.Close()
	runReads := func(name string, drawRead func() meta.Read) {
		b.Run(name, func(b *testing.B) {
			var cpuTime time.Duration
			var readBytes int64
			reads.attemptCount, reads.waitedCount = 0, 0
			for b.Loop() {
				evictFiles(b, s.directory)
				batch := make([]*meta.Read, batchLength)
				for index := range batch {
					read := drawRead()
					batch[index] = &read
				}
				startTime, startBytes := readUsage(b)
				reads.runBatch(b, batch, s.now, resetReply, func(*meta.Read) {})
				endTime, endBytes := readUsage(b)
				cpuTime, readBytes = cpuTime+endTime-startTime, readBytes+endBytes-startBytes
			}
			readCount := float64(b.N * batchLength)
			b.ReportMetric(float64(cpuTime.Microseconds())/readCount, "cpu-µs/read")
			b.ReportMetric(float64(readBytes)/1000/readCount, "disk-KB/read")
			b.ReportMetric(float64(reads.attemptCount)/readCount, "attempts/read")
			b.ReportMetric(float64(reads.waitedCount)/readCount, "waits/read")
		})
	}
	scanRows := func() meta.Read { return meta.Read{Span: meta.Span{Start: s.drawKey()}, RowLimit: 100} }
	runReads("warm-up", scanRows)
	runReads("scan100", scanRows)
	runReads("scan10", func() meta.Read { return meta.Read{Span: meta.Span{Start: s.drawKey()}, RowLimit: 10} })
	runReads("reverse10", func() meta.Read { return meta.Read{Span: meta.Span{End: s.drawKey()}, RowLimit: 10, IsReverse: true} })
	runReads("get32", func() (read meta.Read) {
		for range 32 {
			read.Keys = append(read.Keys, s.drawKey())
		}
		return read
	})
}
