//go:build amd64 || arm64

package pebbleengine

import (
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func getFileAccess(file vfs.File) fileAccess {
	access := fileAccess{isNative: file.Fd() != vfs.InvalidFd}
	var status unix.Statx_t
	if access.isNative && unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && status.Mask&unix.STATX_DIOALIGN != 0 {
		access.sectorBytes = max(status.Dio_offset_align, status.Dio_mem_align)
	}
	var fileSystem unix.Statfs_t
	access.isInMemory = access.isNative && unix.Fstatfs(int(file.Fd()), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
	return access
}

// openNative takes a third of the system calls of vfs.FS.Open, which matters once each read has to open its file.
func openNative(path string, mode readMode) (int32, error) {
	flags := unix.O_RDONLY | unix.O_CLOEXEC
	if mode == modeUnbuffered {
		flags |= unix.O_DIRECT
	}
	number, err := unix.Open(path, flags|unix.O_NOATIME, 0)
	if errors.Is(err, unix.EPERM) { // Another user owns the file.
		number, err = unix.Open(path, flags, 0)
	}
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if mode == modeBuffered {
		_ = unix.Fadvise(number, 0, 0, unix.FADV_RANDOM) // It affects only the read-ahead.
	}
	return int32(number), nil
}

func closeNative(number int32) { _ = unix.Close(int(number)) }

// tryReadCached fills destination from the page cache, or else starts to read it from the disk.
// Some file systems, such as tmpfs, cannot tell the two apart. They are read only if mayWait is true, and count as cached.
func tryReadCached(number int32, destination []byte, offset uint64, mayWait bool) (isCached, isStarted bool) {
	vector := unix.Iovec{Base: &destination[0], Len: uint64(len(destination))}
	byteCount, _, errno := syscall.Syscall6(unix.SYS_PREADV2, uintptr(number), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	if errno != 0 && errno != unix.EAGAIN && mayWait {
		byteCount, _, errno = syscall.Syscall6(unix.SYS_PREAD64, uintptr(number), uintptr(unsafe.Pointer(vector.Base)), uintptr(vector.Len), uintptr(offset), 0, 0)
	}
	isCached = errno == 0 && int(byteCount) == len(destination)
	return isCached, !isCached && (errno == 0 || errno == unix.EAGAIN)
}

// readFromDisk fills at least minBytes of destination.
func readFromDisk(number int32, destination []byte, offset uint64, minBytes int) error {
	for filledBytes := 0; filledBytes < minBytes; {
		switch byteCount, errno := readWithoutProcessor(number, &destination[filledBytes], len(destination)-filledBytes, offset+uint64(filledBytes)); {
		case errno == unix.EINTR:
		case errno != 0:
			return os.NewSyscallError("pread", errno)
		case byteCount == 0:
			return io.ErrUnexpectedEOF
		default:
			filledBytes += int(byteCount)
		}
	}
	return nil
}

// readWithoutProcessor is pread that hands its processor to another thread at once. After an ordinary system call the runtime
// takes about as long to do that as the disk takes to answer, so a node would have only about one read in progress per processor.
//
//go:nosplit
//go:norace
func readWithoutProcessor(number int32, destination *byte, sizeBytes int, offset uint64) (uintptr, syscall.Errno) {
	enterBlockingSystemCall()
	byteCount, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, uintptr(number), uintptr(unsafe.Pointer(destination)), uintptr(sizeBytes), uintptr(offset), 0, 0)
	exitSystemCall()
	return byteCount, errno
}

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
