package server

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The zeroed blocks look like a torn write to the log. Only the system group knows that they were synced.
func TestSoleNodeWithDamagedLastWritesKeepsItsIdentityAndData(t *testing.T) {
	const headerPageBytes = 4096
	n := startCluster(t, 1)[0]
	n.putValue("a", "kept")
	stopNodes(n)
	logDirectory := filepath.Join(n.config.DataDirectory, "store", "log")
	paths, err := filepath.Glob(filepath.Join(logDirectory, "*.log"))
	testkit.RequireNoError(t, err)
	path := paths[len(paths)-1]
	intact, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	damaged := bytes.Clone(intact)
	clear(damaged[headerPageBytes:])
	testkit.RequireNoError(t, os.WriteFile(path, damaged, 0o600))

	defer time.AfterFunc(testTimeout, n.startNode().cancel).Stop()
	if message := fmt.Sprint(n.waitForExit()); !strings.Contains(message, "corrupt") || !strings.Contains(message, logDirectory) {
		t.Fatalf("Run returned %s, expected the corruption of %s", message, logDirectory)
	}
	testkit.RequireNoError(t, os.WriteFile(path, intact, 0o600))
	waitUntilReady(n.startNode())
	n.waitForLocalValue("a", "kept")
}
