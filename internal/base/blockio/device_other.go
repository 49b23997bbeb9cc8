//go:build !linux

package blockio

import "errors"

const hasAsynchronousIO = false

func openKernelDevice() (device, error) { return nil, errors.ErrUnsupported }
