//go:build !linux

package tickloop

import (
	"errors"
	"time"
)

const hasPoller = false

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) addSocket(uintptr, memberID) error             { return errors.ErrUnsupported }
func (*poller) setInterval(time.Duration)                     {}
func (*poller) removeSocket(uintptr)                          {}
func (*poller) listReadable(ids []memberID, _ int) []memberID { return ids }
func (*poller) runOnTicks(func() bool)                        {}
