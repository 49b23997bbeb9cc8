package placement

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A standby is a non-voter in a region that votes. placeNonVoters places it, and this file decides when it votes.
// Every such change is an ordinary replica change by a running majority, so a wrong suspicion costs only time.
// See journal/standbys.md.

// promoteStandbys gives the votes of the nodes that are down to standbys.
func (p *planner) promoteStandbys() {
	for _, group := range p.groups {
		// The lease stays, so the range waits for no transfer.
		if target := p.planPromotion(group); target != nil && group.leaseholder.isAvailable() {
			nonVoters := p.listRemainingNonVoters(group, target)
			for p.canChangeRoles(group) {
				p.addAssignment(group, newAssignment(p.chooseRange(group), target, nonVoters, group.leaseholder))
			}
		}
	}
}

// planPromotion returns the next voters of the ranges of group if one is down and standbys can make up for it, or else nil.
// That voter is swapped for a standby of its region. Without one, the range gets the 2+2+1 voters of outageShape.
func (p *planner) planPromotion(group *groupState) []*nodeState {
	voters := group.copyset.nodes
	if !p.policy.HasStandbys || len(voters) != VoterCount && len(voters) != expandedVoterCount || !slices.ContainsFunc(voters, (*nodeState).isDown) {
		return nil
	}
	for i, voter := range voters {
		if standby := findStandby(group, voter.Record.Region); voter.isDown() && standby != nil {
			if len(voters) == expandedVoterCount && standby.IsReturning {
				continue // The voter of a returning region may start a moment later, and a swap then changes the home voters.
			}
			target := slices.Clone(voters)
			if target[i] = standby; !voter.isMember() || countZones(target) >= countZones(voters) {
				return target
			}
		}
	}
	if len(voters) != VoterCount || !p.mustKeepRegions(group.copyset) {
		return nil
	}
	target := slices.Clone(voters)
	for _, voter := range voters {
		// An ordinary repair replaces a voter that is no member, if its region can.
		if voter.isDown() && !voter.isMember() && group.copyset.outage == nil {
			return nil
		}
		if standby := findStandby(group, voter.Record.Region); voter.isMember() && !voter.isDown() && standby != nil {
			target = append(target, standby)
		}
	}
	if len(target) != expandedVoterCount || group.copyset.outage != nil && group.copyset.outage.votersPerRegion == 1 {
		return nil
	}
	return target
}

// findStandby returns a non-voter of group in a region that can be promoted, or nil.
func findStandby(group *groupState, name meta.Region) *nodeState {
	for _, node := range group.nonVoters {
		if node.Record.Region == name && node.canBePromoted() {
			return node
		}
	}
	return nil
}

// canBePromoted reports whether a non-voter on the node may become a voter. Its leaseholder waits until it has caught up.
func (n *nodeState) canBePromoted() bool { return n.isAvailable() && !n.Load.IsDiskLow }

// restoreHomeVoters undoes the swaps of promoteStandbys, once the nodes have been live for the stable period.
func (p *planner) restoreHomeVoters() {
	isUnready := func(node *nodeState) bool { return !node.isStable() || !node.canBePromoted() }
	for _, group := range p.groups {
		home := group.home.nodes
		if !group.isAwayFromHome() || !group.copyset.isValid || countLiveNodes(home) < VoterCount || !p.isPreferenceMet(group, home) ||
			slices.ContainsFunc(subtractNodes(home, group.copyset.nodes), isUnready) {
			continue
		}
		for nonVoters := p.listRemainingNonVoters(group, home); p.canChangeRoles(group); {
			if !p.assignReplicas(group, home, nonVoters) {
				break
			}
		}
	}
}

func (g *groupState) isAwayFromHome() bool { return g.home != g.copyset }

// findNextHome returns the home copyset that a range of group has with voters, and with all its replicas on nodes.
// It follows the order in which a leaseholder lists replicas.
func (p *planner) findNextHome(group *groupState, voters *copysetState, nodes []*nodeState) *copysetState {
	isDisplaced := func(node *nodeState) bool {
		return slices.Contains(nodes, node) && (!node.Record.IsLive || !slices.Contains(group.copyset.nodes, node))
	}
	demoted := subtractNodes(group.home.nodes, voters.nodes)
	isAway := len(demoted) > 0 || len(voters.nodes) > VoterCount
	if p.policy.HasStandbys && group.home.isValid && isAway && countFunc(demoted, isDisplaced) == len(demoted) {
		return group.home
	}
	return voters
}

// isRoleChange reports whether assignment changes the voters of a range of group without adding a replica.
func (p *planner) isRoleChange(group *groupState, assignment meta.Assignment) bool {
	if !p.policy.HasStandbys || meta.NewVoterSet(assignment.Replicas) == group.key.voters {
		return false
	}
	return len(subtractNodes(p.listAssignedNodes(assignment), group.listReplicas())) == 0
}

// canChangeRoles reports whether a range of group may get an assignment for which isRoleChange is true.
func (p *planner) canChangeRoles(group *groupState) bool {
	return group.freeCount > 0 && group.copyset.hasQuorum &&
		group.leaseholder.roleChangeCount < maxRoleChangesPerNode && p.roleChangeCount < maxRoleChanges
}
