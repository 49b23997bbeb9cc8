package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO makes writes bypass the page cache, which saves about a quarter of a sync's CPU time
// (journal/raft-log.md). Where the file system refuses, writes stay buffered and are as durable.
func enableDirectIO(file vfs.File) bool {
	descriptor := file.Fd()
	if descriptor == vfs.InvalidFd {
		return false
	}
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags|unix.O_DIRECT)
	}
	return err == nil
}
