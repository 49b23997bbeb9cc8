package system

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The lagging member still has the disk counter from before the restore, so it takes the moved disk for a foreign one.
func TestKnownIssueLaggingMemberIgnoresAKeptOldDiskThatHasMoved(t *testing.T) {
	c := startTestCluster(t, 3, 10, nil)
	kept, lagging := c.nodes[1], c.nodes[2]
	transferLeadership := func(successor *testNode) {
		p := c.getLeaderNode().process
		p.systemLoop.runTask(func() { p.member.replica.group.TransferLeadership(meta.ReplicaID(successor.process.member.replica.id)) })
		c.runFor(2 * time.Second)
		requireEqual(t, "the leader", c.getLeaderNode().id, successor.id)
	}
	backup := kept.copyDisk()
	c.runFor(3 * time.Minute)
	kept.restartOn(backup)
	c.waitUntil("the copy has caught up", 5*time.Second, func() bool { return kept.process.member.replica.diskCheck == nil })
	lagging.killProcess()
	c.waitUntil("the copy is live", 20*time.Second, kept.process.agent.IsLive)
	kept.identity.Address = "moved:7400"
	for range 2 {
		c.runFor(8 * time.Second)
		kept.restartProcess()
		c.waitUntil("the moved copy is live", 20*time.Second, kept.process.agent.IsLive)
	}
	transferLeadership(kept)
	lagging.startProcess()
	c.runFor(20 * time.Second)
	var violation error
	if lagging.process.member.replica.diskCheck != nil {
		violation = errors.New("the returned member has not caught up within 20 s")
	}
	transferLeadership(c.nodes[0])
	c.waitUntil("the returned member has caught up", 10*time.Second, func() bool { return lagging.process.member.replica.diskCheck == nil })
	testkit.RequireKnownIssue(t, violation)
}
