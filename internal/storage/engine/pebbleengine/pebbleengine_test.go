package pebbleengine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/storage/diskspace"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

const (
	testDirectory = "/engine"
	testTimeout   = 3 * time.Minute
)

// openEngine returns an engine, which the caller closes, and the channel that receives its fatal error.
func openEngine(t *testing.T, fs vfs.FS) (*Engine, <-chan error) {
	t.Helper()
	fatalErrors := make(chan error, 1)
	e, err := Open(Config{
		FS: fs, Directory: testDirectory, MemoryBytes: MinMemoryBytes, IndexBytes: MinMemoryBytes, MaxOpenFiles: 1000, Logger: slog.New(slog.DiscardHandler),
		OnFatalError: func(err error) { fatalErrors <- err },
	})
	testkit.RequireNoError(t, err)
	return e, fatalErrors
}

func formatKey(index int) string { return fmt.Sprintf("key%08d", index) }

func makeValue(index int) []byte {
	value := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value)
	return value
}

// writeKeys ingests the keys in [start, end), and from the 51st on through a second writer.
func writeKeys(e *Engine, start, end int) error {
	ingestion := e.NewIngestion()
	defer ingestion.Discard()
	writers := []engine.TableWriter{ingestion.NewTableWriter(), ingestion.NewTableWriter()}
	for index := start; index < end; index++ {
		writers[min((index-start)/50, 1)].Set([]byte(formatKey(index)), makeValue(index))
	}
	return ingestion.Commit()
}

// countKeys checks that the engine holds a prefix of what writeKeys wrote, and returns its length.
func countKeys(t *testing.T, e *Engine) (count int, err error) {
	t.Helper()
	iterator, err := e.NewIterator(nil, []byte{0xff})
	if err != nil {
		return 0, err
	}
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if string(iterator.Key()) != formatKey(count) || string(iterator.Value()) != string(makeValue(count)) {
			t.Fatalf("entry %d has key %q or a wrong value", count, iterator.Key())
		}
		count++
	}
	return count, iterator.Close()
}

func checkKeyCount(t *testing.T, fs vfs.FS, expectedCounts ...int) {
	t.Helper()
	e, _ := openEngine(t, fs)
	count, err := countKeys(t, e)
	testkit.RequireNoError(t, cmp.Or(err, e.Close()))
	if !slices.Contains(expectedCounts, count) {
		t.Fatalf("%d keys remain, expected one of %v", count, expectedCounts)
	}
}

// interceptTableWrites calls intercept before each write to a table file.
func interceptTableWrites(fs vfs.FS, intercept func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return intercept()
		}
		return nil
	}))
}

func TestCrashAtAnyOperationKeepsAllOrNoneOfAnIngestion(t *testing.T) {
	const keysPerIngestion = 100
	memory := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var crashed []vfs.FS
	e, _ := openEngine(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if mutex.Lock(); op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashed) % 3), RNG: rand.New(rand.NewPCG(1, 1))}))
		}
		mutex.Unlock()
		return nil
	})))
	for start := 0; start < 3*keysPerIngestion; start += keysPerIngestion {
		mutex.Lock()
		crashed = nil
		mutex.Unlock()
		testkit.RequireNoError(t, writeKeys(e, start, start+keysPerIngestion))
		checkKeyCount(t, memory.CrashClone(vfs.CrashCloneCfg{}), start+keysPerIngestion)
		mutex.Lock()
		for _, fs := range crashed {
			checkKeyCount(t, fs, start, start+keysPerIngestion)
		}
		mutex.Unlock()
	}
	testkit.RequireNoError(t, e.Close())
}

func TestDeletedRangeMayOutlastAFullTable(t *testing.T) {
	const keyCount = 5 * engine.MaxTableBytes / 2 / 1000
	e, _ := openEngine(t, vfs.NewMem())
	defer e.Close()
	testkit.RequireNoError(t, writeKeys(e, keyCount-10, keyCount+10))
	ingestion := e.NewIngestion()
	w := ingestion.NewTableWriter()
	for index := range keyCount {
		switch index {
		case 1:
			w.DeleteRange([]byte(formatKey(index)), []byte(formatKey(keyCount/2)))
		case keyCount - 5:
			w.DeleteRange([]byte(formatKey(index)), []byte(formatKey(keyCount+10)))
		}
		w.Set([]byte(formatKey(index)), makeValue(index))
	}
	testkit.RequireNoError(t, ingestion.Commit())
	if count, err := countKeys(t, e); count != keyCount || err != nil {
		t.Errorf("the engine has %d keys and the error %v, expected %d", count, err, keyCount)
	}
}

