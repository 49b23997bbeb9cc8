package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// The first status after the kill usually precedes every failure detector.
func TestStatusCountsAStoppedNodeAtOnce(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	type statusJSON struct {
		System *struct {
			Leader               meta.NodeID
			UnderReplicatedCount int `json:"under_replicated_range_count"`
		}
	}
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, Sample: localcluster.Sample{RangeCount: 6}})
	cli := newCLI(t, cluster.GetManifest().Nodes[0])
	var leader meta.NodeID
	clustertest.WaitUntil(t, func() error {
		system := decodeJSON[statusJSON](t, cli.requireSuccess("status", "--json")).System
		if system == nil || system.UnderReplicatedCount > 0 {
			return fmt.Errorf("the system group reports %+v", system)
		}
		leader = system.Leader
		return nil
	})
	stoppedID := leader%3 + 1
	testkit.RequireNoError(t, cluster.FindProcess(stoppedID).Kill())
	cli = newCLI(t, cluster.FindProcess(leader).GetNode())
	if system := decodeJSON[statusJSON](t, cli.requireSuccess("status", "--json")).System; system != nil && system.UnderReplicatedCount != 6 {
		t.Errorf("%d ranges count as under-replicated, expected 6", system.UnderReplicatedCount)
	}
	cli.waitForOutput(fmt.Sprintf("The system group is under-replicated: its voters on nodes [%d]", stoppedID), "status")
}

func TestDrainApprovesAStopOnlyWithAMajority(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, Sample: localcluster.Sample{RangeCount: 6}})
	cli := newCLI(t, cluster.FindProcess(1).GetNode())
	cli.waitForOutput("can be stopped", "drain", "2")
	testkit.RequireNoError(t, cluster.FindProcess(3).Kill())
	cli.waitForOutput("no majority without it", "drain", "2")
}

func TestDrainDoesNotCountANodeThatHasJustStopped(t *testing.T) {
	testkit.SkipInQuickRun(t)
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, Sample: localcluster.Sample{RangeCount: 6}})
	cli := newCLI(t, cluster.FindProcess(1).GetNode())
	cli.waitForOutput("can be stopped", "drain", "3")
	if output := cli.requireSuccess("drain", "2"); !strings.Contains(output, "no majority without it") {
		t.Errorf("drain beside a drained node prints %q, expected a warning about the majority", output)
	}
	cli.requireSuccess("drain", "3", "--cancel")
	cli.waitForOutput("can be stopped", "drain", "2")
	testkit.RequireNoError(t, cluster.FindProcess(3).Kill())
	if output := cli.requireSuccess("drain", "2"); !strings.Contains(output, "no majority without it") {
		t.Errorf("drain prints %q, expected a warning about the majority", output)
	}
}
