package memory

import (
	"runtime/debug"
	"sync"
)

// startupGCPercent applies while a node loads its replicas. Most of what it then allocates stays live,
// so a collection at every doubling of the heap frees little. The Limiter's soft limit still applies.
const startupGCPercent = 800

// gcPercentMutex is held while startupGCPercent applies. Tests start several nodes in one process.
var gcPercentMutex sync.Mutex

// RaiseGCPercent makes collections rare until restoreGCPercent is called.
func RaiseGCPercent() (restoreGCPercent func()) {
	if !gcPercentMutex.TryLock() {
		return func() {}
	}
	previous := debug.SetGCPercent(startupGCPercent)
	return sync.OnceFunc(func() {
		debug.SetGCPercent(previous)
		gcPercentMutex.Unlock()
	})
}
