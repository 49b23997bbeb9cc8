//go:build amd64 || arm64

package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
	"github.com/tidemark-db/tidemark/internal/storage/engine/memengine"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

type channelWaiter chan struct{}

func (w channelWaiter) FinishLoad() { close(w) }

// shortRead is a seek and up to rowCount-1 steps.
type shortRead struct {
	key      []byte
	isPrefix bool
	rowCount int
}

func (r shortRead) readRows(e engine.Engine, blocks *blockio.Set) (rows [][]byte, err error) {
	iterator, err := e.NewIterator(nil, []byte{0xff})
	if err != nil {
		return nil, err
	}
	iterator.SetBlocks(blocks)
	seek := iterator.SeekGE
	if r.isPrefix {
		seek = iterator.SeekPrefixGE
	}
	for isValid := seek(r.key); isValid; isValid = len(rows) < r.rowCount && iterator.Next() {
		rows = append(rows, slices.Concat(iterator.Key(), iterator.Value()))
	}
	return rows, iterator.Close()
}

// readAsynchronously repeats r as the data service does. It calls interfere before and after each submission.
func (r shortRead) readAsynchronously(e *Engine, queue *blockio.Queue, interfere func()) (rows [][]byte, hasWaited bool, err error) {
	var blocks blockio.Set
	defer blocks.Release()
	if !r.isPrefix {
		blocks.ExpectedRowCount = r.rowCount
	}
	for {
		if rows, err = r.readRows(e, &blocks); !errors.Is(err, blockio.ErrWouldBlock) || blocks.MayWait() {
			return rows, blocks.MayWait(), err
		}
		if loaded := make(channelWaiter); queue.Add(&blocks, loaded, true) {
			interfere()
			queue.Submit()
			interfere()
			<-loaded
		} else {
			blocks.AllowWaiting()
		}
	}
}

func openEngineOnDisk(t *testing.T, onFatalError func(error)) (*Engine, *blockio.Queue) {
	t.Helper()
	directory, queue := t.TempDir(), new(blockio.Queue)
	e, err := Open(Config{
		FS: vfs.Default, Directory: directory, MemoryBytes: MinMemoryBytes, Logger: slog.New(slog.DiscardHandler),
		MaxOpenFiles: 1000, OnFatalError: onFatalError,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(queue.Close)
	t.Cleanup(func() { _ = e.Close() }) // Some tests damage the engine.
	file, err := vfs.Default.Open(vfs.Default.PathJoin(directory, "LOCK"))
	testkit.RequireNoError(t, err)
	defer file.Close()
	if getFileAccess(file).sectorBytes == 0 {
		t.Skip("the temporary directory has no direct I/O")
	}
	return e, queue
}

func listTablePaths(e *Engine) (paths []string) {
	e.files.mutex.Lock()
	defer e.files.mutex.Unlock()
	for _, f := range e.files.files {
		paths = append(paths, f.path)
	}
	return paths
}

func evictTables(e *Engine) {
	for _, path := range listTablePaths(e) {
		if file, err := os.Open(path); err == nil { // A compaction may have removed it.
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
}

func TestAsynchronousReadsMatchTheModelWhileTheirTablesAreReplaced(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compareAsynchronousReads(t, seed)
		})
	}
}

func compareAsynchronousReads(t *testing.T, seed uint64) {
	t.Helper()
	e, queue := openEngineOnDisk(t, func(err error) { t.Error(err) })
	random, model := rand.New(rand.NewPCG(seed, 4)), memengine.New()
	var interferenceCount, unblockedCount int
	changeEngine := func() {
		changeSeed, span := random.Uint64(), drawSpan(random)
		testkit.RequireNoError(t, errors.Join(applyRandomChange(e, changeSeed), applyRandomChange(model, changeSeed)))
		if random.IntN(2) == 0 {
			testkit.RequireNoError(t, e.db.Compact(t.Context(), span.Start, span.End, false))
		}
	}
	for count := 0; count < 10_000 && (interferenceCount < 12 || unblockedCount < 200); count++ {
		if count%500 < 3 {
			changeEngine()
		}
		if startBypass(e); count%8 == 0 {
			evictTables(e)
		}
		read, loadedCount := shortRead{drawKey(random), random.IntN(2) == 0, 1 << random.IntN(7)}, queue.GetLoadedCount()
		actual, hasWaited, err := read.readAsynchronously(e, queue, func() {
			if random.IntN(60) == 0 {
				interferenceCount++
				changeEngine()
			}
		})
		expected, modelErr := read.readRows(model, nil)
		if testkit.RequireNoError(t, errors.Join(err, modelErr)); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("%+v returns %d rows that differ from the %d expected", read, len(actual), len(expected))
		}
		if !hasWaited && queue.GetLoadedCount() > loadedCount {
			unblockedCount++
		}
	}
	if interferenceCount < 12 || unblockedCount < 200 {
		t.Errorf("%d loads met a change, and %d reads ended without waiting; expected 12 and 200", interferenceCount, unblockedCount)
	}
}

// requestBlock returns a read of a stored row, and a set in which it has requested that row's block.
func requestBlock(t *testing.T, e *Engine) (shortRead, *blockio.Set) {
	t.Helper()
	const rowCount = 2000
	ingestBaseRows(t, e, rowCount)
	for index := 0; index < rowCount; index += 10 {
		read, blocks := shortRead{makeBaseKey(index), true, 1}, new(blockio.Set)
		// The first reads load the index and open the descriptors.
		if startBypass(e); index < 10*sampleInterval {
			_, err := read.readRows(e, nil)
			testkit.RequireNoError(t, err)
		} else if _, err := read.readRows(e, blocks); errors.Is(err, blockio.ErrWouldBlock) {
			return read, blocks
		}
	}
	t.Fatal("no read has requested a block")
	return shortRead{}, nil
}

func TestDamagedTableFailsAnAsynchronousReadAndTheEngine(t *testing.T) {
	for name, damage := range map[string]func(path string, sizeBytes int64) error{
		"truncated":   func(path string, _ int64) error { return os.Truncate(path, 1) },
		"overwritten": func(path string, sizeBytes int64) error { return os.WriteFile(path, make([]byte, sizeBytes), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			var hasFailed atomic.Bool
			e, queue := openEngineOnDisk(t, func(error) { hasFailed.Store(true) })
			read, blocks := requestBlock(t, e)
			defer blocks.Release()
			for _, path := range listTablePaths(e) {
				info, err := os.Stat(path)
				testkit.RequireNoError(t, err)
				testkit.RequireNoError(t, damage(path, info.Size()))
			}
			loaded := make(channelWaiter)
			if !queue.Add(blocks, loaded, true) {
				t.Fatal("the queue has refused the set")
			}
			queue.Submit()
			<-loaded
			if rows, err := read.readRows(e, blocks); !errors.Is(err, blockio.ErrWouldBlock) || len(rows) > 0 {
				t.Fatalf("the attempt that may not wait returns %d rows and %v, expected ErrWouldBlock", len(rows), err)
			}
			blocks.AllowWaiting()
			if rows, err := read.readRows(e, blocks); err == nil || len(rows) > 0 || !hasFailed.Load() {
				t.Errorf("the last attempt returns %d rows and %v, expected a fatal error", len(rows), err)
			}
		})
	}
}
