//go:build !linux

package workload

import "time"

// preciseTimer uses the runtime's timers, which have microsecond resolution with kqueue.
type preciseTimer struct{}

func newPreciseTimer() (preciseTimer, error) { return preciseTimer{}, nil }

func (preciseTimer) sleepFor(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

// Close implements io.Closer.
func (preciseTimer) Close() error { return nil }
