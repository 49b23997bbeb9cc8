package router

import (
	"math/bits"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

const (
	// probeTimeout is how long a call waits for probes and for the directory before it trusts what is cached.
	probeTimeout = connection.ProbeTimeout
)

// chooseTarget returns the next replica of this round, or nil. A read that followers should have closed asks the replicas by their
// cost. Another call asks the nearest unless it prefers the leaseholder, then the leaseholder, and then one alternate,
// which answers or knows a newer leaseholder.
func (c *call) chooseTarget(now hlc.Instant) *connection.Node {
	switch {
	case c.retry.Round.IsFull():
		return nil
	case c.Route == RouteLocal:
		return c.findCandidate(c.client.nodes.GetLocalNodeID(), now)
	case c.retry.Round.IsShedding:
		if nearest := c.findNearest(now); !isRemote(nearest) || c.mayShedTo(nearest, now) {
			return nearest
		}
		return nil
	case !c.PrefersLeaseholder() && c.retry.Round.IsEmpty():
		nearest := c.findNearest(now)
		if isRemote(nearest) && c.areAllReplicasRemote() {
			c.client.directory.SearchLocalReplicas(c.entry.Span.Start, now)
		}
		return nearest
	}
	leaseholder := c.findCandidate(c.entry.Leaseholder, now)
	if leaseholder != nil && leaseholder.IsDegraded() && c.retry.Round.IsEmpty() {
		// The lease has probably moved, and the redirect would be slow. If it has not, the next attempt goes to its holder.
		if successor := c.findSuccessor(now); successor != nil {
			leaseholder.StartProbe(now)
			return successor
		}
	}
	if c.IsLikelyClosed() {
		// The leaseholder is sure to answer, which is worth a small detour.
		nearest := c.findNearest(now)
		if leaseholder == nil || nearest != nil && nearest.GetCost(now)+routepolicy.MinHedgeDelay < leaseholder.GetCost(now) {
			return nearest
		}
	}
	if leaseholder != nil || c.retry.Round.HasAlternate {
		return leaseholder
	}
	c.retry.Round.HasAlternate = true
	if c.roundCount%2 == 0 {
		return c.avoidDegradedNode(c.findNearest(now), now)
	}
	// The nearest replica may be cut off from its range, so every second round takes the others in turn.
	voters := c.entry.GetVoters()
	for i := range voters {
		if alternate := c.findCandidate(voters[(c.roundCount/2+i)%len(voters)], now); alternate != nil {
			return c.avoidDegradedNode(alternate, now)
		}
	}
	return nil
}

// findNearest returns the candidate with the lowest cost.
func (c *call) findNearest(now hlc.Instant) *connection.Node {
	var nearest *connection.Node
	var lowestCost time.Duration
	nodeIDs := c.entry.GetReplicas()
	index := c.chooseFirstIndex(nodeIDs, now)
	for range nodeIDs {
		if candidate := c.findCandidate(nodeIDs[index], now); candidate != nil {
			if cost := candidate.GetCost(now); nearest == nil || cost < lowestCost {
				nearest, lowestCost = candidate, cost
			}
			// Only a gateway's own node can cost less than another of the region.
			if lowestCost < connection.RegionDistance || lowestCost == connection.RegionDistance && c.client.gateway == nil {
				break
			}
		}
		if index++; index == len(nodeIDs) {
			index = 0
		}
	}
	return nearest
}

// chooseFirstIndex returns the one of nodeIDs that wins a tie. If the range has non-voters, the replicas
// in the client's region take turns of about a millisecond, which divides even one client's reads of one key evenly.
func (c *call) chooseFirstIndex(nodeIDs []NodeID, now hlc.Instant) int {
	seed := uint64(c.entry.RangeID) + c.client.replicaSeed
	if len(nodeIDs) > len(c.entry.GetVoters()) {
		localIndexes := make([]int, 0, 2*rangecache.MaxInlineReplicas)
		for index, nodeID := range nodeIDs {
			if node := c.client.nodes.FindNode(nodeID); node != nil && node.GetLocation().IsInRegion {
				localIndexes = append(localIndexes, index)
			}
		}
		if len(localIndexes) > 0 {
			// The multiplication keeps a periodic caller from always meeting the same turn.
			const goldenRatio64 = 0x9e3779b97f4a7c15
			turn, _ := bits.Mul64((seed+uint64(now>>20))*goldenRatio64, uint64(len(localIndexes)))
			return localIndexes[turn]
		}
	}
	return int(uint32(seed) % uint32(max(len(nodeIDs), 1)))
}

// mayAsk reports whether the route permits a node, and the node has no attempt of the same read.
func (c *call) mayAsk(candidate *connection.Node) bool {
	return (c.Route != RouteNearestOnly || !isRemote(candidate)) && (c.hedge == nil || !c.hedge.isPendingOn(candidate.ID))
}

// findCandidate returns a node if the call may ask it, it is up, and this round has not asked it.
func (c *call) findCandidate(nodeID NodeID, now hlc.Instant) *connection.Node {
	if nodeID == 0 || slices.Contains(c.retry.Round.GetTriedNodes(), nodeID) {
		return nil
	}
	candidate := c.client.nodes.FindNode(nodeID)
	if candidate == nil {
		c.client.directory.RefreshTopology(now)
		return nil
	}
	if !c.mayAsk(candidate) {
		return nil
	}
	down := candidate.GetOutage()
	if down != nil || candidate.IsCold(now) {
		candidate.StartProbe(now)
	}
	// A gateway's own node answers inline reads even while it shuts down.
	if down == nil || candidate.IsInProcess && c.Route == RouteLocal {
		return candidate
	}
	if c.retry.LastError == nil {
		c.retry.LastError = down.Cause
	}
	return nil
}

// isMisrouted reports whether an outdated entry or topology explains why the call has no target left, or why a follower
// read would leave its region. A node is removed only once the directory lists no replica on it.
func (c *call) isMisrouted(target *connection.Node) bool {
	if target != nil && (c.PrefersLeaseholder() || !isRemote(target)) || c.Route == RouteLocal || c.retry.HasFoundReplica() {
		return false
	}
	return slices.ContainsFunc(c.entry.GetReplicas(), func(nodeID NodeID) bool {
		holder := c.client.nodes.FindNode(nodeID)
		return holder == nil || holder.GetLocation().IsRemoved
	})
}

// needsDirectory reports whether the call has no target left, or a follower read would leave its region, on an entry that
// the replicas on its route do not correct. A node remembers only its latest removed replicas, and none after a restart.
func (c *call) needsDirectory(target *connection.Node, now hlc.Instant) bool {
	if target != nil && (!c.retry.IsEntryRejected || c.PrefersLeaseholder() || !isRemote(target)) || c.Route == RouteLocal && c.client.gateway != nil {
		return false
	}
	isDoubtful := c.retry.IsEntryRejected || c.Route == RouteNearestOnly && c.areAllReplicasRemote()
	return isDoubtful && !c.retry.HasFoundReplica() && !c.client.directory.IsUnchanged(c.entry, now)
}

func (c *call) areAllReplicasRemote() bool {
	return !slices.ContainsFunc(c.entry.GetReplicas(), func(nodeID NodeID) bool { return !isRemote(c.client.nodes.FindNode(nodeID)) })
}

// mayBeCutOffFrom reports whether a bounded read has found no replica in its region, and has reason to doubt that
// target, its next choice, is reachable. In a cut-off region, only the directory knows of a replica that has moved.
func (c *call) mayBeCutOffFrom(target *connection.Node, isCutOff bool) bool {
	return c.IsServedWhenCutOff() && !c.retry.HasFoundReplica() && (target == nil || isRemote(target) && (isCutOff || isRemote(c.target)))
}

func isRemote(n *connection.Node) bool { return n != nil && !n.GetLocation().IsInRegion }

// shouldFailEarly reports, after a round, whether the call should fail now rather than at its deadline.
func (c *call) shouldFailEarly(now hlc.Instant) bool {
	hasWaited := now.Sub(c.startedAt) >= probeTimeout
	if !c.IsRestricted() {
		return hasWaited && c.isQuorumDown(now) && !c.mayHaveCaughtUp()
	}
	if local := c.client.nodes.FindNode(c.client.nodes.GetLocalNodeID()); c.Route == RouteLocal && local != nil && local.GetLocation().IsRemoved {
		c.retry.LastError = meta.NewError(meta.CodeNoLocalReplica, "node %d has been removed from the cluster", local.ID)
		return true
	}
	if hasNoReplica := c.Route == RouteNearestOnly && c.areAllReplicasRemote(); hasNoReplica || c.retry.LastError == nil {
		c.retry.LastError = meta.NewError(meta.CodeNoLocalReplica, "region %s has no replica of range %d", c.client.config.Region, c.entry.RangeID)
		return hasNoReplica
	}
	switch c.retry.LastError.Code {
	case meta.CodeNotClosed:
		return true
	case meta.CodeNotLeaseholder:
		// A lease that is arriving in this region is worth a short wait.
		leaseholder := c.client.nodes.FindNode(c.entry.Leaseholder)
		return hasWaited || c.Route == RouteLocal || leaseholder == nil || !leaseholder.GetLocation().IsInRegion
	case meta.CodeNoLocalReplica:
		return hasWaited || c.Route == RouteLocal
	}
	return hasWaited
}

// mayHaveCaughtUp reports whether a follower's not_closed may be seconds old, because the round has also asked a node that then failed.
func (c *call) mayHaveCaughtUp() bool {
	return c.retry.IsAwaitingFollower() && slices.ContainsFunc(c.retry.Round.GetTriedNodes(), func(nodeID NodeID) bool {
		return c.client.nodes.FindNode(nodeID).GetOutage() != nil
	})
}

// isQuorumDown reports whether this client is cut off from most of the range's replicas.
// A removed node has no replica: an entry that names one is outdated, and the call must wait for the directory.
func (c *call) isQuorumDown(now hlc.Instant) bool {
	voters := c.entry.GetVoters()
	downCount := 0
	for _, nodeID := range voters {
		if voter := c.client.nodes.FindNode(nodeID); voter != nil && !voter.GetLocation().IsRemoved {
			if down := voter.GetOutage(); down != nil && !down.IsUnconfirmed && now.Sub(down.Since) >= connection.QuorumTimeout {
				downCount++
			}
		}
	}
	return downCount > len(voters)/2
}
