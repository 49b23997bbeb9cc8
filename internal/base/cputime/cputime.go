// Package cputime measures the CPU time of this process.
package cputime

import (
	"syscall"
	"time"
)

// ReadTotal returns the user and system time of all threads since the process started.
func ReadTotal() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
