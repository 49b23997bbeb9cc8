package e2e

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestWatchRefusesUntilAfterALaterClockOffset(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, HasFaultInjection: true})
	node := cluster.GetManifest().Nodes[0]
	cli := newCLI(t, node)
	// The row prints as 4 bytes per control character, which exceeds a pipe's buffer. So the watch cannot end before its output is read.
	cli.requireSuccess("put", "order/1", strings.Repeat("\x01", 100_000))
	arguments := []string{"watch", "--snapshot", "--until", time.Now().Format(time.RFC3339Nano)}
	cli.requireSuccess(arguments...)

	var errorOutput strings.Builder
	watch := cli.newCommand(arguments...)
	watch.Stderr = &errorOutput
	output, err := watch.StdoutPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, watch.Start())
	_, err = output.Read(make([]byte, 1))
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, cluster.FindProcess(node.ID).SetFaults(t.Context(), faults.Faults{ClockOffset: faults.Duration(-time.Hour)}))
	_, err = io.Copy(io.Discard, output)
	testkit.RequireNoError(t, err)
	if err := watch.Wait(); watch.ProcessState.ExitCode() != exitFailure {
		t.Errorf("the watch ends with the error %v, expected exit code %d", err, exitFailure)
	}
	requireContains(t, errorOutput.String(), "differs from the cluster time")
}
