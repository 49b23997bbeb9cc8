package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// The ranges of a copyset have their standbys on the same few nodes, because each further one is a peer of all the others.

// findStandbys sets copysetState.standbys from the ranges and their assignments.
// A copyset retires if all its ranges do.
func (p *planner) findStandbys() {
	if !p.policy.HasStandbys {
		return
	}
	largestCounts := make(map[*copysetState]int)
	observeStandbys := func(set *copysetState, replicas []*nodeState, rangeCount int) {
		standbys := selectMembers(subtractNodes(replicas, set.nodes))
		isBetter := cmp.Or(cmp.Compare(len(standbys), len(set.standbys)), cmp.Compare(rangeCount, largestCounts[set])) > 0
		if isBetter && len(standbys) > 0 && len(standbys) == countRegions(standbys) {
			set.standbys, largestCounts[set] = standbys, rangeCount
		}
	}
	for _, set := range p.copysets {
		set.standbys = nil
	}
	for _, group := range p.groups {
		if !group.isRetiring {
			observeStandbys(group.home, group.listReplicas(), len(group.ranges))
		}
	}
	for _, group := range p.groups {
		if set := group.home; group.isRetiring && (set.standbys == nil || set.isRetiring) {
			set.isRetiring = true
			observeStandbys(set, group.listReplicas(), len(group.ranges))
		}
	}
	for _, assignment := range p.assignments {
		if len(assignment.Replicas) == VoterCount {
			observeStandbys(p.getCopyset(meta.NewVoterSet(assignment.Replicas)), p.listAssignedNodes(assignment), 0)
		}
	}
}

// exchangeStandbys returns the standbys of a range that moves from source to target. One that becomes a voter is replaced by the outgoing one.
func exchangeStandbys(source *copysetState, target []*nodeState) (standbys []*nodeState) {
	outgoing := subtractNodes(source.nodes, target)
	for _, node := range source.standbys {
		if slices.Contains(target, node) {
			standbys = append(standbys, selectRegion(outgoing, node.Record.Region)...)
		} else if hasRegion(target, node.Record.Region) {
			standbys = append(standbys, node)
		}
	}
	return standbys
}

// canKeepStandbys reports whether a range that moves from source to voters needs each of standbys, and has them in as many zones as before.
func canKeepStandbys(source *copysetState, voters, standbys []*nodeState) bool {
	countOwnZones := func(voters, standbys []*nodeState) int {
		return countFunc(standbys, func(node *nodeState) bool { return hasOwnZone(node, voters) })
	}
	return len(standbys) == len(source.standbys) && countOwnZones(voters, standbys) >= countOwnZones(source.nodes, source.standbys) &&
		!slices.ContainsFunc(standbys, func(node *nodeState) bool { return len(selectRegion(voters, node.Record.Region)) != 1 })
}

// replaceStandbys returns standbys, and the non-voters of the group in read-only regions.
func (g *groupState) replaceStandbys(standbys []*nodeState) []*nodeState {
	return append(slices.DeleteFunc(slices.Clone(g.nonVoters), func(node *nodeState) bool { return !node.Record.IsReadOnly }), standbys...)
}

// canAddStandbys reports whether a range of group can get those of standbys that it lacks now.
func (p *planner) canAddStandbys(group *groupState, standbys []*nodeState) bool {
	return !slices.ContainsFunc(standbys, func(node *nodeState) bool {
		return !group.hasReplicaOn(node) && (!p.canTakeNonVoter(group, node) || node.snapshotsReceived >= node.getAssignmentLimit())
	})
}

// countStandbys sets standbyCounts to the number of standbys that each region needs.
func (p *planner) countStandbys() {
	p.standbyCounts = make(map[meta.Region]int)
	for _, group := range p.groups {
		for _, name := range p.votingRegions {
			p.standbyCounts[name] += len(group.ranges) * p.countRequiredNonVoters(group, group.home.nodes, name)
		}
	}
}

// isPreferredStandby reports whether node should hold standbys of the ranges of set.
func (p *planner) isPreferredStandby(set *copysetState, node *nodeState) bool {
	if set.standbys == nil && p.policy.HasStandbys && !p.hasPairedCopysets {
		p.pairCopysets()
	}
	return slices.Contains(set.standbys, node)
}

// pairCopysets chooses standbys for the copysets that have none yet. Two that hold each other's standbys give their nodes five peers
// each. Independent choices would give them ten: five for their own ranges, and five for those of which they have standbys.
func (p *planner) pairCopysets() {
	p.hasPairedCopysets = true
	for _, set := range p.copysets {
		if other := p.copysetsByKey[meta.NewVoterSet(listNodeIDs(set.standbys))]; other != nil && other.standbys == nil {
			other.standbys = set.nodes
		}
	}
	unpaired := slices.DeleteFunc(slices.Clone(p.copysets), func(set *copysetState) bool { return set.standbys != nil || !set.isValid || set.rangeCount == 0 })
	slices.SortStableFunc(unpaired, func(a, b *copysetState) int { return cmp.Compare(b.rangeCount, a.rangeCount) })
	for i, set := range unpaired {
		if set.standbys != nil {
			continue
		}
		if other := choosePartner(set, unpaired[i+1:]); other != nil {
			set.standbys, other.standbys = other.nodes, set.nodes
		}
	}
}

// choosePartner returns the one of candidates, in descending order of size, that has about as many ranges as set and adds the fewest peers.
// It returns nil if each is paired, or shares a zone with set.
func choosePartner(set *copysetState, candidates []*copysetState) (best *copysetState) {
	minPeerCount := math.MaxInt
	for _, other := range candidates {
		if best != nil && float64(other.rangeCount) < (1-2*tolerance)*float64(best.rangeCount) {
			break
		}
		if other.standbys != nil || countZones(slices.Concat(set.nodes, other.nodes)) < countZones(set.nodes)+countZones(other.nodes) {
			continue
		}
		peerCount := 0
		for _, node := range other.nodes {
			peerCount += countFunc(set.nodes, func(peer *nodeState) bool { return node.findPeer(peer) < 0 })
		}
		if peerCount < minPeerCount {
			best, minPeerCount = other, peerCount
		}
	}
	return best
}
