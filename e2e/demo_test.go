package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

var (
	smallDemoArguments  = []string{"demo", "--nodes", "3", "--ranges", "4", "--keys", "100", "--memory", "256MiB"}
	manifestPathPattern = regexp.MustCompile(`Nodes and logs: (.*)`)
	suggestionPattern   = regexp.MustCompile(`(?m)^  (\S*tidemark|curl) .*`)
)

type runningDemo struct {
	*backgroundProcess
	localcluster.Manifest
	output, directory string
}

func startDemo(launcher program, arguments ...string) runningDemo {
	launcher.t.Helper()
	// A demo that is killed leaves its temporary directory behind.
	process := launcher.withVariables("TMPDIR=" + launcher.t.TempDir()).startCommand(slices.Concat(arguments, []string{"--", "--wait-when-cut-off"})...)
	demo := runningDemo{backgroundProcess: process, output: process.waitForOutput("Press Ctrl-C")}
	path := manifestPathPattern.FindStringSubmatch(demo.output)[1]
	demo.Manifest, demo.directory = decodeJSON[localcluster.Manifest](process.t, readFile(process.t, path)), filepath.Dir(path)
	process.t.Cleanup(func() {
		demo.waitUntilNodesEnd()
		clustertest.CheckLogs(process.t, demo.directory)
	})
	return demo
}

// waitUntilNodesEnd also accepts zombies, because a container may have no process that reaps orphans.
func (d runningDemo) waitUntilNodesEnd() {
	d.t.Helper()
	clustertest.WaitUntil(d.t, func() error {
		for _, node := range d.Nodes {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			if syscall.Kill(node.PID, 0) == nil && !strings.Contains(string(status), "zombie") {
				return fmt.Errorf("node %d still runs as process %d", node.ID, node.PID)
			}
		}
		return nil
	})
}

func (d runningDemo) requireCleanStop(signal os.Signal) {
	d.t.Helper()
	if exitCode := d.stopProcess(signal); exitCode != 0 {
		d.t.Fatalf("%v gave exit code %d", signal, exitCode)
	}
	d.waitUntilNodesEnd()
}

func skipUnlessLinux(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc and the parent death signal")
	}
}

func TestDefaultDemo(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	clustertest.FindProgram(t, "curl")
	demo := startDemo(newProgram(t, clustertest.BuildBinary(t)), "demo")
	requireContains(t, demo.output, "9 nodes with 100 ranges and 10,000 shipments", "\n  follower ", "\n  leaseholder ")
	for i, node := range demo.Nodes {
		if int(node.ID) != i+1 || node.Region != demo.Nodes[i%3].Region || node.PID == 0 {
			t.Errorf("nodes[%d] is %+v", i, node)
		}
	}
	suggestions := suggestionPattern.FindAllString(demo.output, -1)
	if len(suggestions) < 5 {
		t.Fatalf("found only the suggestions %q", suggestions)
	}
	for _, suggestion := range suggestions {
		// The benchmark's default load is too much for a small machine that runs other tests.
		newProgram(t, "sh").withVariables("TIDEMARK_READS_PER_SECOND=100", "TIDEMARK_WRITES_PER_SECOND=10", maxBenchTimeoutVariable).requireSuccess("-c", suggestion)
	}
	demo.requireCleanStop(os.Interrupt)
	if _, err := os.Stat(demo.directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the temporary directory remains: %v", err)
	}
}

