//go:build !linux

package transport

import "syscall"

// setAcknowledgementTimeout does nothing where TCP_USER_TIMEOUT is missing. A connection
// through a silent partition then recovers with TCP's own retransmissions.
func setAcknowledgementTimeout(_, _ string, _ syscall.RawConn) error { return nil }
