package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/net/faults"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestCommandsRefuseATimeOfDayWhileTheClusterTimeIsOff(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, HasFaultInjection: true})
	node := cluster.GetManifest().Nodes[0]
	cli := newCLI(t, node)
	committed := strings.TrimSpace(cli.requireSuccess("put", "order/1", "packed"))
	requireContains(t, cli.requireSuccess("get", "order/1", "--min-timestamp", time.Now().Add(-time.Minute).Format(time.RFC3339), "--json"), "read_timestamp")

	testkit.RequireNoError(t, cluster.FindProcess(node.ID).SetFaults(t.Context(), faults.Faults{ClockOffset: faults.Duration(-time.Hour)}))
	present := time.Now().Add(-time.Hour).Format(time.RFC3339Nano)
	for _, command := range [][2]string{{"get", "order/1"}, {"scan", "order/"}, {"export", "-"}} {
		cli.requireFailure(exitFailure, "differs from the cluster time", command[0], command[1], "--timestamp", present)
		requireContains(t, cli.requireSuccess(command[0], command[1], "--timestamp", committed), "packed")
	}
	cli.requireFailure(exitFailure, "differs from the cluster time", "get", "order/1", "--min-timestamp", present)
	cli.requireFailure(exitFailure, "differs from the cluster time", "watch", "--timestamp", committed, "--until", present)
	cli.requireFailure(exitUsage, "is below --timestamp", "watch", "--timestamp", committed, "--until", "1")
}

func TestRestoreRefusesATimeOfDayOfARunWithAClockOffset(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, HasFaultInjection: true})
	node, destination := cluster.GetManifest().Nodes[0], t.TempDir()
	cli := newCLI(t, node)
	putAndBackUp := func() (nanoseconds, timeOfDay string) {
		timestamp, err := hlc.ParseTimestamp(strings.TrimSpace(cli.requireSuccess("put", "order/1", "packed")))
		testkit.RequireNoError(t, err)
		cli.requireSuccess("backup", "--to", destination)
		return timestamp.String(), timestamp.Time().Format(time.RFC3339Nano)
	}
	putAndBackUp()
	testkit.RequireNoError(t, cluster.FindProcess(node.ID).SetFaults(t.Context(), faults.Faults{ClockOffset: faults.Duration(-time.Hour)}))
	nanoseconds, timeOfDay := putAndBackUp()
	cli.requireSuccess("delete", "order/1")
	cli.requireFailure(exitFailure, "does not identify a timestamp", "restore", "--from", destination, "--timestamp", timeOfDay, "--dry-run")
	cli.requireFailure(exitFailure, "does not identify a timestamp", "restore", "--from", destination, "--timestamp", timeOfDay)
	cli.requireSuccess("restore", "--from", destination, "--timestamp", nanoseconds)
}
