package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CreateDirectory is os.MkdirAll, and then makes the directory's path and entries durable. It does so for an existing
// directory too, since a process that was killed before its sync leaves changes that are visible but not durable.
func CreateDirectory(path string, mode fs.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncPath(path, SyncDirectory)
}

// syncPath calls syncDirectory for path and each of its ancestors.
func syncPath(path string, syncDirectory func(path string) error) error {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err == nil {
		err = syncDirectory(path)
	}
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		if err = syncDirectory(path); isSyncUnavailable(err) {
			err = nil
		}
	}
	return err
}

// isSyncUnavailable reports whether err comes from an unreadable directory, or from a file system without syncs, such as a read-only root.
func isSyncUnavailable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}

// SyncDirectory makes the creations, renames and removals of entries in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
