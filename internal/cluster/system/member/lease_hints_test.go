package member

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/internal/codec"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// moveAllLeases gives each lease to another voter, which publishes it, and returns the encoding of the expected directory.
func (c *testCluster) moveAllLeases() []byte {
	ranges, _ := c.getState().Directory.ListPage(nil, c.getState().Directory.CountRanges())
	for i := range ranges {
		info := &ranges[i]
		index := slices.IndexFunc(info.Descriptor.Replicas, func(replica meta.Replica) bool { return replica.NodeID != info.Leaseholder })
		info.Leaseholder, info.LeaseSequence = info.Descriptor.Replicas[index].NodeID, info.LeaseSequence+1
		c.getNode(info.Leaseholder).runOnStore(func(agent *agent.Agent) { agent.PublishRange(*info) })
	}
	return codec.AppendList(nil, ranges, meta.RangeInfo.AppendTo)
}

func (c *testCluster) waitForDirectories(expected []byte) {
	c.t.Helper()
	c.waitUntil("all voters have the expected directory", 30*time.Second, func() bool {
		return !slices.ContainsFunc(c.listVoters(), func(voter *testNode) bool { return !bytes.Equal(voter.encodeDirectory(), expected) })
	})
}

func TestLeaseHintsReachAllMembersWithoutTheLog(t *testing.T) {
	testkit.SkipIfShort(t)
	const rangeCount = 5000
	c := startTestCluster(t, 9, rangeCount, nil)
	c.lossFraction = 0.05
	r := c.getLeaderNode().getReplica()
	logBytes := r.snapshots.logBytes
	c.waitForDirectories(c.moveAllLeases())
	if addedBytes := r.snapshots.logBytes - logBytes; addedBytes > 4*rangeCount {
		t.Fatalf("the log has grown by %d bytes for %d leases", addedBytes, rangeCount)
	}
}

func TestRestartedMemberGetsTheLeaseHints(t *testing.T) {
	c := startTestCluster(t, 9, 100, nil)
	expected := c.moveAllLeases()
	c.waitForDirectories(expected)
	follower := c.listFollowers()[0]
	follower.killProcess()
	follower.startProcess()
	requireEqual(t, "whether the hints have survived the restart", bytes.Equal(follower.encodeDirectory(), expected), false)
	c.waitForDirectories(expected)
}

func TestNewLeaderGetsTheLeaseHintsThatOnlyItsPredecessorHad(t *testing.T) {
	c := startTestCluster(t, 9, 100, nil)
	former := c.getLeaderNode()
	c.interceptMessage = func(from, _ meta.NodeID, channel meta.Channel, _ []byte) bool {
		return from == former.id && channel == meta.ChannelSystemCopy
	}
	expected := c.moveAllLeases()
	c.waitUntilPublished()
	former.process.systemLoop.runTask(former.process.member.StartDraining)
	c.waitForDirectories(expected)
}

func TestManyDescriptorsDelayNoHeartbeatOnASlowLink(t *testing.T) {
	testkit.SkipIfShort(t)
	const rangeCount = 20_000
	c := startTestCluster(t, 15, rangeCount, nil)
	for _, follower := range c.listFollowers() {
		follower.bytesPerSecond = 300_000
	}
	ranges, _ := c.getState().Directory.ListPage(nil, rangeCount)
	for i, info := range ranges {
		left, right := splitRange(info, meta.RangeID(100_000+i))
		c.getNode(info.Leaseholder).process.agent.PublishRange(left)
		c.getNode(info.Leaseholder).process.agent.PublishRange(right)
	}
	term := c.findLeader().getAppliedTerm()
	c.requireContinuousLiveness(20 * time.Second)
	requireEqual(t, "the leader's term", c.findLeader().getAppliedTerm(), term)
	requireEqual(t, "the range count", c.getSummary().RangeCount, 2*rangeCount)
}

// While the cluster time is stopped, the log does not grow, so a voter that has missed messages is not behind.
func TestPausedVoterDoesNotDeposeTheLeaderOfARestartedCluster(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	for _, node := range c.nodes {
		node.killProcess()
	}
	c.startAll()
	leaderID, follower := c.getLeaderNode().id, c.listFollowers()[0]
	c.runFor(500 * time.Millisecond)
	term := c.findLeader().getAppliedTerm()
	c.isBlocked = func(from, to meta.NodeID) bool { return from == leaderID && to == follower.id }
	c.runFor(2 * time.Second)
	c.isBlocked = nil
	c.waitUntilHealthy()
	requireEqual(t, "the leader's term", c.findLeader().getAppliedTerm(), term)
}
