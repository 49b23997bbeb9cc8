package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestReplaceSetsContentAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testkit.RequireNoError(t, errors.Join(Replace(path, []byte("a longer first content"), 0o644), Replace(path, []byte("second"), 0o600)))
	content, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	entries, listErr := os.ReadDir(filepath.Dir(path))
	testkit.RequireNoError(t, errors.Join(readErr, statErr, listErr))
	if string(content) != "second" || info.Mode() != 0o600 || len(entries) != 1 {
		t.Errorf("got content %q with mode %v, and the directory entries %v", content, info.Mode(), entries)
	}
}

func TestLockDirectoryIsExclusiveUntilClosed(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		lock, err := LockDirectory(directory)
		testkit.RequireNoError(t, err)
		if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) {
			t.Errorf("a second lock returned %v, expected ErrLocked", err)
		}
		// The copy stands for that of a child process.
		copied, err := syscall.Dup(int(lock.(directoryLock).directory.Fd()))
		testkit.RequireNoError(t, err)
		t.Cleanup(func() { _ = syscall.Close(copied) })
		testkit.RequireNoError(t, lock.Close())
	}
}
