package tickloop

import (
	"cmp"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hasPoller = true

// poller has the system calls of a loop. Those of each tick are raw, because they never block,
// and an ordinary one would wake the runtime's monitor thread.
type poller struct {
	// ticks is a periodic timerfd in Go's poller. The runtime's own timers wake a second thread, and round a wait up to a millisecond.
	ticks *os.File
	timer int
	// epoll has the members' sockets. Nothing waits for it.
	epoll  int
	events []unix.EpollEvent
}

func newPoller() (*poller, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &poller{ticks: os.NewFile(uintptr(timer), "ticks"), timer: timer}
	p.setInterval(tickInterval)
	p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, cmp.Or(err, p.ticks.Close())
	}
	return p, nil
}

func (p *poller) setInterval(interval time.Duration) {
	period := unix.NsecToTimespec(int64(interval))
	_ = unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Interval: period, Value: period}, nil) // It fails only for invalid arguments.
}

func (p *poller) addSocket(descriptor uintptr, id memberID) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id)})
}

func (p *poller) removeSocket(descriptor uintptr) {
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, int(descriptor), nil) // It fails only if addSocket has.
}

// listReadable appends the IDs of up to maxCount sockets. Events are level-triggered, so the next call makes up for a failed one.
func (p *poller) listReadable(ids []memberID, maxCount int) []memberID {
	p.events = slices.Grow(p.events[:0], maxCount+1)[:maxCount+1]
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	if errno == 0 {
		for _, event := range p.events[:count] {
			ids = append(ids, memberID(event.Fd))
		}
	}
	return ids
}

// runOnTicks calls runPass at once and at each tick, until that returns false. It then closes the poller.
func (p *poller) runOnTicks(runPass func() bool) {
	defer p.ticks.Close()
	defer unix.Close(p.epoll)
	ticks, _ := p.ticks.SyscallConn() // It fails only for a nil file.
	var expirationCount uint64
	_ = ticks.Read(func(descriptor uintptr) bool {
		// The read starts the next period.
		_, _, _ = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), unsafe.Sizeof(expirationCount))
		return !runPass()
	})
}
