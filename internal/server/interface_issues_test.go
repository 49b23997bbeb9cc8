package server

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// The caller's clock is correct, and the only node's is an hour ahead.
func TestKnownIssueEquallyWrongClocksShiftAnRFC3339Read(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	n := newTestNode(t, func(c *Config) { c.ClockOffset, c.Retention = time.Hour, 2*time.Hour }).startNode()
	testkit.RequireNoError(t, n.requestInit(1))
	waitUntilReady(n)
	n.putValue("a", "delivered")
	n.expectValue("a", "delivered")
	afterPut := time.Now().UTC().Format(time.RFC3339Nano)
	var violation error
	if reply := n.expectHTTP("/v1/get?key=a&timestamp="+afterPut, "", http.StatusOK, "read_timestamp"); !strings.Contains(reply, "delivered") {
		violation = fmt.Errorf("a read at %s lacks a put that was acknowledged before that time: %s", afterPut, reply)
	}
	testkit.RequireKnownIssue(t, violation)
}

// The token's prefixes permit only the key billing/1.
func TestFailedImportExitsWithUnknownOutcomeOnlyAfterAWrite(t *testing.T) {
	testkit.SkipIfShort(t)
	const outcomeUnknownExitCode, permissionDeniedExitCode = 5, 6
	c := startSharedCluster(t, 1)
	for _, rows := range []string{"orders/1,open\norders/2,open\n", "billing/1,paid\norders/2,open\n"} {
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "import", "-", "--host", c.nodes[0].config.ListenAddress,
			"--certs-dir", c.certsDirectory, "--timeout", testTimeout.String())
		command.Env = append(command.Environ(), "TIDEMARK_TOKEN="+c.tokens["billing"])
		command.Stdin = strings.NewReader("key,value\n" + rows)
		output, err := command.CombinedOutput()
		isWritten := requireValue(c.dialClient("admin").Get(newContext(t), []byte("billing/1"), client.ReadOptions{})).IsFound
		// A transient failure of the permitted row allows both codes.
		exitCode := command.ProcessState.ExitCode()
		if (exitCode != outcomeUnknownExitCode || !strings.Contains(rows, "billing/")) && (exitCode != permissionDeniedExitCode || isWritten) {
			t.Errorf("the import of %q returned %v with output %q, and billing/1 exists: %t", rows, err, output, isWritten)
		}
	}
}
