package datadir

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// addOrphanedMarkers makes the next start remove the markers of deleted directories.
func addOrphanedMarkers(t *testing.T, markerDirectory string) {
	t.Helper()
	content := append(make([]byte, markerPathOffset), filepath.Join(t.TempDir(), "deleted")...)
	for index := range maxMarkerCount {
		requireSuccess(t, os.WriteFile(filepath.Join(markerDirectory, strconv.Itoa(index)), content, 0o600))
	}
}

// A node in another container shares the markers, but does not see the data directory.
func TestMarkerOfAnInvisibleDirectoryRemainsWhileItIsOpen(t *testing.T) {
	markerDirectory, parent := filepath.Join(t.TempDir(), "markers"), t.TempDir()
	invisible, other := openDirectory(t, filepath.Join(parent, "data")), openDirectory(t, t.TempDir())
	running, err := invisible.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err, os.Rename(invisible.path, filepath.Join(parent, "moved")))
	countMarkersAfterStart := func() int {
		addOrphanedMarkers(t, markerDirectory)
		file, err := other.OpenMarkerFile(markerDirectory, "boot")
		requireSuccess(t, err)
		entries, err := os.ReadDir(markerDirectory)
		requireSuccess(t, err, file.Close())
		return len(entries)
	}
	if markerCount := countMarkersAfterStart(); markerCount != 2 {
		t.Errorf("%d markers exist, expected those of both nodes", markerCount)
	}
	requireSuccess(t, running.Close())
	testkit.WaitUntil(t, time.Minute, "the removal of the closed marker", func() bool { return countMarkersAfterStart() == 1 })
}

// An unlocked marker of an invisible directory looks like that of a deleted one.
func TestStartKeepsTheMarkerOfAnotherStoppedContainer(t *testing.T) {
	const value = 7
	markerDirectory, parent := filepath.Join(t.TempDir(), "markers"), t.TempDir()
	stopped, hiddenPath := openDirectory(t, filepath.Join(parent, "data")), filepath.Join(parent, "moved")
	file, err := stopped.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err)
	file.WriteSlot(StoreLogSlot, value)
	requireSuccess(t, file.Close())
	other := openDirectory(t, t.TempDir())
	requireSuccess(t, os.Rename(stopped.path, hiddenPath))
	file, err = other.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err)
	requireSuccess(t, file.Close(), os.Rename(hiddenPath, stopped.path))
	file, err = stopped.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err)
	if restored := file.ReadSlot(StoreLogSlot); restored != value {
		t.Errorf("the marker is %d after a restart without a reboot, expected %d", restored, value)
	}
	requireSuccess(t, file.Close())
}
