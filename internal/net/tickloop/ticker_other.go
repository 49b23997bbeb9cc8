//go:build !linux

package tickloop

import "errors"

const hasTicker = false

type ticker struct{}

func newTicker() (ticker, error) { return ticker{}, errors.ErrUnsupported }

func (ticker) runOnTicks(func() bool) {}
