package raftlog

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestAsyncWriterOpensItsFileForSyncedWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	testkit.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	writer := newAsyncWriter(path)
	if writer == nil {
		t.Skip("the temporary directory's file system gets no asynchronous writes")
	}
	flags, err := unix.FcntlInt(uintptr(writer.request.descriptor), unix.F_GETFL, 0)
	testkit.RequireNoError(t, err)
	if flags&unix.O_DSYNC == 0 {
		t.Errorf("the file has the flags %#o, expected O_DSYNC", flags)
	}
	testkit.RequireNoError(t, writer.closeContext())
}

// tmpfs stands for a file system that accepts direct I/O, AIO and O_DSYNC, and is not known to honor them.
func TestOtherFileSystemGetsAnExplicitSyncPerWrite(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "tidemark-log-") //nolint:usetesting // t.TempDir is on another file system.
	if err != nil {
		t.Skipf("no tmpfs is available: %v", err)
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
