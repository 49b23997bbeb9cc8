package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A region's reads and bytes stay in that region, so each is balanced among its own nodes. See journal/load-placement.md.
const (
	// Replicas begin to leave a node above maxUsageRatio times the mean of its region, and stop at settledUsageRatio.
	maxUsageRatio     = 1.2
	settledUsageRatio = 1.1
	// minChangeRounds is the least interval between two changes of one range in one region. Reports show the first by then.
	minChangeRounds = 2
)

// resource describes one meta.Usage.
type resource struct {
	getUsage func(*nodeState) meta.Usage
	// minExcess is the usage above the mean that is worth a copy.
	minExcess float64
	// minHotRounds is how long a range must have been hot. A hot spot that moves sooner moves no replica.
	minHotRounds int
}

var (
	readResource = resource{getUsage: func(node *nodeState) meta.Usage { return node.Load.Reads }, minExcess: 5000, minHotRounds: 2}
	byteResource = resource{getUsage: func(node *nodeState) meta.Usage { return node.Load.Bytes }, minExcess: 8 << 20}
)

// usageBalancer is the state of one round for one resource.
type usageBalancer struct {
	*planner
	resource
	// totals and amounts are the usage of each node and of each listed replica, once all assignments have finished.
	totals  map[*nodeState]float64
	amounts map[replicaKey]float64
	// moves collects the changes of each range in all regions, for one assignment.
	moves []*usageMove
}

type replicaKey struct {
	rangeID meta.RangeID
	node    *nodeState
}

// usageMove has the next replicas of a range.
type usageMove struct {
	rangeID           meta.RangeID
	group             *groupState
	voters, nonVoters []*nodeState
}

func (m *usageMove) listReplicas() []*nodeState { return slices.Concat(m.voters, m.nonVoters) }

// balanceUsage evens out the reads, and then the bytes.
func (p *planner) balanceUsage() {
	reads := p.newUsageBalancer(readResource)
	isMoved := reads.moveReplicas()
	reads.adjustExtras(isMoved)
	p.newUsageBalancer(byteResource).moveReplicas()
}

func (p *planner) listUsageRegions() []meta.Region {
	return slices.Concat(p.votingRegions, p.readOnlyRegions)
}

func (p *planner) listActiveNodes(name meta.Region) []*nodeState {
	return slices.DeleteFunc(slices.Clone(p.listRegionNodes(name)), func(node *nodeState) bool { return !node.isActive() })
}

// newUsageBalancer corrects the reports for the listed replicas that have moved, or are about to.
func (p *planner) newUsageBalancer(r resource) *usageBalancer {
	b := &usageBalancer{planner: p, resource: r, totals: map[*nodeState]float64{}, amounts: map[replicaKey]float64{}}
	assignedNodes := make(map[meta.RangeID][]*nodeState)
	for _, assignment := range p.assignments {
		if p.index.histories[assignment.RangeID] != nil && len(assignment.Replicas) > 0 {
			assignedNodes[assignment.RangeID] = p.listAssignedNodes(assignment)
		}
	}
	var listed []replicaKey
	for _, name := range p.listUsageRegions() {
		for _, node := range p.listActiveNodes(name) {
			b.totals[node] = float64(r.getUsage(node).Total)
			for _, usage := range r.getUsage(node).Highest {
				key := replicaKey{usage.RangeID, node}
				b.amounts[key], listed = float64(usage.Amount), append(listed, key)
			}
		}
	}
	for _, key := range listed {
		holders := assignedNodes[key.rangeID]
		if group := p.findGroup(key.rangeID); holders == nil && group != nil {
			holders = group.listReplicas()
		}
		if !slices.Contains(holders, key.node) {
			successors := slices.DeleteFunc(selectRegion(holders, key.node.Record.Region), func(node *nodeState) bool {
				return b.amounts[replicaKey{key.rangeID, node}] > 0
			})
			b.transferUsage(key, successors[:min(1, len(successors))]...)
		}
	}
	return b
}

