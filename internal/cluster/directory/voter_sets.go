package directory

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// HasVoterSet reports whether isMatch holds for the voters of some range in which the node votes. It costs O(distinct voter sets).
func (c *Counts) HasVoterSet(nodeID meta.NodeID, isMatch func(voters []meta.NodeID) bool) bool {
	return c.HasAnyVoterSet(func(voters []meta.NodeID) bool { return slices.Contains(voters, nodeID) && isMatch(voters) })
}

// HasAnyVoterSet is HasVoterSet for all ranges.
func (c *Counts) HasAnyVoterSet(isMatch func(voters []meta.NodeID) bool) bool {
	for set := range c.byVoters {
		if isMatch(set.ListNodes()) {
			return true
		}
	}
	return false
}
