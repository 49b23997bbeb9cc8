package workload

import (
	"fmt"
	"os"
)

// machineTicks is the time of all CPUs since boot, and the part in which the hypervisor ran something else.
type machineTicks struct {
	total, stolen float64
}

// readMachineTicks returns zeros where there is no /proc/stat.
func readMachineTicks() machineTicks {
	content, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, ioWait, interrupt, softInterrupt, stolen float64
	if _, err := fmt.Sscan(string(content), new(string), &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &stolen); err != nil {
		return machineTicks{}
	}
	return machineTicks{user + nice + system + idle + ioWait + interrupt + softInterrupt + stolen, stolen}
}
