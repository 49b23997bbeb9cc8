package tickloop

import (
	"cmp"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hasTicker = true

// ticker is a periodic timerfd in Go's poller. The runtime's own timers wake a second thread, and round a wait up to a millisecond.
type ticker struct{ file *os.File }

func newTicker() (ticker, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return ticker{}, err
	}
	interval := unix.NsecToTimespec(int64(tickInterval))
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil); err != nil {
		return ticker{}, cmp.Or(err, unix.Close(descriptor))
	}
	return ticker{os.NewFile(uintptr(descriptor), "ticks")}, nil
}

// runOnTicks calls runPass at once and at each tick, until that returns false. It then closes the ticker.
func (t ticker) runOnTicks(runPass func() bool) {
	defer t.file.Close()
	poller, _ := t.file.SyscallConn() // It fails only for a nil file.
	var expirationCount uint64
	_ = poller.Read(func(descriptor uintptr) bool {
		// The read starts the next period. It never blocks, and an ordinary call would wake the runtime's monitor thread.
		_, _, _ = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), unsafe.Sizeof(expirationCount))
		return !runPass()
	})
}