// transferUsage takes the usage of a replica from its node, and gives it to target if there is one.
func (b *usageBalancer) transferUsage(source replicaKey, target ...*nodeState) {
	amount := b.amounts[source]
	delete(b.amounts, source)
	b.totals[source.node] -= amount
	for _, node := range target {
		b.totals[node] += amount
		b.amounts[replicaKey{source.rangeID, node}] += amount
	}
}

func (b *usageBalancer) getMean(name meta.Region) (mean float64) {
	nodes := b.listActiveNodes(name)
	for _, node := range nodes {
		mean += b.totals[node] / float64(len(nodes))
	}
	return mean
}

func (b *usageBalancer) isOverloaded(node *nodeState, mean float64) bool {
	return b.totals[node] > max(maxUsageRatio*mean, mean+b.minExcess)
}

// sortByUsage returns the active nodes of a region, in ascending order.
func (b *usageBalancer) sortByUsage(name meta.Region) []*nodeState {
	nodes := b.listActiveNodes(name)
	slices.SortStableFunc(nodes, func(x, y *nodeState) int { return cmp.Compare(b.totals[x], b.totals[y]) })
	return nodes
}

// canChange reports whether a listed replica may be moved, or joined by extras, in this round.
func (b *usageBalancer) canChange(key replicaKey, minHotRounds int) bool {
	group, history := b.findGroup(key.rangeID), b.index.histories[key.rangeID]
	if group == nil || b.amounts[key] == 0 || b.index.countHotRounds(key.rangeID) < minHotRounds {
		return false
	}
	changedAt, isChanged := history.changedAt[key.node.Record.Region]
	return (!isChanged || b.index.loadRound-changedAt >= minChangeRounds) && b.assignedLeaseholders[key.rangeID] == nil &&
		group.hasReplicaOn(key.node) && group.copyset.isStable() && !group.isAwayFromHome() && !b.needsRepair(group) && group.canCommit(key.rangeID)
}

func (b *usageBalancer) recordChange(rangeID meta.RangeID, name meta.Region) {
	history := b.index.histories[rangeID]
	history.changedAt[name], history.isPinned = b.index.loadRound, true
}

// moveReplicas adds the assignments that relieve the overloaded nodes, and returns which of those lose a replica.
func (b *usageBalancer) moveReplicas() (isMoved map[*nodeState]bool) {
	isMoved = make(map[*nodeState]bool)
	for _, name := range b.listUsageRegions() {
		mean := b.getMean(name)
		for _, node := range slices.Backward(b.sortByUsage(name)) {
			if !b.isOverloaded(node, mean) {
				continue
			}
			for _, usage := range b.getUsage(node).Highest {
				if key := (replicaKey{usage.RangeID, node}); b.totals[node] > settledUsageRatio*mean && b.canChange(key, b.minHotRounds) && b.moveReplica(key) {
					isMoved[node] = true
				}
			}
		}
	}
	for _, m := range b.moves {
		addLinks(selectMembers(m.listReplicas()), -1)
		leaseholder := m.group.leaseholder
		if !slices.Contains(m.voters, leaseholder) {
			leaseholder = chooseLeaseholder(m.group, m.voters)
		}
		if b.canSendReplica(m.group) {
			b.addAssignment(m.group, newAssignment(m.rangeID, m.voters, m.nonVoters, leaseholder))
		}
	}
	return isMoved
}

