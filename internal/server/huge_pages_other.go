//go:build !linux

package server

func moveHeapToHugePages() {}
