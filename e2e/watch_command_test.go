package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestWatchCommandAfterInterruption(t *testing.T) {
	t.Parallel()
	testkit.SkipIfShort(t)
	cli := newCLI(t, clustertest.Start(t, localcluster.Config{NodeCount: 1}).GetManifest().Nodes[0])
	cli.requireSuccess("put", "row", "old")
	checkExitCodeOfInterruptedWatch(t, cli)
	checkWatchRemovesPartialLine(t, cli)
}

func checkExitCodeOfInterruptedWatch(t *testing.T, cli program) {
	t.Helper()
	for flags, expectedCode := range map[string]int{"--snapshot": 0, "--snapshot --until 9000000000000000000": 130} {
		process := cli.startCommand(strings.Fields("watch " + flags)...)
		process.waitForOutput("old")
		testkit.RequireNoError(t, process.command.Process.Signal(syscall.SIGTERM))
		<-process.exited
		if code := process.command.ProcessState.ExitCode(); code != expectedCode {
			t.Errorf("watch %s exits with %d after SIGTERM, expected %d", flags, code, expectedCode)
		}
	}
}

func checkWatchRemovesPartialLine(t *testing.T, cli program) {
	t.Helper()
	for _, test := range []struct{ format, content, expectedStart string }{
		{"--json", "{}\n" + `{"key":"row","val`, "{}\n" + `{"key":"row","value":"new"`},
		{"--json=false", "earlier\n900\tpu", "earlier\n1"},
		{"--json", "not from watch", "not from watch{"},
	} {
		path := filepath.Join(t.TempDir(), "feed")
		arguments := []string{"watch", test.format, "--cursor-file", path + ".cursor", "--until"}
		cli.requireSuccess(append(arguments, "1")...)
		put := decodeJSON[struct{ Timestamp string }](t, cli.requireSuccess("put", "row", "new", "--json"))
		testkit.RequireNoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		testkit.RequireNoError(t, err)
		command := cli.newCommand(append(arguments, put.Timestamp)...)
		command.Stdout = output
		testkit.RequireNoError(t, command.Run())
		testkit.RequireNoError(t, output.Close())
		// A line with only a cursor may precede the change.
		var feed strings.Builder
		for line := range strings.Lines(readFile(t, path)) {
			if !strings.HasPrefix(line, `{"resolved_timestamp"`) {
				feed.WriteString(line)
			}
		}
		if !strings.HasPrefix(feed.String(), test.expectedStart) {
			t.Errorf("the feed is %q, expected it to start with %q", feed.String(), test.expectedStart)
		}
	}
}
