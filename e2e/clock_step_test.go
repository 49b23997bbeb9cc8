package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

const clockLead = time.Hour

func restartWithClockAhead(t *testing.T, processes ...*localcluster.Process) {
	t.Helper()
	for _, process := range processes {
		testkit.RequireNoError(t, process.Restart(fmt.Sprint("--simulated-clock-offset=", clockLead)))
	}
}

func TestOperatorDecidesOnClocksThatAreAheadAfterAPowerLoss(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	cli := newCLI(t, cluster.FindProcess(1).GetNode())
	cli.requireSuccess("put", "shipment/1", "loaded")
	cli.requireSuccess("put", "session/1", "open", "--ttl", "30m")
	_, killed := killNodes(t, cluster, func(localcluster.Node) bool { return true })
	restartWithClockAhead(t, killed...)

	cli.waitForOutput(meta.ClockStepAdvice, "status")
	cli.waitForOutput("loaded", "get", "shipment/1")
	formatTime := func(lead time.Duration) string { return time.Now().Add(clockLead + lead).Format(time.RFC3339Nano) }
	cli.requireSuccess("put", "shipment/2", "new", "--max-timestamp", formatTime(time.Minute))
	requireContains(t, cli.runCommand("put", "shipment/2", "late", "--max-timestamp", formatTime(-time.Minute)).stderr, "max_timestamp")
	lateCommit := fmt.Sprintf(`{"writes": [{"key": "shipment/2", "value": "late"}], "max_timestamp": %q}`, formatTime(-time.Minute))
	requireContains(t, cli.withStdin(lateCommit).runCommand("commit", "--file", "-").stderr, "max_timestamp")
	cli.waitForOutput("new", "get", "shipment/2", "--min-timestamp", formatTime(0))
	for _, arguments := range [][]string{{"get", "session/1"}, {"watch", "session/"}, {"export", "-"}, {"backup", "--to", t.TempDir()}} {
		if outcome := cli.runCommand(arguments...); !strings.Contains(outcome.stderr, meta.ClockStepAdvice) {
			t.Errorf("%q ends with %+v, expected a refusal", arguments, outcome)
		}
	}

	cli.requireSuccess("clock", "reject")
	cli.waitForOutput("open", "get", "session/1")
	cli.requireSuccess("clock", "confirm")
	cli.waitForOutput("0", "count", "--prefix", "session/")
}

func TestRecoverWithClocksAheadNeedsAConfirmationAndHoldsTheLastRows(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	survivor := cluster.FindProcess(1)
	cli := newCLI(t, survivor.GetNode())
	cli.requireSuccess("put", "session/1", "before-backup", "--ttl", "30m")
	cli.requireSuccess("backup", "--to", filepath.Join(t.TempDir(), "backups"))
	cli.requireSuccess("put", "session/1", "after-backup", "--ttl", "30m")
	cli.waitForOutput("after-backup", "get", "session/1", "--staleness", "2s", "--route", "local")
	killNodes(t, cluster, func(localcluster.Node) bool { return true })
	restartWithClockAhead(t, survivor)

	arguments := []string{"recover", "--lost-nodes", "2,3", "--confirm-stopped"}
	cli.waitForOutput("Nothing has changed", arguments[:3]...)
	cli.requireFailure(exitConditionFailed, "--confirm-clock", arguments...)
	cli.requireSuccess(append(arguments, "--confirm-clock")...)
	holds := cli.requireSuccess("hold", "list", "--json")
	match := regexp.MustCompile(`"timestamp": ?"(\d+)"[^}]*a step of the cluster time`).FindStringSubmatch(holds)
	if match == nil {
		t.Fatalf("the holds are %s, expected that of the step", holds)
	}
	requireContains(t, cli.requireSuccess("get", "session/1", "--timestamp", match[1]), "after-backup")
}
