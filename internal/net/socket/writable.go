package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// minWritableBytes is free in the send buffer of a writable socket. Linux requires a third of the buffer, which starts at 45 KiB or more.
const minWritableBytes = 12 << 10

// GetWritableBytes returns how many bytes conn takes without waiting for the peer, or zero if that is unknown.
func GetWritableBytes(conn net.Conn) (sizeBytes int) {
	if s := FindConn(conn); s != nil {
		_ = s.raw.Control(func(descriptor uintptr) { // It fails only after Close.
			if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0); count > 0 {
				sizeBytes = minWritableBytes
			}
		})
	}
	return sizeBytes
}
