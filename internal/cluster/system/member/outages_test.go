package member

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func useDefaultVoterTimeout(config *system.Config) {
	config.VoterTimeout = system.NewConfig(0).VoterTimeout
}

// listRegionWithTwoVoters returns the nodes of such a region.
func (c *testCluster) listRegionWithTwoVoters() []*testNode {
	index := slices.IndexFunc(testRegions, func(region meta.Region) bool {
		return len(c.listNodes(func(node *state.Node) bool { return node.IsVoter() && node.Identity.Region == region })) == 2
	})
	return c.listNodes(func(node *state.Node) bool { return node.Identity.Region == testRegions[index] })
}

func (c *testCluster) countVotersAmong(nodes []*testNode) int {
	return len(slices.DeleteFunc(c.listVoters(), func(node *testNode) bool { return !slices.Contains(nodes, node) }))
}

func killProcesses(nodes []*testNode) {
	for _, node := range nodes {
		node.killProcess()
	}
}

func TestGroupSurvivesARegionAndThenAnyVoter(t *testing.T) {
	for voterIndex := range 4 {
		t.Run(fmt.Sprint(voterIndex), func(t *testing.T) {
			c := startTestCluster(t, 9, 10, useDefaultVoterTimeout)
			absent := c.listRegionWithTwoVoters()
			killProcesses(absent)
			c.requireQuorumWithoutAnyRegion(8 * time.Second)
			requireEqual(t, "the absent voters before the timeout", c.countVotersAmong(absent), 2)
			c.requireQuorumWithoutAnyRegion(5 * time.Second)
			requireEqual(t, "the absent voters", c.countVotersAmong(absent), 1)
			requireEqual(t, "the voter count", len(c.listVoters()), 5)
			requireEqual(t, "IsDead", c.getSummary().Nodes[absent[0].id-1].IsDead, false)

			failed := slices.DeleteFunc(c.listVoters(), func(node *testNode) bool { return node.process == nil })[voterIndex]
			failed.killProcess()
			c.requireContinuousLiveness(15*time.Second, append(absent, failed)...)
			requireEqual(t, "the failed voters", c.countVotersAmong(append(absent, failed)), 1)
		})
	}
}

// Five nodes cannot have two running voters in both other regions, so the group shrinks, and has a reason to change back.
func TestFlappingRegionChangesTheGroupOnce(t *testing.T) {
	testkit.SkipIfShort(t)
	for _, nodeCount := range []int{5, 9} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			c := startTestCluster(t, nodeCount, 10, useDefaultVoterTimeout)
			flapping := c.listRegionWithTwoVoters()
			var expectedVoters []*testNode
			for _, uptime := range []time.Duration{2 * time.Second, 25 * time.Second, 10 * time.Second, 25 * time.Second} {
				c.isolateNodes(flapping...)
				c.requireQuorumWithoutAnyRegion(15 * time.Second)
				if expectedVoters == nil {
					expectedVoters = c.listVoters()
					requireEqual(t, "the voters in the flapping region", c.countVotersAmong(flapping), 1)
				}
				c.isBlocked = nil
				for end := c.now.Add(uptime); c.now < end; c.runFor(100 * time.Millisecond) {
					if !slices.Equal(c.listVoters(), expectedVoters) {
						t.Fatalf("the voters have changed %v before the end of an uptime of %v\n%s", end.Sub(c.now), uptime, c.describeNodes())
					}
				}
			}
			c.requireQuorumWithoutAnyRegion(15 * time.Second)
			requireEqual(t, "the voter count after the stable period", len(c.listVoters()), 5)
		})
	}
}

func TestCrashAfterTheGroupHasReplacedItsCutOffVoters(t *testing.T) {
	c := startTestCluster(t, 5, 10, useDefaultVoterTimeout)
	c.isolateNodes(c.nodes[:2]...)
	c.runFor(20 * time.Second)
	c.nodes[4].restartProcess()
	c.runFor(15 * time.Second)
	requireEqual(t, "whether the group has a leader", c.findLeader() != nil, true)
}

func TestRegionHealth(t *testing.T) {
	c := startTestCluster(t, 4, 12, useShortDeadTimeout)
	c.enableRanges()
	requireHealth := func(expected system.RegionHealth) {
		t.Helper()
		c.runFor(30 * time.Second)
		requireEqual(t, "the health", fmt.Sprintf("%+v", c.getSummary().RegionHealth), fmt.Sprintf("%+v", expected))
	}
	allRegions := slices.Sorted(slices.Values(testRegions))
	requireHealth(system.RegionHealth{VotingRegions: allRegions})
	lost := c.getNode(3)
	lost.killProcess()
	requireHealth(system.RegionHealth{VotingRegions: allRegions, KeptVoters: []meta.NodeID{lost.id}})
	_, err := c.setMembership(lost, meta.MembershipDecommissioning)
	testkit.RequireNoError(t, err)
	requireHealth(system.RegionHealth{VotingRegions: slices.Sorted(slices.Values(testRegions[:2])), RequiredRegions: testRegions[:1]})
}

