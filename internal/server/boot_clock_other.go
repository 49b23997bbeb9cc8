//go:build !linux

package server

import "time"

func readBootClock() (bootID string, sinceBoot time.Duration) { return "", 0 }
