package server

import (
	"errors"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/recoveryclient"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// startCopies stops nodes, and starts file copies of them at other addresses, with their --cluster-id.
func startCopies(nodes []*testNode) (copies []*testNode) {
	stopNodes(nodes...)
	for _, n := range nodes {
		copies = append(copies, newTestNode(n.t, func(c *Config) {
			c.Region, c.ClusterID, c.DataDirectory = n.config.Region, n.config.ClusterID, n.copyFiles()
		}))
	}
	startWithSeeds(copies, copies...)
	for _, n := range copies {
		n.waitForHTTP("/readyz", "", "is a copy")
	}
	return copies
}

func TestRecoveredCopiesRestartWithTheirOriginalClusterIDFlag(t *testing.T) {
	t.Parallel()
	clusterID := meta.NewClusterID()
	nodes := startNodes(t, 3, func(c *Config) { c.ClusterID = clusterID })
	testkit.RequireNoError(t, nodes[0].requestInit(3))
	waitUntilReady(nodes...)
	nodes[0].putValue("a", "delivered")
	for range 2 {
		nodes = startCopies(nodes)
		recoverCluster(nodes[0])
		waitUntilReady(nodes...)
	}
	stopNodes(nodes...)
	startWithSeeds(nodes, nodes...)
	waitUntilReady(nodes...)
	nodes[0].expectValue("a", "delivered")
}

// partialCommitEndpoints delivers a commit only to committedAddress.
type partialCommitEndpoints struct {
	recovery.Endpoints
	committedAddress string
}

var errCommitLost = errors.New("the test has dropped the commit")

func (e partialCommitEndpoints) Commit(address string, attempt recovery.AttemptID, generation meta.ClusterGeneration) error {
	if address != e.committedAddress {
		return errCommitLost
	}
	return e.Endpoints.Commit(address, attempt, generation)
}

func TestCopyThatAloneHasCommittedARecoveryRestarts(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("a", "delivered")
	copies := startCopies(nodes)
	committed, request := copies[0], recovery.Request{}
	for _, n := range copies {
		request.Addresses = append(request.Addresses, n.config.ListenAddress)
	}
	endpoints := recoveryclient.NewEndpoints(t.Context(), rpcclient.Config{Timeout: testTimeout}, false)
	coordinator := requireValue(recovery.NewCoordinator(partialCommitEndpoints{endpoints, committed.config.ListenAddress}, 1, request))
	if _, err := coordinator.Recover(coordinator.Preview(), func(*recovery.Plan) error { return nil }); !errors.Is(err, errCommitLost) {
		t.Fatalf("the first attempt returned %v, expected %v", err, errCommitLost)
	}
	committed.waitForHTTP("/v1/status", "", "cluster_id")
	stopNodes(committed)
	committed.startNode().waitForHTTP("/readyz", "", "is waiting for nodes")

	testkit.RequireNoError(t, waitForCoordinator(t, request).FinishCommit())
	waitUntilReady(copies...)
	committed.expectValue("a", "delivered")
}
