package placement

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestNonVotersMoveWhileADeadVoterHasNoReplacement(t *testing.T) {
	for name, hasFullNode := range map[string]bool{"no other node": false, "no space on the other node": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 200, 1, 1, 1)
			first := c.addReadOnlyNodes("far", 1)
			c.requireNonVoters(first)
			if hasFullNode {
				c.addNodes(1)
				c.nodes[len(c.nodes)-1].Load.IsBelowPlacementReserve = true
			}
			requireNonVoters := func(expected []meta.NodeID) {
				t.Helper()
				c.runUntilStable()
				for _, info := range c.ranges {
					if actual := info.Descriptor.ListNonVoters(); !slices.Equal(actual, expected) {
						t.Fatalf("range %d has the non-voters %v, expected %v", info.Descriptor.RangeID, actual, expected)
					}
				}
			}
			c.killNode(3)
			c.killNode(first[0])
			second := c.addReadOnlyNodes("far", 1)
			requireNonVoters(second)
			c.getNode(second[0]).Record.Membership = meta.MembershipDecommissioning
			requireNonVoters(nil)
		})
	}
}
