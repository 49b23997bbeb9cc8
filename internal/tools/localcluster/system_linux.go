package localcluster

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// newProcessAttributes keeps a terminal's Ctrl-C from reaching a node directly, and makes
// the kernel kill the node, even a paused one, when the thread that started it ends.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// findProcessIDs returns the processes whose command line starts with command.
func findProcessIDs(command []string) []int {
	prefix := strings.Join(command, "\x00") + "\x00"
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	var processIDs []int
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && strings.HasPrefix(string(content), prefix) {
			if processID, err := strconv.Atoi(filepath.Base(filepath.Dir(path))); err == nil {
				processIDs = append(processIDs, processID)
			}
		}
	}
	return processIDs
}

// readMachineMemoryBytes returns the physical memory, or the container's limit if that is lower.
func readMachineMemoryBytes() int64 {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return 0
	}
	memoryBytes := int64(info.Totalram) * int64(info.Unit)
	content, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // Absent outside a container.
	if limitBytes, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
		return min(memoryBytes, limitBytes)
	}
	return memoryBytes
}
