package directory

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// HasVoterSet reports whether isMatch holds for the voters of some range in which the node votes. It costs O(distinct voter sets).
func (c *Counts) HasVoterSet(nodeID meta.NodeID, isMatch func(voters []meta.NodeID) bool) bool {
	for set := range c.byVoters {
		if voters := set.ListNodes(); slices.Contains(voters, nodeID) && isMatch(voters) {
			return true
		}
	}
	return false
}
