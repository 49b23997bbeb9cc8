package socket

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SetAcknowledgementTimeout makes the kernel fail a connection whose data stays unacknowledged for timeout.
func SetAcknowledgementTimeout(raw syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return callRaw(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return callRaw(unix.SYS_WRITE, descriptor, data)
}

func callRaw(number, descriptor uintptr, data []byte) (int, error) {
	size, _, errno := unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}

func isInputClosed(descriptor uintptr) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if count, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

func readStatistics(descriptor uintptr) tcpStatistics {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return tcpStatistics{}
	}
	return tcpStatistics{
		acknowledgedBytes: int64(info.Bytes_acked), unsentBytes: int64(info.Notsent_bytes), inputAge: time.Duration(info.Last_data_recv) * time.Millisecond,
		age: time.Duration(info.Last_data_sent) * time.Millisecond, isAgeKnown: info.Data_segs_out == 0,
		minRoundTrip: time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, // Without a sample, Min_rtt is its maximum.
	}
}

func countUnreadBytes(descriptor uintptr) int64 {
	count, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCINQ) // A failure leaves zero.
	return int64(count)
}