func TestWriteOffEndsNoRegionUntilAnOperatorAsks(t *testing.T) {
	for name, writeOff := range map[string]func(*state.Node) state.Command{
		"old disk": func(node *state.Node) state.Command {
			return state.RevocationCommand{NodeID: node.ID, LastCounter: node.Liveness.Counter}
		},
		"override": func(node *state.Node) state.Command { return state.LostNodeCommand{NodeID: node.ID, IsOverride: true} },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 4, 12, useShortDeadTimeout)
			c.enableRanges()
			copied := c.getNode(3)
			copied.killProcess()
			c.runFor(5 * time.Second)
			c.findLeader().leader.ProposeCommand(writeOff(c.getState().GetNode(copied.id)), func(error) {})
			c.requireQuorumWithoutAnyRegion(20 * time.Second)
			requireEqual(t, "the membership", c.getState().GetNode(copied.id).Membership, meta.MembershipDecommissioning)
			requireEqual(t, "the replica count", c.getSummary().Nodes[copied.id-1].Counts.ReplicaCount, 12)
			_, err := c.setMembership(copied, meta.MembershipDecommissioning)
			testkit.RequireNoError(t, err)
			c.waitUntilRemoved(copied)
		})
	}
}

// The zones restart in turn, as in a rolling restart, so each is down while the previous one is in its stable period.
func TestGroupSurvivesOneZoneOutageAfterAnother(t *testing.T) {
	zones := []string{"a", "b", "c"}
	for _, nodeCount := range []int{4, 6, 9} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			getZone := func(nodeID meta.NodeID) string { return zones[int(nodeID-1)%len(zones)] }
			c := startTestCluster(t, 1, 10, func(config *system.Config) {
				useDefaultVoterTimeout(config)
				config.Zone = getZone(config.NodeID)
			})
			c.enableRanges()
			for len(c.nodes) < nodeCount {
				c.joinNode(testRegions[0], fmt.Sprintf("node-%d:7400", len(c.nodes)+1))
				c.runFor(5 * time.Second)
			}
			for _, zone := range zones {
				absent := c.listNodes(func(node *state.Node) bool { return getZone(node.ID) == zone })
				c.isolateNodes(absent...)
				c.runFor(15 * time.Second)
				requireEqual(t, "the number of required zones", len(c.getSummary().RequiredZones), 0)
				requireEqual(t, "the voters in the absent zone "+zone, c.countVotersAmong(absent), 1)
				c.isBlocked = nil
				c.runFor(3 * time.Second)
			}
		})
	}
}

// hasLeaderAfterMovedPartition cuts off one of three regions for outage, and then another one instead, without an interval.
func hasLeaderAfterMovedPartition(t *testing.T, outage time.Duration) bool {
	t.Helper()
	c := startTestCluster(t, 6, 10, func(config *system.Config) {
		useDefaultVoterTimeout(config)
		config.DeadNodeTimeout = 20 * time.Second
	})
	first := c.listRegionWithTwoVoters()
	c.isolateNodes(first...)
	c.runFor(outage)
	requireEqual(t, "the voters in the first region", c.countVotersAmong(first), 1)
	c.isolateNodes(c.listRegionWithTwoVoters()...)
	c.runFor(15 * time.Second)
	hasLeader := c.findLeader() != nil
	c.isBlocked = nil
	c.waitUntilHealthy()
	return hasLeader
}

func TestGroupSurvivesAPartitionThatMovesBeforeTheDeadNodeTimeout(t *testing.T) {
	requireEqual(t, "whether the group has a leader", hasLeaderAfterMovedPartition(t, 15*time.Second), true)
}

// The others have excluded the dead voter, and only a commit ends that; see exclusion.
func TestKnownIssueDeadRegionReturnsWhileAnotherIsDown(t *testing.T) {
	var violation error
	if !hasLeaderAfterMovedPartition(t, 30*time.Second) {
		violation = errors.New("three of five voters reach each other and have no leader")
	}
	testkit.RequireKnownIssue(t, violation)
}

// Each node is in its stable period while the next is down, and five nodes run at all times.
func TestSlowRollingRestartKeepsFiveVoters(t *testing.T) {
	c := startTestCluster(t, 6, 10, useDefaultVoterTimeout)
	for _, node := range c.nodes {
		node.killProcess()
		c.requireQuorumWithoutAnyRegion(14 * time.Second)
		requireEqual(t, fmt.Sprintf("the voter count without node %d", node.id), len(c.listVoters()), 5)
		requireEqual(t, "the stopped voters", c.countVotersAmong([]*testNode{node}), 0)
		node.startProcess()
		c.runFor(2 * time.Second)
	}
}
