package datadir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/atomicfile"
)

// MarkerFile holds the states of a data directory's boot markers, followed by the directory's path. It is on tmpfs.
//
// The slots are mapped, because a system call after each sync would wake the runtime's monitor thread (journal/write-cost.md).
// Its methods are safe for concurrent use, and none may follow Close.
type MarkerFile struct{ slots []byte }

// MarkerSlot is the offset of one state in a MarkerFile.
type MarkerSlot int64

// The slots of the two logs.
const (
	StoreLogSlot  MarkerSlot = 0
	SystemLogSlot MarkerSlot = 8

	markerPathOffset = 16
)

// maxMarkerCount exceeds the number of nodes on a machine. At one page each, that many markers take 4 MB.
const maxMarkerCount = 1000

// OpenMarkerFile opens or creates the file in markerDirectory that belongs to bootID and to the directory's store, seal and generation.
func (d *Directory) OpenMarkerFile(markerDirectory, bootID string) (*MarkerFile, error) {
	path, err := filepath.Abs(d.path)
	if err = errors.Join(err, createPrivateDirectory(markerDirectory)); err != nil {
		return nil, err
	}
	removeOrphanedMarkers(markerDirectory)
	name := sha256.Sum256(fmt.Appendln(nil, bootID, path, d.identity.StoreID, d.identity.Seal, d.identity.Generation))
	file, err := os.OpenFile(filepath.Join(markerDirectory, fmt.Sprintf("%x", name[:16])), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // The mapping outlasts the descriptor, and keeps the lock.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH); err != nil {
		return nil, os.NewSyscallError("flock", err)
	}
	// This allocates the page of the slots, so that WriteSlot needs no space.
	if _, err := file.WriteAt([]byte(path), markerPathOffset); err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	slots, err := syscall.Mmap(int(file.Fd()), 0, markerPathOffset, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("mmap", err), os.Remove(file.Name()))
	}
	return &MarkerFile{slots}, nil
}

// createPrivateDirectory refuses a directory in which another user could forge a marker.
func createPrivateDirectory(path string) error {
	if err := os.Mkdir(path, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	info, err := os.Lstat(path)
	if err == nil && (!info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		return fmt.Errorf("%s is not a directory that only user %d can write to", path, os.Geteuid())
	}
	return err
}

// removeOrphanedMarkers frees the memory of the markers whose data directory has been deleted. A failure leaves one page in use.
// A directory in another container looks deleted too. So it removes none up to maxMarkerCount, and never the locked marker of a running node.
func removeOrphanedMarkers(markerDirectory string) {
	entries, _ := os.ReadDir(markerDirectory)
	if len(entries) <= maxMarkerCount {
		return
	}
	for _, entry := range entries {
		markerPath := filepath.Join(markerDirectory, entry.Name())
		if content, _ := os.ReadFile(markerPath); len(content) > markerPathOffset {
			if _, err := os.Stat(string(content[markerPathOffset:])); !errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if lock, err := atomicfile.LockDirectory(markerPath); err == nil {
				_, _ = os.Remove(markerPath), lock.Close()
			}
		}
	}
}

func (f *MarkerFile) getWord(slot MarkerSlot) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&f.slots[slot]))
}

// ReadSlot returns the last value of WriteSlot, or zero.
func (f *MarkerFile) ReadSlot(slot MarkerSlot) uint64 { return f.getWord(slot).Load() }

// WriteSlot stores value, which a later process reads even if this one is killed.
func (f *MarkerFile) WriteSlot(slot MarkerSlot, value uint64) { f.getWord(slot).Store(value) }

// Close leaves the file for the next process.
func (f *MarkerFile) Close() error { return syscall.Munmap(f.slots) }
