//go:build !linux

package startup

import "time"

// ReadBootClock returns an empty bootID, because only Linux has a clock that never steps and outlives the process.
func ReadBootClock() (bootID string, sinceBoot time.Duration) { return "", 0 }
