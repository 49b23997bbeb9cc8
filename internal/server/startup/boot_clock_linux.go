package startup

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadBootClock returns a clock that never steps and outlives the process. bootID is empty if there is none.
func ReadBootClock() (bootID string, sinceBoot time.Duration) {
	var reading unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) != nil {
		return "", 0
	}
	return strings.TrimSpace(string(id)), time.Duration(reading.Nano())
}
