// Package atomicfile replaces files so that readers and crashes see the old content or the new.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked means that another process holds a directory's lock.
var ErrLocked = errors.New("in use by another process")

// Replace durably sets the content and mode of the file at path.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return replaceFrom(path, "."+filepath.Base(path)+".*", mode, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

// ReplaceStream is Replace for the content that write produces, if it succeeds. The content may be
// large, so what a crash leaves behind is not hidden: it is named PATH.*.partial.
func ReplaceStream(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return replaceFrom(path, filepath.Base(path)+".*.partial", mode, write)
}

func replaceFrom(path, temporaryPattern string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), temporaryPattern)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := write(file); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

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
