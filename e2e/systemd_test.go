package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// readUnitValues returns the words of all assignments to name in the systemd unit.
func readUnitValues(t *testing.T, name string) (values []string) {
	t.Helper()
	for line := range strings.Lines(readFile(t, clustertest.GetModuleRoot(t), "deploy/tidemark.service")) {
		if value, isMatch := strings.CutPrefix(line, name+"="); isMatch {
			values = append(values, strings.Fields(value)...)
		}
	}
	return values
}

// The runtime exits after SIGABRT as it does after a panic or a fatal error.
func TestSystemdUnitRestartsACrashedNode(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	ports, cli := clustertest.Start(t, localcluster.Config{NodeCount: 1}), newProgram(t, clustertest.BuildBinary(t))
	httpAddress := getSpareAddress(t, ports, 110)
	process := cli.startCommand("start", "--data-dir", "data", "--listen", getSpareAddress(t, ports, 10), "--http", httpAddress)
	var probe podProbe
	probe.HTTPGet.Scheme, probe.HTTPGet.Path = "http", "/healthz"
	waitForProbe(t, probe, httpAddress, http.StatusOK)
	exitCode, finalCodes := process.stopProcess(syscall.SIGABRT), readUnitValues(t, "RestartPreventExitStatus")
	if slices.Contains(finalCodes, fmt.Sprint(exitCode)) {
		t.Errorf("RestartPreventExitStatus is %v, which includes the exit code %d of a crash", finalCodes, exitCode)
	}
}

// The nodes write the parts of a backup to a directory that the operator chooses.
func TestSystemdUnitLeavesBackupDirectoriesWritable(t *testing.T) {
	t.Parallel()
	if values := readUnitValues(t, "ProtectSystem"); !slices.Equal(values, []string{"full"}) {
		t.Errorf("ProtectSystem is %v, expected full, which protects only /usr, /boot and /etc", values)
	}
}
