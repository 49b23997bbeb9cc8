package router

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// CanForwardGet reports whether another node of a gateway's region is expected to answer a get at once. Only Tidemark's server uses it.
func (c *Client) CanForwardGet(key []byte, options ReadOptions) bool {
	now := c.time.ReadMonotonic()
	plan, err := c.planRead(&options, now, 0)
	if err != nil || !c.canReadLocally(&plan) || plan.route == RouteLocal || meta.ValidateKey(key) != nil ||
		plan.timestamp > c.getReading(now).Time.Add(-maxHealthyLag) {
		return false
	}
	entry := c.ranges.Find(key)
	return !c.hasOwnReplica(entry) && slices.ContainsFunc(entry.GetReplicas(), func(nodeID NodeID) bool {
		node := c.nodes.FindNode(nodeID)
		return node != nil && !isRemote(node) && node.GetOutage() == nil
	})
}

// ForwardGet is GetAsync for a gateway's caller that has no memory reservation, and repeats a failed get through GetMany.
// So it fails instead of starting a second round of attempts, or fetching a large reply. Only Tidemark's server uses it.
func (c *Client) ForwardGet(key []byte, options ReadOptions, done func(GetResult, error)) {
	now := c.time.ReadMonotonic()
	get := c.readCalls.Get().(*getCall)
	get.done = done
	if get.prepareCall(c, key, &options, now, now.Add(c.config.Timeout), nil) {
		get.isSpeculative, get.isSingleRound = true, true
		get.dispatchIfValid(now)
	}
}
