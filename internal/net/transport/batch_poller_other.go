//go:build !linux

package transport

import (
	"errors"
	"io"
)

// batchPoller takes no socket on this system, so each stays with Go's poller.
type batchPoller struct{}

func (*batchPoller) addSocket(uintptr) (io.ReadCloser, error) { return nil, errors.ErrUnsupported }