func TestDemoOutlivesANodeAndReopens(t *testing.T) {
	testkit.SkipInQuickRun(t)
	skipUnlessLinux(t)
	t.Parallel()
	launcher := newProgram(t, clustertest.BuildBinary(t))
	demo := startDemo(launcher.withVariables("TIDEMARK_DATA_DIR=my demo"), smallDemoArguments...)
	launcher.requireFailure(exitFailure, "in use", "demo", "--data-dir", "my demo")

	killedNode := demo.Nodes[2]
	testkit.RequireNoError(t, syscall.Kill(killedNode.PID, syscall.SIGKILL))
	demo.waitForOutput("Node 3 in eu-west has ended")
	newCLI(t, demo.Nodes[0]).requireSuccess("put", sampleKey, "kept", "--timeout", "1m")
	restarted := newProgram(t, killedNode.Command[0]).startCommand(killedNode.Command[1:]...)
	newCLI(t, killedNode).waitForOutput("\tkept", "get", sampleKey, "--max-staleness", "1m", "--route", "local")
	demo.requireCleanStop(syscall.SIGTERM)
	restarted.waitForExit()

	// Another program now has a port of the cluster, unless another demo was faster.
	if listener, err := net.Listen("tcp", demo.Nodes[0].Address); err == nil {
		defer listener.Close()
	}
	reopened := startDemo(launcher, "demo", "--data-dir", "my demo", "--nodes", "5")
	requireContains(t, reopened.output, "Reopened a cluster of 3 nodes", "--nodes 5 is ignored")
	requireContains(t, newCLI(t, reopened.Nodes[0]).requireSuccess("get", sampleKey), "\tkept")
}

func TestKilledDemoLeavesNoNode(t *testing.T) {
	testkit.SkipInQuickRun(t)
	skipUnlessLinux(t)
	t.Parallel()
	demo := startDemo(newProgram(t, clustertest.BuildBinary(t)), "demo", "--nodes", "2", "--ranges", "1", "--keys", "0")
	testkit.RequireNoError(t, syscall.Kill(demo.Nodes[0].PID, syscall.SIGSTOP))
	demo.stopProcess(syscall.SIGKILL)
	demo.waitUntilNodesEnd()
}

func TestDemoReportsANodeThatCannotStart(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	newProgram(t, clustertest.BuildBinary(t)).requireFailure(exitFailure, "--close-interval 1m0s", "demo", "--nodes", "3", "--", "--close-interval", "1m")
}

func TestGoRunDemo(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	goCommand := newProgram(t, "go").withDirectory(clustertest.GetModuleRoot(t))
	demo := startDemo(goCommand.withVariables("TIDEMARK_DATA_DIR="+t.TempDir()), append([]string{"run", "./cmd/tidemark"}, smallDemoArguments...)...)
	requireContains(t, demo.output, "go run ./cmd/tidemark get")
	// The go command does not pass SIGTERM on.
	demo.stopProcess(syscall.SIGTERM)
	demo.waitUntilNodesEnd()
	requireContains(t, demo.Nodes[0].Command[0], demo.directory)
	requireContains(t, newProgram(t, demo.Nodes[0].Command[0]).requireSuccess("version"), "tidemark")
}

func TestInstalledBinariesRunTheDemo(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	root, directory := clustertest.GetModuleRoot(t), t.TempDir()
	newProgram(t, "go").withDirectory(root).withVariables("GOBIN="+directory).requireSuccess("install", "./cmd/tidemark")
	archive := newProgram(t, filepath.Join(root, "deploy/build-release.sh")).withVariables("GOFLAGS=-pgo=off "+os.Getenv("GOFLAGS")).
		requireSuccess("v1.2.3", directory, runtime.GOOS+"/"+runtime.GOARCH)
	newProgram(t, "tar").withDirectory(directory).requireSuccess("-xzf", strings.TrimSpace(archive))
	released := newProgram(t, filepath.Join(strings.TrimSuffix(archive, ".tar.gz\n"), "tidemark"))
	requireContains(t, released.requireSuccess("version"), "v1.2.3")

	// The two demos run at once, and must not share a port or data.
	first := startDemo(newProgram(t, filepath.Join(directory, "tidemark")), smallDemoArguments...)
	second := startDemo(released, smallDemoArguments...)
	newCLI(t, first.Nodes[0]).requireSuccess("put", "only-in", "first")
	newCLI(t, second.Nodes[0]).requireFailure(exitFailure, "does not exist", "get", "only-in", "--raw")
	first.requireCleanStop(syscall.SIGTERM)
	second.requireCleanStop(syscall.SIGTERM)
}
