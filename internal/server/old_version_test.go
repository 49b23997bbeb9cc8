package server

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestNodesWaitWhileAPeerHasNotFinalizedTheOldestVersion(t *testing.T) {
	testkit.SkipIfShort(t)
	nodes := startCluster(t, 2)
	peer, upgraded, added := nodes[0], nodes[1], newTestNode(t)
	stopNodes(upgraded)
	stub := peer.replaceWithStub(func(description *tidemarkv1.ProbeResponse) {
		description.Versions = clusterversion.Range{Min: 7, Max: 8}.ToProto()
	})
	upgraded.writeFormatVersion(7)
	startWithSeeds([]*testNode{peer}, upgraded, added)
	for _, n := range []*testNode{upgraded, added} {
		n.waitForHTTP("/readyz", "", "version mismatch: cluster version 7 is active")
	}
	identity := requireValue(os.ReadFile(filepath.Join(upgraded.config.DataDirectory, "identity")))
	if !bytes.Contains(identity, []byte(`"format_version":7`)) {
		t.Errorf("the identity file of the waiting node is %s, expected format_version 7", identity)
	}
	stopNodes(added)
	stub.Stop()
	waitUntilReady(peer.startNode(), upgraded)
}
