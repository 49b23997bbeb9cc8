package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// ErrLocked means that another process holds a directory's lock.
var ErrLocked = errors.New("in use by another process")

// LockDirectory takes an advisory lock without waiting, and returns ErrLocked if it is held.
// Closing the result, or the exit of the process, releases the lock.
func LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("lock directory: %w", err)
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = directory.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("directory %s: %w", path, err)
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly. A child process between fork and exec has a copy of the descriptor, which would keep the lock.
func (l directoryLock) Close() error {
	return errors.Join(syscall.Flock(int(l.directory.Fd()), syscall.LOCK_UN), l.directory.Close())
}
