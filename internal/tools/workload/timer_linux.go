package workload

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. The runtime's own timers wake an idle process in whole
// milliseconds, which would be half of the read latency target.
type preciseTimer struct {
	*os.File
	descriptor int
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, fmt.Errorf("timerfd_create: %w", err)
	}
	return preciseTimer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}, nil
}

// sleepFor parks the goroutine for a positive duration.
func (t preciseTimer) sleepFor(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	var expirationCount [8]byte
	_, err := t.Read(expirationCount[:])
	return err
}
