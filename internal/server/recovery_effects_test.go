package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/recoveryclient"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// moveNodes restarts nodes at new addresses, with the first as the seed of the others.
func moveNodes(nodes []*testNode) {
	stopNodes(nodes...)
	for i, n := range nodes {
		n.config.ListenAddress, n.config.HTTPAddress = allocateAddress(n.t), allocateAddress(n.t)
		if i > 0 {
			n.config.JoinAddresses = []string{nodes[0].config.ListenAddress}
		}
		n.startNode()
	}
}

// waitForCoordinator returns once every node that request does not name as lost has answered.
func waitForCoordinator(t *testing.T, request recovery.Request) (coordinator *recovery.Coordinator) {
	t.Helper()
	endpoints := recoveryclient.NewEndpoints(t.Context(), rpcclient.Config{Timeout: testTimeout}, false)
	testkit.WaitUntil(t, testTimeout, "all survivors answer", func() bool {
		var err error
		coordinator, err = recovery.NewCoordinator(endpoints, 1, request)
		t.Logf("the inspection returned %v", err)
		return err == nil
	})
	return coordinator
}

func (n *testNode) getReadTimestamp(key string) string {
	n.t.Helper()
	var reply struct {
		ReadTimestamp string `json:"read_timestamp"`
	}
	testkit.RequireNoError(n.t, json.Unmarshal([]byte(n.expectHTTP("/v1/get?key="+key, "", http.StatusOK, "")), &reply))
	return reply.ReadTimestamp
}

func TestRepeatedRecoveryFindsSuspendedNodesAtNewAddresses(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("c", "delivered")
	moveNodes(nodes)
	coordinator, errInterrupted := waitForCoordinator(t, recovery.Request{Addresses: []string{nodes[0].config.ListenAddress}}), errors.New("interrupted")
	if _, err := coordinator.Recover(coordinator.Preview(), func(*recovery.Plan) error { return errInterrupted }); !errors.Is(err, errInterrupted) {
		t.Fatalf("the first attempt returned %v, expected %v", err, errInterrupted)
	}
	if outcome := recoverCluster(nodes[1]); len(outcome.Survivors) != len(nodes) {
		t.Errorf("the survivors are %v, expected all nodes", outcome.Survivors)
	}
	waitUntilReady(nodes...)
	nodes[0].expectValue("c", "delivered")
}

func TestCommitWithReadsFromBeforeARecoveryConflicts(t *testing.T) {
	nodes := startCluster(t, 3)
	nodes[0].putValue("a", "packed")
	formerTimestamp := nodes[0].getReadTimestamp("a")
	moveNodes(nodes)
	recoverCluster(nodes[0])
	waitUntilReady(nodes...)
	checkCommits := func() {
		t.Helper()
		for _, reads := range []string{`"read_keys": ["a"]`, `"read_intervals": [{"end": "a1"}]`} {
			format := `{"read_timestamp": %q, ` + reads + `, "writes": [{"key": "a2", "value": "delivered"}]}`
			nodes[0].expectHTTP("/v1/commit", fmt.Sprintf(format, formerTimestamp), http.StatusPreconditionFailed, "condition_failed")
			nodes[0].expectHTTP("/v1/commit", fmt.Sprintf(format, nodes[0].getReadTimestamp("a")), http.StatusOK, "")
		}
	}
	checkCommits()

	added := newTestNode(t, func(c *Config) { c.Region, c.JoinAddresses = "ap-south", []string{nodes[0].config.ListenAddress} }).startNode()
	waitUntilReady(added)
	nodes[0].expectHTTP("/v1/admin/lease-preference", `{"prefix": "", "region": "ap-south"}`, http.StatusOK, "")
	nodes[0].waitForHTTP("/v1/ranges?key=a", "", fmt.Sprintf(`"leaseholder":%d`, added.getID()))
	checkCommits()
}

func (n *testNode) readStoredView() *system.View {
	_, encoded, _ := bytes.Cut(requireValue(os.ReadFile(filepath.Join(n.config.DataDirectory, "nodes"))), []byte("\n"))
	return requireValue(system.DecodeView(encoded))
}

func TestRestartedSurvivorOutsideTheSystemGroupKeepsTheRetention(t *testing.T) {
	nodes := startCluster(t, 4)
	var survivor *testNode
	var members []meta.NodeID
	testkit.WaitUntil(t, testTimeout, "a node stores a view with three other members", func() bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool {
			survivor, members = n, n.readStoredView().ListMembers()
			return len(members) == 3 && !slices.Contains(members, meta.NodeID(n.getID()))
		})
	})
	survivor.expectHTTP("/v1/admin/setting", `{"name": "retention", "value": "77h"}`, http.StatusOK, "")
	testkit.WaitUntil(t, testTimeout, "the survivor stores the setting", func() bool {
		return survivor.readStoredView().Settings[settings.Retention] == 77*time.Hour
	})
	stopNodes(nodes...)
	survivor.startNode()
	coordinator := waitForCoordinator(t, recovery.Request{Addresses: []string{survivor.config.ListenAddress}, LostNodes: members})
	requireValue(coordinator.Recover(coordinator.Preview(), func(*recovery.Plan) error { return nil }))
	survivor.waitForHTTP("/v1/status/settings", "", "77h")
}
