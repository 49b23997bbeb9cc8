// Package diskspace keeps a node working on a full disk.
//
// A required write, such as that of the log or a checkpoint, never fails for lack of space. It frees the ballast, which
// is a file that only reserves space, and once that is used up it waits. An optional write, which can be repeated
// later, fails with ENOSPC while some space is still left for the required ones. journal/full-disk.md has the reasons.
package diskspace

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The categories of files whose writes are optional.
const (
	// CategoryOptional may use the space of the ballast.
	CategoryOptional vfs.DiskWriteCategory = "optional"
	// CategoryCompaction is Pebble's. It does not fit its compactions to the free space, so they leave the ballast alone.
	CategoryCompaction vfs.DiskWriteCategory = "pebble-compaction"
)

const (
	retryInterval = 100 * time.Millisecond
	// Pebble repeats a failed compaction at once. After one has found no space, all fail for compactionPause, each after retryInterval.
	compactionPause = 30 * time.Second
	// Optional writes leave 1/reserveDivisor of the ballast's size free.
	reserveDivisor = 4
	// The ballast is restored when restoreFactor times its size is free.
	restoreFactor = 4
)

// Config holds the settings of an FS.
type Config struct {
	// BallastPath is on the file system to be guarded.
	BallastPath  string
	BallastBytes int64
	Logger       *slog.Logger
}

// FS is a vfs.FS whose writes follow the package's rules. It is safe for concurrent use.
type FS struct {
	vfs.FS
	config Config
	// isStopping makes required writes fail instead of waiting.
	isStopping atomic.Bool
	// compactionsResumeAt is nil unless a compaction has failed.
	compactionsResumeAt atomic.Pointer[time.Time]

	mutex      sync.Mutex
	hasBallast bool
	releases   chan struct{}
}

// Wrap does no I/O. A ballast that an earlier process has left is used.
func Wrap(inner vfs.FS, config Config) *FS {
	return &FS{FS: inner, config: config, releases: make(chan struct{}, 1)}
}

// GetReleases returns a channel that signals each release of the ballast, whose space must not go to new data.
func (fs *FS) GetReleases() <-chan struct{} { return fs.releases }

// GetBallastBytes returns Config.BallastBytes.
func (fs *FS) GetBallastBytes() int64 { return fs.config.BallastBytes }

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// StopWaiting makes the writes that lack space fail from now on, so that the process can exit.
func (fs *FS) StopWaiting() { fs.isStopping.Store(true) }

// IsStopping reports whether StopWaiting has been called.
func (fs *FS) IsStopping() bool { return fs.isStopping.Load() }

// RestoreBallast creates the ballast if there is none and space is ample. Call it periodically.
func (fs *FS) RestoreBallast() error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.hasBallast || !fs.hasFreeBytes(restoreFactor*fs.config.BallastBytes) {
		return nil
	}
	fs.hasBallast = true // A file system that cannot preallocate is not asked again.
	file, err := fs.FS.Create(fs.config.BallastPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return cmp.Or(file.Preallocate(0, fs.config.BallastBytes), file.Close())
}

// releaseBallast reports whether there was one.
func (fs *FS) releaseBallast() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if fs.hasBallast = false; fs.Remove(fs.config.BallastPath) != nil {
		return false
	}
	fs.config.Logger.Warn("the disk is full; using the reserved space", "reserved_bytes", fs.config.BallastBytes)
	select {
	case fs.releases <- struct{}{}:
	default:
	}
	return true
}

// hasFreeBytes is true if the free space is unknown.
func (fs *FS) hasFreeBytes(sizeBytes int64) bool {
	usage, err := fs.GetDiskUsage(fs.PathDir(fs.config.BallastPath))
	return err != nil || usage.AvailBytes >= uint64(sizeBytes)
}

// IsNoSpace reports whether err is the result of a full disk or an exhausted quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// runWrite runs an operation that allocates sizeBytes, and can be repeated after it has failed.
func (fs *FS) runWrite(category vfs.DiskWriteCategory, sizeBytes int, operation func() error) error {
	switch category {
	case CategoryCompaction:
		return fs.runCompactionWrite(int64(sizeBytes), operation)
	case CategoryOptional:
		if requiredBytes := int64(sizeBytes) + fs.config.BallastBytes/reserveDivisor; !fs.hasFreeBytes(requiredBytes) && !fs.releaseBallast() {
			return syscall.ENOSPC
		}
		return operation()
	}
	return fs.RunRequiredWrite(operation)
}

// RunRequiredWrite repeats operation while it fails for lack of space.
func (fs *FS) RunRequiredWrite(operation func() error) error {
	for isLogged := false; ; {
		err := operation()
		if !IsNoSpace(err) || fs.isStopping.Load() {
			return err
		}
		if fs.releaseBallast() {
			continue
		}
		if !isLogged {
			isLogged = true
			fs.config.Logger.Error("the disk is full; waiting for space", "error", err)
		}
		time.Sleep(retryInterval)
	}
}

func (fs *FS) runCompactionWrite(sizeBytes int64, operation func() error) error {
	if resumeAt := fs.compactionsResumeAt.Load(); resumeAt != nil && time.Now().Before(*resumeAt) {
		time.Sleep(retryInterval)
		return syscall.ENOSPC
	}
	var err error = syscall.ENOSPC
	if fs.hasFreeBytes(sizeBytes + fs.config.BallastBytes/2) {
		err = operation()
	}
	if IsNoSpace(err) {
		fs.compactionsResumeAt.Store(new(time.Now().Add(compactionPause)))
	}
	return err
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(category, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.openFile(category, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS. It renames separately, because a repeated rename would fail.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

func (fs *FS) openFile(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{fs: fs, category: category}
	err := fs.runWrite(category, 0, func() (err error) {
		opened.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Link implements vfs.FS. A directory entry can take space.
func (fs *FS) Link(oldName, newName string) error {
	return fs.RunRequiredWrite(func() error { return fs.FS.Link(oldName, newName) })
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldName, newName string) error {
	return fs.RunRequiredWrite(func() error { return fs.FS.Rename(oldName, newName) })
}

// MkdirAll implements vfs.FS.
func (fs *FS) MkdirAll(directory string, mode os.FileMode) error {
	return fs.RunRequiredWrite(func() error { return fs.FS.MkdirAll(directory, mode) })
}

// file never repeats a sync, after whose failure the kernel may have dropped the pages.
type file struct {
	vfs.File
	fs       *FS
	category vfs.DiskWriteCategory
}

func (f *file) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.runWrite(f.category, len(data), func() error {
		count, err := f.File.Write(data[writtenBytes:])
		writtenBytes += count
		return err
	})
	return writtenBytes, err
}

// WriteAt repeats the whole write, which keeps the alignment that direct I/O needs.
func (f *file) WriteAt(data []byte, offset int64) (writtenBytes int, err error) {
	err = f.fs.runWrite(f.category, len(data), func() (err error) {
		writtenBytes, err = f.File.WriteAt(data, offset)
		return err
	})
	return writtenBytes, err
}

func (f *file) Preallocate(offset, length int64) error {
	return f.fs.runWrite(f.category, int(length), func() error { return f.File.Preallocate(offset, length) })
}
