package pebbleengine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidemark-db/tidemark/internal/testkit"
)

const (
	testDirectory = "/engine"
	testTimeout   = 30 * time.Second
)

// openEngine returns an engine, which the caller closes, and the channel that receives its fatal error.
func openEngine(t *testing.T, fs vfs.FS) (*Engine, <-chan error) {
	t.Helper()
	fatalErrors := make(chan error, 1)
	e, err := Open(Config{
		FS: fs, Directory: testDirectory, MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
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

// writeKeys commits the keys in [start, end), one at a time.
func writeKeys(e *Engine, start, end int) error {
	batch := e.NewBatch()
	for index := start; index < end; index++ {
		batch.Set([]byte(formatKey(index)), makeValue(index))
		if err := batch.Commit(); err != nil {
			return err
		}
	}
	return nil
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

func checkKeyCount(t *testing.T, fs vfs.FS, minCount int) {
	t.Helper()
	e, _ := openEngine(t, fs)
	count, err := countKeys(t, e)
	testkit.RequireNoError(t, cmp.Or(err, e.Close()))
	if count < minCount {
		t.Fatalf("%d keys remain, expected at least %d", count, minCount)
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

func TestCrashKeepsAPrefixWithAllFlushedCommits(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e, _ := openEngine(t, fs)
	for start := 0; start < 8000; start += 2000 {
		testkit.RequireNoError(t, cmp.Or(writeKeys(e, start, start+500), e.Flush(), writeKeys(e, start+500, start+2000)))
		checkKeyCount(t, fs.CrashClone(vfs.CrashCloneCfg{}), start+500)
	}
	testkit.RequireNoError(t, e.Close())
}

// Pebble queues a batch of over half a memtable by itself, which must not reorder it with the commits around it.
func TestCrashKeepsAPrefixAcrossLargeBatches(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e, _ := openEngine(t, fs)
	largeKeyCount := int(e.config.getMemTableBytes()) / len(makeValue(0))
	const smallKeyCount = 10
	batch, keyCount := e.NewBatch(), 0
	for range 8 {
		testkit.RequireNoError(t, writeKeys(e, keyCount, keyCount+smallKeyCount))
		keyCount += smallKeyCount
		for range largeKeyCount {
			batch.Set([]byte(formatKey(keyCount)), makeValue(keyCount))
			keyCount++
		}
		testkit.RequireNoError(t, batch.Commit())
		checkKeyCount(t, fs.CrashClone(vfs.CrashCloneCfg{}), 0)
	}
	testkit.RequireNoError(t, e.Flush())
	checkKeyCount(t, fs.CrashClone(vfs.CrashCloneCfg{}), keyCount)
	testkit.RequireNoError(t, e.Close())
}

func TestBackgroundCommitIsSeenByTheNextIteratorAndFlush(t *testing.T) {
	const roundCount, batchCount = 20, 4 * minBackgroundCount
	fs := vfs.NewCrashableMem()
	e, _ := openEngine(t, fs)
	defer e.Close()
	batch := e.NewBatch()
	for round := range roundCount {
		for index := round * batchCount; index < (round+1)*batchCount; index++ {
			batch.Set([]byte(formatKey(index)), makeValue(index))
		}
		testkit.RequireNoError(t, batch.Commit())
		if round%2 == 1 {
			testkit.RequireNoError(t, e.Flush())
			checkKeyCount(t, fs.CrashClone(vfs.CrashCloneCfg{}), (round+1)*batchCount)
		} else if count, err := countKeys(t, e); count != (round+1)*batchCount {
			t.Fatalf("an iterator sees %d keys, expected %d; error: %v", count, (round+1)*batchCount, err)
		}
	}
}

func TestFullDiskIsFatalAndLosesNothingFlushed(t *testing.T) {
	var isFull atomic.Bool
	fs := vfs.NewMem()
	e, fatalErrors := openEngine(t, interceptTableWrites(fs, func() error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 100), e.Flush(), writeKeys(e, 100, 120)))
	isFull.Store(true)
	for _, err := range []error{e.Flush(), <-fatalErrors, writeKeys(e, 120, 121)} {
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
	testkit.RequireNoError(t, cmp.Or(writeKeys(e, 0, 100), e.Flush(), e.Close()))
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

func TestOverloadIsReportedBeforeCommitsBlock(t *testing.T) {
	released := make(chan struct{})
	e, _ := openEngine(t, interceptTableWrites(vfs.NewMem(), func() error { <-released; return nil }))
	keyCount := int(e.config.getMemTableBytes()) * overloadMemTableCount / 1100
	testkit.RequireNoError(t, writeKeys(e, 0, keyCount))
	testkit.WaitUntil(t, testTimeout, "the engine is overloaded", e.IsOverloaded)
	close(released)
	testkit.WaitUntil(t, testTimeout, "the overload ends", func() bool { return !e.IsOverloaded() })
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
	return cmp.Or(writeKeys(e, flushIndex*10, (flushIndex+1)*10+1), e.Flush())
}

func TestOverloadEndsAfterAscendingKeys(t *testing.T) {
	const flushCount = 3 * maxLevelZeroFileCount / 2
	e, _ := openEngine(t, vfs.NewMem())
	var highestSublevelCount int32
	for flushIndex := range flushCount {
		testkit.RequireNoError(t, flushAscendingKeys(e, flushIndex))
		testkit.WaitUntil(t, testTimeout, "the engine accepts writes", func() bool { return !e.IsOverloaded() })
		highestSublevelCount = max(highestSublevelCount, e.db.Metrics().Levels[0].Sublevels)
	}
	if highestSublevelCount < overloadSublevelCount || highestSublevelCount >= flushCount {
		t.Errorf("level 0 had up to %d sublevels, expected at least %d and fewer than %d", highestSublevelCount, overloadSublevelCount, flushCount)
	}
	testkit.RequireNoError(t, e.Close())
}

func TestOnlyABacklogOfCompactionsIsAnOverload(t *testing.T) {
	released := make(chan struct{})
	e, _ := openEngine(t, blockingFS{FS: vfs.NewMem(), released: released})
	for flushIndex := range maxLevelZeroFileCount {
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

// blockingFS blocks compactions, but not flushes, until released is closed.
type blockingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (fs blockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}