// moveReplica moves a replica to the least used node for which that is a clear gain, and reports whether there is one.
// If the new node would have too many peers, the whole range moves to nodes that share other ranges already.
func (b *usageBalancer) moveReplica(source replicaKey) bool {
	index := slices.IndexFunc(b.moves, func(m *usageMove) bool { return m.rangeID == source.rangeID })
	group := b.findGroup(source.rangeID)
	current := &usageMove{rangeID: source.rangeID, group: group, voters: group.copyset.nodes, nonVoters: group.nonVoters}
	if index >= 0 {
		current = b.moves[index]
	}
	for _, target := range b.sortByUsage(source.node.Record.Region) {
		if b.totals[target]+b.amounts[source] > maxLoadRatio*b.totals[source.node] {
			return false
		}
		if slices.Contains(current.listReplicas(), target) {
			continue
		}
		next := &usageMove{source.rangeID, group, replaceElement(current.voters, source.node, target), replaceElement(current.nonVoters, source.node, target)}
		if !b.isAllowed(next) {
			next = b.findExistingPlacement(current, source.node, target)
		}
		if next == nil {
			continue
		}
		if index >= 0 {
			addLinks(selectMembers(current.listReplicas()), -1)
			b.moves = slices.Delete(b.moves, index, index+1)
		}
		addLinks(selectMembers(next.listReplicas()), 1)
		b.moves = append(b.moves, next)
		for outgoing, incoming := range pairChanges(current, next) {
			b.transferUsage(replicaKey{source.rangeID, outgoing}, incoming)
			b.recordChange(source.rangeID, outgoing.Record.Region)
		}
		return true
	}
	return false
}

func replaceElement(nodes []*nodeState, previous, next *nodeState) []*nodeState {
	nodes = slices.Clone(nodes)
	if index := slices.Index(nodes, previous); index >= 0 {
		nodes[index] = next
	}
	return nodes
}

// pairChanges yields each node that loses its replica, with one of the same region that gains one.
func pairChanges(current, next *usageMove) func(yield func(outgoing, incoming *nodeState) bool) {
	return func(yield func(outgoing, incoming *nodeState) bool) {
		added := subtractNodes(next.listReplicas(), current.listReplicas())
		for _, outgoing := range subtractNodes(current.listReplicas(), next.listReplicas()) {
			if candidates := selectRegion(added, outgoing.Record.Region); len(candidates) > 0 {
				if added = subtractNodes(added, candidates[:1]); !yield(outgoing, candidates[0]) {
					return
				}
			}
		}
	}
}

// isAllowed reports whether a range may get the replicas of m now, within the rules of Plan.
func (b *usageBalancer) isAllowed(m *usageMove) bool {
	previous, next := m.group.listReplicas(), m.listReplicas()
	isUnfit := func(node *nodeState) bool {
		return !node.isActive() || node.IsReturning || node.Load.IsDegraded || !node.hasSpace() || node.snapshotsReceived >= node.getAssignmentLimit()
	}
	countOwnZones := func(nodes []*nodeState) int {
		return countFunc(nodes, func(node *nodeState) bool { return hasOwnZone(node, nodes) })
	}
	return b.isValidCopyset(m.voters) && b.isPreferenceMet(m.group, m.voters) && !slices.ContainsFunc(subtractNodes(next, previous), isUnfit) &&
		countOwnZones(next) >= countOwnZones(previous) && isWithinPeerLimits(selectMembers(next)) && canAddContacts(selectMembers(previous), selectMembers(next))
}

// findExistingPlacement returns the move to the replicas of other ranges that include target and not source, and that
// overload no node of another region. It returns nil if there is none.
func (b *usageBalancer) findExistingPlacement(current *usageMove, source, target *nodeState) *usageMove {
	for _, other := range b.groups {
		if !other.hasReplicaOn(target) || other.hasReplicaOn(source) || len(other.nonVoters) != len(current.nonVoters) || other.isAwayFromHome() {
			continue
		}
		next := &usageMove{current.rangeID, current.group, other.copyset.nodes, other.nonVoters}
		isGain := other.copyset.isStable() && current.group.key.extras == nil && other.key.extras == nil
		for outgoing, incoming := range pairChanges(current, next) {
			limit := max(b.totals[outgoing], settledUsageRatio*b.getMean(outgoing.Record.Region))
			if outgoing == source {
				limit = maxLoadRatio * b.totals[source]
			}
			amount := b.amounts[replicaKey{current.rangeID, outgoing}]
			isGain = isGain && (amount == 0 || b.totals[incoming]+amount <= limit)
		}
		if isGain && b.isAllowed(next) {
			return next
		}
	}
	return nil
}
