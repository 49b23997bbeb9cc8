//go:build !linux

package socket

import (
	"errors"
	"io"
)

// BatchPoller takes no socket on this system, so each stays with Go's poller.
type BatchPoller struct{}

func (*BatchPoller) addSocket(uintptr) (io.ReadCloser, error) { return nil, errors.ErrUnsupported }
