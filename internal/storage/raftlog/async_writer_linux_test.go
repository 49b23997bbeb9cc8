package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestAsyncWriterMakesSyncedWrites(t *testing.T) {
	for name, isFast := range map[string]bool{"io_uring": true, "AIO": false} {
		t.Run(name, func(t *testing.T) {
			const pageCount = 5 // The completion ring wraps around twice.
			path, expected := filepath.Join(t.TempDir(), "segment"), make([]byte, pageCount*pageBytes)
			testkit.RequireNoError(t, os.WriteFile(path, expected, 0o600))
			writer, err := openAsyncWriter(path)
			if err != nil {
				testkit.SkipOutsideCI(t, fmt.Sprintf("AIO or direct I/O is unavailable: %v", err))
			}
			defer func() { testkit.RequireNoError(t, writer.closeContext()) }()
			if isFast && writer.fastQueue == nil {
				testkit.SkipOutsideCI(t, "io_uring is unavailable")
			} else if isFast {
				writer.queue, writer.fastQueue = writer.fastQueue, writer.queue
			}
			if writer.fastQueue != nil {
				writer.fastQueue.closeQueue()
				writer.fastQueue = nil
			}
			flags, err := unix.FcntlInt(uintptr(writer.descriptor), unix.F_GETFL, 0)
			testkit.RequireNoError(t, err)
			if flags&unix.O_DSYNC == 0 {
				t.Errorf("the file has the flags %#o, expected O_DSYNC", flags)
			}

			page, err := unix.Mmap(-1, 0, pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
			testkit.RequireNoError(t, err)
			defer func() { testkit.RequireNoError(t, unix.Munmap(page)) }()
			for index := range pageCount {
				page[index] = 1
				copy(expected[index*pageBytes:], page)
				testkit.RequireNoError(t, writer.writeSynced(page, int64(index*pageBytes)))
			}
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("the file differs from the pages written; error %v", err)
			}
			if err := writer.writeSynced(page, -pageBytes); !errors.Is(err, unix.EINVAL) {
				t.Errorf("a write at a negative offset returns %v, expected EINVAL", err)
			}
		})
	}
}

func TestFastQueueNeedsARecentWrite(t *testing.T) {
	writer, now := asyncWriter{queue: &aioQueue{}, fastQueue: &ringQueue{}}, time.Now()
	for index, interval := range []time.Duration{time.Hour, time.Millisecond, maxFastInterval, time.Millisecond} {
		now = now.Add(interval)
		if isFast := writer.chooseQueue(now) == writer.fastQueue; isFast != (interval < maxFastInterval) {
			t.Errorf("write %d, %s after the previous one, takes the fast queue: %t", index, interval, isFast)
		}
	}
}

// tmpfs stands for a file system that accepts direct I/O, AIO and O_DSYNC, and is not known to honor them.
func TestOtherFileSystemGetsAnExplicitSyncPerWrite(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "tidemark-log-") //nolint:usetesting // t.TempDir is on another file system.
	if err != nil {
		testkit.SkipOutsideCI(t, fmt.Sprintf("no tmpfs is available: %v", err))
	}
	t.Cleanup(func() { testkit.RequireNoError(t, os.RemoveAll(directory)) })
	var syncCount atomic.Int64
	log, _, err := replayLog(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			syncCount.Add(1)
		}
		return nil
	})), directory, 0)
	testkit.RequireNoError(t, err)
	for index := range 10 {
		syncCount.Store(0)
		testkit.RequireNoError(t, syncRecords(log, "record"))
		if syncCount.Load() == 0 {
			t.Fatalf("write %d completed without an fdatasync", index)
		}
	}
}

// failingQueue completes each write with its value as the result, and writes nothing.
type failingQueue int64

func (failingQueue) submitWrite(int, []byte, int64) error { return nil }
func (q failingQueue) takeResult() (int64, bool)          { return int64(q), true }
func (failingQueue) closeQueue()                          {}

func TestAsyncWriteWithoutSpaceIsRepeatedThroughTheFileSystem(t *testing.T) {
	for name, queue := range map[string]failingQueue{"ENOSPC": -failingQueue(unix.ENOSPC), "short write": 512} {
		fs := vfs.NewCrashableMem()
		log := openLog(t, fs)
		testkit.RequireNoError(t, syncRecords(log, "first"))
		var descriptors [2]int
		testkit.RequireNoError(t, unix.Pipe2(descriptors[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
		writer := &asyncWriter{descriptor: descriptors[1], queue: queue, completions: os.NewFile(uintptr(descriptors[0]), name)}
		writer.poller, _ = writer.completions.SyscallConn()
		log.writer.async = writer
		testkit.RequireNoError(t, syncRecords(log, "second"))
		if _, records, err := replayLog(t, fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory, 0); len(records) != 2 || err != nil {
			t.Errorf("%s: replayed %q with the error %v, expected 2 records", name, records, err)
		}
	}
}
