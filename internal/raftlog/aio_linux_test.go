package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testkit"
)

// The null device accepts any write and ignores its flags, as gVisor does with RWF_DSYNC. Only a request to sync it fails.
func TestAsyncWriteNeedsAnExplicitSync(t *testing.T) {
	file, createErr := os.Create(filepath.Join(t.TempDir(), "segment"))
	device, openErr := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	testkit.RequireNoError(t, errors.Join(createErr, openErr))
	defer file.Close()
	defer device.Close()
	writer := newAsyncWriter(file.Fd())
	if writer == nil {
		t.Skip("the kernel offers no asynchronous sync")
	}
	defer func() { testkit.RequireNoError(t, writer.closeContext()) }()
	page := make([]byte, pageBytes)
	testkit.RequireNoError(t, writer.writeSynced(file.Fd(), page, 0))
	if err := writer.writeSynced(device.Fd(), page, 0); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a write to a device that cannot sync returned %v, expected EINVAL", err)
	}
	if newAsyncWriter(device.Fd()) != nil {
		t.Error("a file that cannot be synced asynchronously got an asynchronous writer")
	}
}
