package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setAcknowledgementTimeout makes the kernel fail a connection whose data stays unacknowledged.
func setAcknowledgementTimeout(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
