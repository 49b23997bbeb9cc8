package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// isOrderPending reports whether an order for a range of group is unfinished, and can still finish.
func (p *planner) isOrderPending(group *groupState, order meta.Order) bool {
	leaseholder := p.getNode(order.Leaseholder)
	if _, hasOrder := p.orderedLeaseholders[order.RangeID]; hasOrder || !group.copyset.hasQuorum || !leaseholder.isAvailable() {
		return false
	}
	if len(order.Replicas) == 0 {
		return leaseholder != group.leaseholder && p.canHoldLease(group, leaseholder) && !p.needsRepair(group)
	}
	target := p.getCopyset(newCopyset(order.Replicas))
	if target == group.copyset && !group.key.hasLearner && leaseholder == group.leaseholder {
		return false
	}
	return target.isValid && !slices.ContainsFunc(target.nodes, func(node *nodeState) bool {
		return !node.canGrow() && !slices.Contains(group.copyset.nodes, node)
	})
}

// addOrder appends an order for a range of group, and counts the range at its destination.
func (p *planner) addOrder(group *groupState, order meta.Order) {
	leaseholder := p.getNode(order.Leaseholder)
	p.orders = append(p.orders, order)
	p.orderedLeaseholders[order.RangeID] = leaseholder
	group.freeCount--
	group.leaseholder.leaseCount--
	leaseholder.leaseCount++
	if len(order.Replicas) == 0 {
		p.leaseOrderCount++
		group.leaseholder.leaseOrderCount++
		leaseholder.leaseOrderCount++
		return
	}
	p.replicaOrderCount++
	target := p.getCopyset(newCopyset(order.Replicas))
	target.addRanges(1)
	group.copyset.addRanges(-1)
	addContacts(group.copyset.nodes, target.nodes)
	addContacts(target.nodes, target.nodes)
	group.leaseholder.snapshotsSent++
	for _, node := range target.nodes {
		if !slices.Contains(group.copyset.nodes, node) {
			node.snapshotsReceived++
		}
	}
}

// canGrow reports whether the node may get more replicas and leases.
func (n *nodeState) canGrow() bool { return n.isAvailable() && !n.Load.IsDiskLow }

// canReceiveReplica reports whether the node may be the destination of one more replica order.
func (n *nodeState) canReceiveReplica() bool {
	return n.canGrow() && n.snapshotsReceived < maxReplicaOrdersPerNode
}

// canMoveRange reports whether the nodes involved allow one more replica order from source to target.
func canMoveRange(source, target []*nodeState) bool {
	for _, node := range target {
		if !node.canReceiveReplica() && !slices.Contains(source, node) {
			return false
		}
	}
	return canAddContacts(source, target)
}

// canSendReplica reports whether a range of group may get a replica order.
func (p *planner) canSendReplica(group *groupState) bool {
	return group.freeCount > 0 && group.copyset.hasQuorum &&
		group.leaseholder.snapshotsSent < maxReplicaOrdersPerNode && p.replicaOrderCount < maxReplicaOrders
}

// canTransferLease reports whether the bounds allow one more lease order between the nodes.
func (p *planner) canTransferLease(from, to *nodeState) bool {
	return max(from.leaseOrderCount, to.leaseOrderCount) < maxLeaseOrdersPerNode && p.leaseOrderCount < maxLeaseOrders
}

// orderReplicas moves one range of group to target. It does nothing, and returns false,
// if no node of target can hold the lease.
func (p *planner) orderReplicas(group *groupState, target []*nodeState) bool {
	leaseholder := chooseLeaseholder(group, target)
	if !leaseholder.isAvailable() {
		return false
	}
	p.addOrder(group, meta.Order{RangeID: p.chooseRange(group), Replicas: listNodeIDs(target), Leaseholder: leaseholder.Record.ID})
	return true
}

// orderLease moves the lease of a range of group to another of its voters.
func (p *planner) orderLease(group *groupState, rangeID meta.RangeID, leaseholder *nodeState) {
	p.addOrder(group, meta.Order{RangeID: rangeID, Leaseholder: leaseholder.Record.ID})
}

// chooseLeaseholder returns the best of nodes for the lease of a range of group.
func chooseLeaseholder(group *groupState, nodes []*nodeState) *nodeState {
	countOtherLeases := func(node *nodeState) int {
		if node == group.leaseholder {
			return node.leaseCount - 1
		}
		return node.leaseCount
	}
	return slices.MinFunc(nodes, func(a, b *nodeState) int {
		return cmp.Or(
			compareTrueFirst(a.isAvailable(), b.isAvailable()),
			compareTrueFirst(a.canGrow(), b.canGrow()),
			compareTrueFirst(a.Record.Region == group.key.preferredRegion, b.Record.Region == group.key.preferredRegion),
			cmp.Compare(countOtherLeases(a), countOtherLeases(b)),
			compareTrueFirst(a == group.leaseholder, b == group.leaseholder))
	})
}

// chooseRange returns a range of group that has no order: one that is not hot, or else the least hot.
// Successive choices are spread over the group, because adjacent ranges tend to be busy together.
func (p *planner) chooseRange(group *groupState) meta.RangeID {
	seed := float64(group.freeCount) + float64(group.ranges[len(group.ranges)-1])
	start := int(math.Mod(seed*math.Phi, 1) * float64(len(group.ranges)))
	var best meta.RangeID
	for i := range group.ranges {
		rangeID := group.ranges[(start+i)%len(group.ranges)]
		if _, hasOrder := p.orderedLeaseholders[rangeID]; hasOrder {
			continue
		}
		if p.hotRanges[rangeID] == 0 {
			return rangeID
		}
		if best == 0 || p.hotRanges[rangeID] < p.hotRanges[best] {
			best = rangeID
		}
	}
	return best
}