func TestExciseFreesTheSpaceOfWholeTables(t *testing.T) {
	e, _ := openEngine(t, vfs.NewMem())
	defer e.Close()
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 10), writeKeys(e, 10, 5000), e.Excise([]byte(formatKey(10)), []byte(formatKey(5000)))))
	if count, err := countKeys(t, e); count != 10 || err != nil {
		t.Errorf("the engine has %d keys and the error %v, expected 10", count, err)
	}
	testkit.WaitUntil(t, testTimeout, "the tables are deleted", func() bool { return e.GetDiskBytes() < 1<<20 })
}

func TestFullDiskIsFatalAndLosesNothingIngested(t *testing.T) {
	var isFull atomic.Bool
	fs := vfs.NewMem()
	e, fatalErrors := openEngine(t, interceptTableWrites(fs, func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	testkit.RequireNoError(t, writeKeys(e, 0, 100))
	isFull.Store(true)
	for _, err := range []error{writeKeys(e, 100, 120), <-fatalErrors, writeKeys(e, 120, 121)} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("got %v, expected ENOSPC", err)
		}
	}
	testkit.RequireNoError(t, e.Close())
	checkKeyCount(t, fs, 100)
}

func TestCorruptTableIsFatalAndNeverServed(t *testing.T) {
	fs := vfs.NewMem()
	e, _ := openEngine(t, fs)
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 100), e.Close()))
	names, err := fs.List(testDirectory)
	testkit.RequireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			data, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin(testDirectory, name))
			testkit.RequireNoError(t, err)
			data[len(data)/2] ^= 1
		}
	}
	e, fatalErrors := openEngine(t, fs)
	if _, err := countKeys(t, e); err == nil || !strings.Contains(err.Error(), ".sst is corrupt") || !errors.Is(err, <-fatalErrors) {
		t.Fatalf("reading returned %v, expected the corruption of a table", err)
	}
	testkit.RequireNoError(t, e.Close())
}

func TestDirectoryInUseIsRefused(t *testing.T) {
	e, _ := openEngine(t, vfs.NewMem())
	if _, err := Open(e.config); err == nil || !strings.Contains(err.Error(), testDirectory) {
		t.Fatalf("a second Open returned %v", err)
	}
	testkit.RequireNoError(t, e.Close())
}

// flushAscendingKeys writes a table that overlaps only those of the adjacent indexes. Each adds a sublevel,
// while Pebble sees a depth of 2 and finds no need to compact.
func flushAscendingKeys(e *Engine, flushIndex int) error {
	return writeKeys(e, flushIndex*10, (flushIndex+1)*10+1)
}

func TestSublevelsOfAscendingKeysAreCompacted(t *testing.T) {
	const flushCount = 2 * overloadSublevelCount
	e, _ := openEngine(t, vfs.NewMem())
	testkit.RequireNoError(t, writeKeys(e, 0, flushCount*10+1)) // keeps the later tables in level 0
	for flushIndex := range flushCount {
		testkit.RequireNoError(t, flushAscendingKeys(e, flushIndex))
	}
	testkit.WaitUntil(t, testTimeout, "level 0 has few sublevels, and the engine accepts writes", func() bool {
		return e.db.Metrics().Levels[0].Sublevels < urgentSublevelCount && !e.IsOverloaded()
	})
	testkit.RequireNoError(t, e.Close())
}

// Pebble may leave any number of sublevels alone, so writes that waited for it would wait forever.
func TestIdleBacklogIsNoOverload(t *testing.T) {
	var metrics pebble.Metrics
	metrics.Levels[0].Sublevels, metrics.Levels[0].FillFactor = overloadSublevelCount, overloadFillFactor
	if new(Engine).isBehind(&metrics) {
		t.Error("a backlog without a compaction counts as an overload")
	}
}

func TestOnlyABacklogOfCompactionsIsAnOverload(t *testing.T) {
	const flushCount = 2 * overloadSublevelCount
	released := make(chan struct{})
	e, _ := openEngine(t, blockingFS{FS: vfs.NewMem(), released: released})
	testkit.RequireNoError(t, writeKeys(e, 0, flushCount*10+1)) // keeps the later tables in level 0
	for flushIndex := range flushCount {
		testkit.RequireNoError(t, flushAscendingKeys(e, flushIndex))
	}
	testkit.WaitUntil(t, testTimeout, "a compaction runs", func() bool { return e.db.Metrics().Compact.NumInProgress > 0 })
	if e.isBehind(e.db.Metrics()) {
		t.Error("the first compaction of ascending keys counts as an overload")
	}
	// Pebble starts further compactions as the depth grows, and each takes the backlog until then.
	for range stallSublevelCount / 2 {
		testkit.RequireNoError(t, flushAscendingKeys(e, 0))
	}
	testkit.WaitUntil(t, testTimeout, "the engine is overloaded", e.IsOverloaded)
	close(released)
	testkit.WaitUntil(t, testTimeout, "the overload ends", func() bool { return !e.IsOverloaded() })
	testkit.RequireNoError(t, e.Close())
}

// blockingFS blocks compactions, but not ingestions, until released is closed.
type blockingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (fs blockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == diskspace.CategoryCompaction {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}
