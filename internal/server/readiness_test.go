package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// startupSampleInterval is how often a starting node with few replicas checks its readiness.
const startupSampleInterval = 100 * time.Millisecond

func TestThirdNodeIsNotReadyWhileOneDiskCanEndTheCluster(t *testing.T) {
	testkit.SkipInQuickRun(t)
	first, absent, third := startCluster(t, 1)[0], newTestNode(t).startNode(), newTestNode(t)
	first.config.DeadNodeTimeout = 5 * time.Second // A third node joins once the second has its copy, or is dead.
	first.restartWithSeeds(absent)
	waitUntilReady(first)
	// The second node is admitted and does not start, so the first stays the system group's sole voter.
	description := requireValue(tidemarkv1.NewClusterClient(absent.dialNode()).Probe(newContext(t), &tidemarkv1.ProbeRequest{}))
	stopNodes(absent)
	request := &tidemarkv1.JoinRequest{Candidate: description.GetCandidate(), Versions: description.GetVersions()}
	requireValue(tidemarkv1.NewClusterClient(first.dialNode()).Join(newContext(t), request))
	absent.config.JoinAddresses = []string{first.config.ListenAddress}
	third.config.JoinAddresses = absent.config.JoinAddresses
	third.startNode().waitForHTTP("/readyz", "", "three voters")
	time.Sleep(10 * startupSampleInterval)
	third.expectHTTP("/readyz", "", http.StatusServiceUnavailable, "three voters")

	waitUntilReady(absent.startNode(), third)
	stopNodes(first)
	third.putValue("a", "survives")
}

func TestNodeThatCannotReachItsPeersIsNotReady(t *testing.T) {
	nodes := startCluster(t, 9)
	// The system group has a member in each region, which relays the heartbeats of a node that is not a member itself.
	index := slices.IndexFunc(nodes, func(n *testNode) bool {
		reply, err := n.getAdmin().GetNodeStatus(newContext(t), &tidemarkv1.GetNodeStatusRequest{})
		return err == nil && !reply.GetStatus().GetNode().GetIsSystemMember() && reply.GetStatus().GetReplicaCount() > 0
	})
	if index < 0 {
		t.Fatal("every node with a replica is a member of the system group")
	}
	isolated := nodes[index]
	var blockedIDs []string
	for _, n := range nodes {
		if n.config.Region != isolated.config.Region {
			blockedIDs = append(blockedIDs, fmt.Sprint(n.getID()))
		}
	}
	isolated.expectHTTP("/v1/faults", `{"blocked_nodes": [`+strings.Join(blockedIDs, ",")+`]}`, http.StatusOK, "blocked_nodes")
	isolated.waitForHTTP("/readyz", "", "cannot reach")
	for _, n := range slices.Delete(slices.Clone(nodes), index, index+1) {
		waitUntilReady(n)
	}
	isolated.expectHTTP("/v1/faults", `{}`, http.StatusOK, "{}")
	waitUntilReady(isolated)
}
