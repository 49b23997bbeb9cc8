package pebbleengine

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// spaceFixture is an engine whose rewrites run only in finishRewrites, and a model of its rows.
type spaceFixture struct {
	*Engine
	t    *testing.T
	rows map[string][]byte
}

func newSpaceFixture(t *testing.T) *spaceFixture {
	t.Helper()
	e, _ := openEngine(t, vfs.NewMem())
	return newSpaceFixtureOf(t, e)
}

func newSpaceFixtureOf(t *testing.T, e *Engine) *spaceFixture {
	t.Helper()
	f := &spaceFixture{Engine: e, t: t, rows: map[string][]byte{}}
	f.stopBackgroundWork()
	t.Parallel()
	t.Cleanup(func() { testkit.RequireNoError(t, e.Close()) })
	return f
}

func (f *spaceFixture) stopBackgroundWork() {
	close(f.closing)
	f.monitor.Wait()
	f.closing = make(chan struct{})
	f.pacer.closing = f.closing
}

// changeRows puts every step-th row in [start, end), or deletes it if valueBytes is zero.
func (f *spaceFixture) changeRows(start, end, step, valueBytes int) {
	random := rand.NewChaCha8([32]byte{byte(start)})
	ingestTables(f.t, f.Engine, func(w engine.TableWriter) {
		for index := start; index < end; index += step {
			key, value := makeBaseKey(index), make([]byte, valueBytes)
			if _, _ = random.Read(value); valueBytes > 0 {
				f.rows[string(key)] = value
				w.Set(key, value)
			} else {
				delete(f.rows, string(key))
				w.Delete(key)
			}
		}
	})
}

func (f *spaceFixture) finishRewrites() {
	f.t.Helper()
	testkit.WaitUntil(f.t, testTimeout, "the rewrites end", func() bool {
		delay, err := f.rewriteNextSpan()
		testkit.RequireNoError(f.t, err)
		// This replaces followCompactions, and releases the inputs of compactions.
		testkit.RequireNoError(f.t, f.applyChange(func() error { return nil }))
		return delay < 0 || delay == maxRewriteDelay
	})
}

// checkSpace compares the rows with the model, and waits until the table files take at most maxBytes.
func (f *spaceFixture) checkSpace(maxBytes uint64) {
	f.t.Helper()
	f.finishRewrites()
	checkBaseRowCount(f.t, f.Engine, len(f.rows))
	iterator, err := f.NewIterator([]byte{engine.PrefixBase}, []byte{engine.PrefixBase + 1})
	testkit.RequireNoError(f.t, err)
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if !bytes.Equal(iterator.Value(), f.rows[string(iterator.Key())]) {
			f.t.Errorf("row %q has a wrong value", iterator.Key())
		}
	}
	testkit.RequireNoError(f.t, iterator.Close())
	waitUntilAtMost(f.t, "the size of the tables", maxBytes, f.measureTableFiles)
}

func (f *spaceFixture) measureTableFiles() (sizeBytes uint64) {
	for _, path := range listEngineFiles(f.t, f.config.FS, "", ".sst") {
		if info, err := f.config.FS.Stat(path); err == nil {
			sizeBytes += uint64(info.Size())
		}
	}
	return sizeBytes
}

func TestDeletedLargeValuesBetweenSmallRowsFreeTheirSpace(t *testing.T) {
	const rowCount = 40_000
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 2, 20)
	f.changeRows(1, rowCount, 1000, 256<<10)
	f.changeRows(1, rowCount, 1000, 0)
	f.checkSpace(2 << 20)
}

// Each deletion is below minDeletedBytes, and leaves one row of its part of the table.
func TestDeletedPartsOfATableFreeTheirSpace(t *testing.T) {
	const partCount, rowsPerPart = 16, 50
	f := newSpaceFixture(t)
	f.changeRows(0, partCount*rowsPerPart, 1, 16<<10)
	for part := range partCount {
		f.changeRows(part*rowsPerPart+1, (part+1)*rowsPerPart, 1, 0)
		f.finishRewrites()
	}
	f.checkSpace(3 << 20)
}

// The deletions know only the size of the small values.
func TestLowDiskFreesLargeValuesThatWereOverwrittenAndDeleted(t *testing.T) {
	const rowCount = 40_000
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 2, 20)
	for _, valueBytes := range []int{256 << 10, 1, 0} {
		f.changeRows(1, rowCount, 1000, valueBytes)
	}
	f.SetDiskLow(true)
	f.checkSpace(2 << 20)
}

func TestSparseDeletionsAreNotRewrittenBesideDenseOnes(t *testing.T) {
	const rowCount, valueBytes = 4000, 16 << 10
	f := newSpaceFixture(t)
	f.changeRows(0, rowCount, 1, valueBytes)
	firstTable := listEngineFiles(t, f.config.FS, "", ".sst")[0]
	f.changeRows(0, rowCount, rowCount/10-1, 0)
	f.changeRows(rowCount-200, rowCount, 1, 0)
	f.checkSpace((rowCount - 150) * valueBytes)
	if _, err := f.config.FS.Stat(firstTable); err != nil {
		t.Errorf("a table with 3 deleted rows was rewritten: %v", err)
	}
}

func TestSmallTablesDoNotAccumulate(t *testing.T) {
	const tableCount = 300
	f := newSpaceFixture(t)
	for index := range tableCount {
		f.changeRows(index, index+1, 1, 100)
	}
	f.checkSpace(1 << 20)
	waitUntilAtMost(t, "the number of tables", tableCount/4, func() uint64 { return uint64(len(listEngineFiles(t, f.config.FS, "", ".sst"))) })
}

// A deletion's size is wrong for all values but the newest, and for a key that is absent.
func TestCompactionOfSizedDeletionsRestoresNoRow(t *testing.T) {
	f := newSpaceFixture(t)
	for index, valueBytes := range []int{100, 10, 0, 0, 30, 30, 0} {
		f.changeRows(0, 1000, index+1, valueBytes)
	}
	testkit.RequireNoError(t, f.db.Compact(t.Context(), rewritableSpan.Start, rewritableSpan.End, false))
	f.checkSpace(1 << 20)
}

// Snappy saves a fifth of these values, which is too little for ordinary versions.
func TestFullCompressionAppliesToVersions(t *testing.T) {
	const rowCount, valueBytes = 4000, 1000
	f := newSpaceFixture(t)
	ingestion := f.NewIngestion()
	ingestion.UseFullCompression()
	writer, random := ingestion.NewTableWriter(), rand.NewChaCha8([32]byte{})
	for index := range rowCount {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value[:valueBytes*78/100])
		writer.Set(append([]byte{engine.PrefixHistory}, formatKey(index)...), value)
	}
	testkit.RequireNoError(t, ingestion.Commit())
	f.checkSpace(rowCount * valueBytes * 9 / 10)
}

func TestSmallDiskGetsSmallTables(t *testing.T) {
	fs := vfs.NewMem()
	e, err := Open(Config{FS: fs, Directory: testDirectory, MemoryBytes: MinMemoryBytes, DiskBytes: 256 << 20, Logger: slog.New(slog.DiscardHandler)})
	testkit.RequireNoError(t, err)
	defer e.Close()
	ingestBaseRows(t, e, 8000)
	if count := len(listEngineFiles(t, fs, "", ".sst")); count != 8 {
		t.Errorf("8 MB of rows are in %d tables, expected 8", count)
	}
}
