package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
)

// The request, the first state, its log records, the directory and the join results each have a copy of the keys.
func TestInitRefusesSplitKeysThatExceedTheMemory(t *testing.T) {
	testkit.SkipIfShort(t)
	t.Parallel()
	const splitKeyCount, acceptedKeyCount, lineBytes, maxResidentKiB = 8000, 2500, 4001, (256 + 128) << 10
	other := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	address := getSpareAddress(t, other, 10)
	cli := newCLI(t, localcluster.Node{Address: address})
	var nodes []*backgroundProcess
	for index := range 3 {
		nodes = append(nodes, cli.startCommand("start", "--data-dir", fmt.Sprint(index), "--memory", "256MiB", "--join", address+","+getSpareAddress(t, other, 11),
			"--listen", getSpareAddress(t, other, 10+index), "--http", getSpareAddress(t, other, 110+index)))
	}
	for _, node := range nodes {
		node.waitForOutput("waiting for init")
	}
	var splitKeys strings.Builder
	for index := range splitKeyCount {
		fmt.Fprintf(&splitKeys, "%04000d\n", index)
	}
	arguments := []string{"init", "--nodes", "3", "--split-keys", "-", "--timeout", "5m"}
	cli.withStdin(splitKeys.String()).requireFailure(exitUsage, "a --memory of at least 550MiB", arguments...)
	cli.withStdin(splitKeys.String()[:acceptedKeyCount*lineBytes]).requireSuccess(arguments...)

	if residentKiB := readMemoryKiB(t, nodes[0].command.Process.Pid, "VmHWM"); residentKiB > maxResidentKiB {
		t.Errorf("the node has used %d KiB, expected at most %d", residentKiB, maxResidentKiB)
	}
}
