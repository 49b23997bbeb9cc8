package placement

import (
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Colocation asks for a range to get the voters, the non-voters and the leaseholder of its neighbor, so that they can merge.
type Colocation struct{ RangeID, NeighborID meta.RangeID }

// SetColocations replaces the previous requests. Repairs and splits have priority over them, and all other moves wait.
func (x *RangeIndex) SetColocations(colocations []Colocation) { x.colocations = colocations }

func (p *planner) colocateRanges() {
	for _, c := range p.index.colocations {
		group, neighbor := p.findGroup(c.RangeID), p.findGroup(c.NeighborID)
		isFree := p.canColocate(group, c.RangeID) && p.assignedLeaseholders[c.RangeID] == nil
		isNeighborFree := p.canColocate(neighbor, c.NeighborID) && p.assignedLeaseholders[c.NeighborID] == nil
		// Each range stays while the other moves. Balancing would otherwise answer that move with the opposite one.
		if isFree && (!isNeighborFree || !p.moveToNeighbor(group, c.RangeID, neighbor)) {
			p.pinRange(group, c.RangeID)
		}
		if isNeighborFree {
			p.pinRange(neighbor, c.NeighborID)
		}
	}
}

func (p *planner) canColocate(group *groupState, rangeID meta.RangeID) bool {
	return group != nil && group.canCommit(rangeID) && !group.hasMisplacedLease() && p.index.splitKeys[rangeID] == nil && !p.canRepairNonVoters(group)
}

// moveToNeighbor reports whether a range of group has the placement of neighbor, or has been assigned to it.
func (p *planner) moveToNeighbor(group *groupState, rangeID meta.RangeID, neighbor *groupState) bool {
	assignment := newAssignment(rangeID, neighbor.copyset.nodes, neighbor.nonVoters, neighbor.leaseholder)
	switch {
	case p.needsRepair(neighbor) || group.key.preferredRegion != neighbor.key.preferredRegion:
		return false
	case group.copyset != neighbor.copyset && (group.copyset.outage != nil || neighbor.copyset.outage != nil):
		return false // The voter in the absent region cannot move.
	case (group.isAwayFromHome() || neighbor.isAwayFromHome()) && group.copyset != neighbor.copyset:
		return false
	case group == neighbor:
		p.pinRange(group, rangeID)
	case group.hasReplicasOf(assignment) && p.canTransferLease(group.leaseholder, neighbor.leaseholder):
		p.assignLease(group, rangeID, neighbor.leaseholder)
	case p.canSendReplica(group) && canMoveRange(group.copyset.nodes, neighbor.copyset.nodes) && p.canChangeNonVoters(group, assignment):
		p.addAssignment(group, assignment)
	default:
		return false
	}
	return true
}

// pinRange keeps the later steps of this call from choosing a range of group.
func (p *planner) pinRange(group *groupState, rangeID meta.RangeID) {
	p.assignedLeaseholders[rangeID] = group.leaseholder
	group.freeCount--
}
