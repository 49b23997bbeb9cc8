package member

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/agent"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// splitFirstRange returns halves that have not been published.
func (c *testCluster) splitFirstRange() (left, right meta.RangeInfo) {
	whole, _ := c.getState().Directory.FindID(1)
	left, right = whole, whole
	left.Descriptor, right.Descriptor = whole.Descriptor.CloneNextVersion(), whole.Descriptor.CloneNextVersion()
	left.Descriptor.Span.End, right.Descriptor.Span.Start, right.Descriptor.RangeID = []byte("m"), []byte("m"), 2
	return left, right
}

func TestNodeIsNotRemovedWhileARightHalfIsUnlisted(t *testing.T) {
	c := startTestCluster(t, 9, 1, nil)
	left, right := c.splitFirstRange()
	leaving := c.listNodes(func(node *state.Node) bool {
		_, isReplica := left.Descriptor.FindNode(node.ID)
		return node.MemberID == 0 && !isReplica
	})[0]

	publisher := c.getLeaderNode()
	publisher.runOnStore(func(agent *agent.Agent) { agent.PublishRange(left) })
	c.runFor(time.Second)
	_, err := c.setMembership(leaving, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	c.runFor(5 * time.Second)
	requireEqual(t, "the membership", c.getSummary().Nodes[leaving.id-1].Record.Membership, meta.MembershipDecommissioning)
	publisher.runOnStore(func(agent *agent.Agent) { agent.PublishRange(right) })
	c.waitUntilRemoved(leaving)
}

func TestClusterIsNotRedundantWhileARightHalfIsUnlisted(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	left, right := c.splitFirstRange()
	leader, publisher := c.getLeaderNode(), c.listFollowers()[0]
	publisher.runOnStore(func(agent *agent.Agent) { agent.PublishRange(left) })
	c.runFor(time.Second)
	leader.restartProcess()
	c.runFor(5 * time.Second)
	requireEqual(t, "the redundancy", c.findLeader().leader.GetRedundancy(), meta.RedundancyOfSystemGroup)
	publisher.runOnStore(func(agent *agent.Agent) { agent.PublishRange(right) })
	c.waitUntil("the cluster is redundant", time.Minute, func() bool { return c.findLeader().leader.GetRedundancy() == meta.RedundancyComplete })
}

func TestClusterIsNotRedundantWhileARangeHasTwoVoters(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	info, _ := c.getState().Directory.FindID(1)
	info.Descriptor = info.Descriptor.CloneNextVersion()
	info.Descriptor.Replicas = info.Descriptor.Replicas[:2]
	c.listFollowers()[0].runOnStore(func(agent *agent.Agent) { agent.PublishRange(info) })
	c.runFor(time.Second)
	requireEqual(t, "the redundancy", c.findLeader().leader.GetRedundancy(), meta.RedundancyOfSystemGroup)
}

func TestGroupIsNotRedundantUntilAVoterKnowsItsPromotion(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1, nil)
	c.startAll()
	first := c.nodes[0]
	for deadline := c.now.Add(time.Minute); !first.getReplica().voters.ToleratesVoterLoss(); c.runFor(time.Millisecond) {
		requireEqual(t, "the timeout of the group's growth", c.now > deadline, false)
	}
	for _, node := range c.nodes[1:] {
		node.killProcess()
	}
	c.runFor(time.Second)
	requireEqual(t, "the redundancy", first.process.agent.GetRedundancy(), meta.RedundancyPending)
	c.startAll()
	c.waitUntil("the group is redundant", time.Minute, func() bool { return first.process.agent.GetRedundancy() >= meta.RedundancyOfSystemGroup })
}

// A joining node shows the reason in /readyz only for CodeConditionFailed. Otherwise it suggests init.
func TestPostponedThirdNodeGetsTheReason(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.joinNode("us-west", "second:7400").killProcess()
	third := system.JoinRequest{StoreID: system.StoreID{0xff}, Region: "eu-west", Address: "third:7400"}
	_, err := callLeader(c, func(m *Member, done func(system.JoinResult, error)) { m.Join(third, done) })
	requireCode(t, err, meta.CodeConditionFailed)
}

func TestThirdNodeIsNotPostponedWhileANodeIsDead(t *testing.T) {
	c := startTestCluster(t, 1, 1, func(config *system.Config) { config.DeadNodeTimeout = 5 * time.Second })
	c.joinNode("us-west", "dead:7400").killProcess()
	c.runFor(20 * time.Second)
	c.joinNode("us-west", "second:7400")
	// The stores execute no assignments, so the second node never gets its copy.
	c.joinNode("eu-west", "third:7400")
	requireEqual(t, "the number of nodes", len(c.getState().Nodes), 4)
	requireEqual(t, "the membership of the dead node", c.getState().GetNode(2).Membership, meta.MembershipActive)
}

func TestReplacedNodeCountsTowardThreeNodesWhileItIsLive(t *testing.T) {
	c := startTestCluster(t, 2, 1, nil)
	c.joinNode("eu-west", c.getState().GetNode(2).Identity.Address).killProcess()
	requireEqual(t, "the redundancy", c.getNode(2).process.agent.GetRedundancy(), meta.RedundancyPending)
}

func TestTwoNodesWaiveRedundancyAfterOneIsReplaced(t *testing.T) {
	c := startSoleVoterOfTwoNodes(t)
	c.getNode(2).killProcess()
	c.joinNode("eu-west", c.getState().GetNode(2).Identity.Address)
	c.waitUntil("two nodes waive redundancy", time.Minute, func() bool { return c.findLeader().leader.GetRedundancy() == meta.RedundancyWaived })
}
