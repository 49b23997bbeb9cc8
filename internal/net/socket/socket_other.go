//go:build !linux

package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetAcknowledgementTimeout does nothing where TCP_USER_TIMEOUT is missing. A connection
// through a silent partition then recovers with TCP's own retransmissions.
func SetAcknowledgementTimeout(syscall.RawConn, time.Duration) error { return nil }

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}

// isInputClosed misses an end that follows unread input, since only Linux has POLLRDHUP.
func isInputClosed(descriptor uintptr) bool {
	size, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	return size == 0 && err == nil
}

// readStatistics returns zeros, since only Linux has TCP_INFO.
func readStatistics(uintptr) tcpStatistics { return tcpStatistics{} }

func countUnreadBytes(descriptor uintptr) int64 {
	// unreadBytesRequest is FIONREAD of macOS and the BSDs, which package unix lacks.
	const unreadBytesRequest = 0x4004667f
	count, _ := unix.IoctlGetInt(int(descriptor), unreadBytesRequest) // A failure leaves zero.
	return int64(count)
}
