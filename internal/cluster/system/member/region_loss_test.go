package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system/state"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// requireQuorumWithoutAnyRegion checks every configuration that a leader applies within duration.
func (c *testCluster) requireQuorumWithoutAnyRegion(duration time.Duration) {
	c.t.Helper()
	for end := c.now.Add(duration); c.now < end; c.runFor(5 * time.Millisecond) {
		l := c.findLeader()
		for _, region := range testRegions {
			if l != nil && !l.voters.HasQuorum(func(id state.MemberID) bool { return c.getNode(id.GetNodeID()).identity.Region != region }) {
				c.t.Fatalf("the voters have no quorum without %s\n%s", region, c.describeNodes())
			}
		}
	}
}

func TestGrowingGroupNeverDependsOnOneRegion(t *testing.T) {
	for secondRegion, expectedCount := range []int{3, 5} {
		t.Run(string(testRegions[secondRegion]), func(t *testing.T) {
			c := startTestCluster(t, 3, 10, nil)
			c.joinNode(testRegions[0], "node-4:7400")
			c.joinNode(testRegions[secondRegion], "node-5:7400").syncDelay = 200 * time.Millisecond
			c.requireQuorumWithoutAnyRegion(20 * time.Second)
			requireEqual(t, "the number of voters", len(c.listVoters()), expectedCount)
		})
	}
}

func TestShrinkingGroupNeverDependsOnOneRegion(t *testing.T) {
	for _, nodeID := range []meta.NodeID{1, 2, 4, 5} {
		t.Run(fmt.Sprint(nodeID), func(t *testing.T) {
			c := startTestCluster(t, 5, 10, nil)
			_, err := c.setMembership(c.getNode(nodeID), meta.MembershipDecommissioning)
			testkit.RequireNoError(t, err)
			c.requireQuorumWithoutAnyRegion(20 * time.Second)
			requireEqual(t, "the number of voters", len(c.listVoters()), 3)
		})
	}
}
