package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

func TestRevertOfAnIntactRangeSucceedsAfterARecoveryWithAnEmptyRange(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 6, Sample: localcluster.Sample{KeyCount: 100, RangeCount: 12, ValueBytes: 16}})
	first := cluster.FindProcess(1).GetNode()
	cli := newCLI(t, first)
	ranges := listRanges(cli)[1:]
	findRange := func(isOnFirstNode bool) rangeJSON {
		return ranges[slices.IndexFunc(ranges, func(r rangeJSON) bool { return slices.Contains(r.Replicas, first.ID) == isOnFirstNode })]
	}
	key, lostIDs := findRange(true).Start, findRange(false).Replicas
	putValue := func(value string) string {
		return decodeJSON[struct{ Timestamp string }](t, cli.requireSuccess("put", key, value, "--json")).Timestamp
	}
	from, to := putValue("correct"), putValue("wrong")
	cli.waitForOutput("wrong", "get", key, "--timestamp", to, "--route", "local")
	killNodes(t, cluster, func(node localcluster.Node) bool { return slices.Contains(lostIDs, node.ID) })
	lostList := strings.ReplaceAll(strings.Trim(fmt.Sprint(lostIDs), "[]"), " ", ",")
	cli.requireSuccess("recover", "--lost-nodes", lostList, "--confirm-stopped", "--allow-empty-ranges")

	cli.requireFailure(exitFailure, "history", "revert", "--prefix", "shipment/", "--from", from, "--to", to)
	requireContains(t, cli.requireSuccess("get", key), "wrong")
	backupCluster{t: t, cli: cli}.requireNoLastingHold()
	cli.requireSuccess("revert", "--prefix", key, "--from", from, "--to", to)
	requireContains(t, cli.requireSuccess("get", key), "correct")
}
