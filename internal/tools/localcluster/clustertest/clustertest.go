// Package clustertest starts local clusters for tests, from a binary that it builds once per test process.
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
)

// Timeout bounds every wait. It is far above the expected times, so that a busy machine fails no test.
const Timeout = 5 * time.Minute

const (
	modulePath      = "github.com/tidemark-db/tidemark"
	nodeMemoryBytes = 256 << 20
	pollInterval    = 100 * time.Millisecond
	// loadConcurrency keeps 1 MiB in flight, which a node with nodeMemoryBytes admits even when its memory is short.
	loadConcurrency = 8
)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n){0,60}`)

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", modulePath).Output()
	return strings.TrimSpace(string(output)), err
})

var buildBinary = sync.OnceValues(func() (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", fmt.Errorf("find the module's directory: %w", err)
	}
	// The test cache tracks the directories that a test lists, so a change of the sources reruns the test.
	for _, directory := range []string{"client", "cmd", "internal", "proto"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	// "go test" removes the directory of the test binary when it is done.
	testBinary, err := os.Executable()
	if err != nil {
		return "", err
	}
	binary := filepath.Join(testBinary+".bin", "tidemark")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprintf("-race=%t", testkit.HasRaceDetector), "-o", binary, "./cmd/tidemark")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tidemark: %w\n%s", err, output)
	}
	return binary, nil
})

// GetModuleRoot returns the directory of the repository.
func GetModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	if err != nil {
		t.Fatal(err)
	}
	return root
}

// BuildBinary returns the path of the tidemark binary, which has the race detector if the test has.
func BuildBinary(t testing.TB) string {
	t.Helper()
	binary, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start starts a cluster that ends with the test, and fails the test if a node panics or reports a data race.
// It supplies Executable, LoadConcurrency and, if they are zero, Directory, MemoryBytes and ClientTimeout.
func Start(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	config.Executable, config.ClientTimeout = BuildBinary(t), cmp.Or(config.ClientTimeout, Timeout)
	config.NodeArguments = slices.Concat([]string{"--wait-when-cut-off"}, config.NodeArguments)
	config.LoadConcurrency = loadConcurrency
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.MemoryBytes == 0 {
		config.MemoryBytes = nodeMemoryBytes
	}
	t.Cleanup(func() { CheckLogs(t, config.Directory) })
	cluster, err := localcluster.Start(NewContext(t), config)
	if err != nil {
		t.Fatalf("start a cluster of %d nodes: %v", config.NodeCount, err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("close the cluster: %v", err)
		}
	})
	return cluster
}

// CheckLogs fails the test if a log in directory shows a panic or a data race.
// If the test has failed, it prints the end of each log.
func CheckLogs(t testing.TB, directory string) {
	t.Helper()
	names, _ := fs.Glob(os.DirFS(directory), "*.log") // The pattern is valid.
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Error(err)
		} else if crash := crashPattern.Find(content); crash != nil {
			t.Errorf("%s:\n%s", name, crash)
		} else if t.Failed() {
			t.Logf("end of %s:\n%s", name, content[max(0, len(content)-2000):])
		}
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(t testing.TB) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check until it returns nil, and fails the test with the last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("still failing after %s: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// FindProgram returns the path of an outside program. If it is missing, the test
// is skipped, except under CI=true, where it fails.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		testkit.SkipOutsideCI(t, name+" is not installed")
	}
	return path
}
