package server

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAbsentShareDivisor bounds the memory that joining adds.
const maxAbsentShareDivisor = 32

// joinDensePage asks for a huge page at address, if nearly all of it is resident. It reports whether it has asked.
// The request lasts only until the runtime returns a part of the page, and kernels before 6.1 refuse it.
func joinDensePage(address uintptr) bool {
	residency := make([]byte, hugePageBytes/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency[0]))); errno != 0 {
		return false // The region is not mapped.
	}
	absentCount := 0
	for _, flags := range residency {
		absentCount += int(^flags & 1)
	}
	if absentCount > len(residency)/maxAbsentShareDivisor {
		return false
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
	return true
}
