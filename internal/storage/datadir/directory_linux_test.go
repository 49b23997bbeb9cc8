package datadir

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A sync cannot be observed, but it needs the directory to be opened, which nothing else in Open does to an ancestor.
func TestOpenSyncsTheAncestorsOfANewDirectory(t *testing.T) {
	ancestor := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	requireSuccess(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, ancestor, unix.IN_OPEN)
	requireSuccess(t, err)
	openDirectory(t, filepath.Join(ancestor, "cluster", "node"))

	events := make([]byte, 4096)
	sizeBytes, _ := unix.Read(watcher, events)
	for offset := 0; offset < sizeBytes; {
		nameBytes := int(binary.NativeEndian.Uint32(events[offset+unix.SizeofInotifyEvent-4:]))
		if nameBytes == 0 { // The event concerns the watched directory itself.
			return
		}
		offset += unix.SizeofInotifyEvent + nameBytes
	}
	t.Errorf("%s has a new entry, and was not opened for a sync", ancestor)
}
