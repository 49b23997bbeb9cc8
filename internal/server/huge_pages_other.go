//go:build !linux

package server

func joinDensePage(uintptr) bool { return false }
