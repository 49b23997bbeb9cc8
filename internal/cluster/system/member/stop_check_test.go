package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestNodeIsNeededForAMajorityWithDiskSpace(t *testing.T) {
	c := startTestCluster(t, 3, 6, nil)
	checkStop := func(nodeID meta.NodeID) bool {
		c.runFor(5 * time.Second)
		isNeeded, err := callLeader(c, func(m *Member, done func(bool, error)) { m.CheckStop(nodeID, nil, done) })
		testkit.RequireNoError(t, err)
		return isNeeded
	}
	requireEqual(t, "whether node 1 is needed without a low disk", checkStop(1), false)
	c.getNode(3).process.store.load.IsDiskLow = true
	requireEqual(t, "whether node 1 is needed beside a low disk", checkStop(1), true)
	requireEqual(t, "whether the node with the low disk is needed", checkStop(3), false)
	c.getNode(2).process.store.load.IsDiskLow = true
	requireEqual(t, "whether one of two nodes with a low disk is needed", checkStop(3), false)
}
