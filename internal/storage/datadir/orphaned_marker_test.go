package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// A node in another container shares the markers, but does not see the data directory.
func TestMarkerOfAnInvisibleDirectoryRemainsWhileItIsOpen(t *testing.T) {
	markerDirectory, parent := filepath.Join(t.TempDir(), "markers"), t.TempDir()
	invisible, other := openDirectory(t, filepath.Join(parent, "data")), openDirectory(t, t.TempDir())
	running, err := invisible.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err, os.Rename(invisible.path, filepath.Join(parent, "moved")))
	countMarkersAfterStart := func() int {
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
func TestKnownIssueStartRemovesTheMarkerOfAnotherStoppedContainer(t *testing.T) {
	const value = 7
	markerDirectory, parent := filepath.Join(t.TempDir(), "markers"), t.TempDir()
	stopped, hiddenPath := openDirectory(t, filepath.Join(parent, "data")), filepath.Join(parent, "moved")
	file, err := stopped.OpenMarkerFile(markerDirectory, "boot")
	requireSuccess(t, err)
	file.WriteSlot(StoreLogSlot, value)
	requireSuccess(t, file.Close())
	other := openDirectory(t, t.TempDir())
	// A child process of another test can inherit the lock until its exec.
	testkit.SearchForKnownIssue(t, func() error {
		requireSuccess(t, os.Rename(stopped.path, hiddenPath))
		file, err := other.OpenMarkerFile(markerDirectory, "boot")
		requireSuccess(t, err)
		requireSuccess(t, file.Close(), os.Rename(hiddenPath, stopped.path))
		file, err = stopped.OpenMarkerFile(markerDirectory, "boot")
		requireSuccess(t, err)
		restored := file.ReadSlot(StoreLogSlot)
		requireSuccess(t, file.Close())
		if restored != value {
			return fmt.Errorf("the marker is %d after a restart without a reboot, expected %d", restored, value)
		}
		return nil
	})
}
