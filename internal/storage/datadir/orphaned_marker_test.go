package datadir

import (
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
