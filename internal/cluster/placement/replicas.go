package placement

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// maxSpareNodes bounds the nodes that are considered for new copysets.
	maxSpareNodes = 4 * VoterCount
	// scoreSlack accepts a move that is nearly the best, instead of scoring all the others again.
	scoreSlack = 0.9
)

// move is a candidate change of a range's copyset. Its target is nil if there is no candidate.
type move struct {
	source *copysetState
	// target and standbys are the nodes that vote afterwards, and those that hold the standbys.
	target, standbys []*nodeState
	// score is the gain in balance, less the costs, per snapshot.
	score float64
}

// moveHeap is a heap.Interface with the highest score first.
type moveHeap []move

func (h moveHeap) Len() int           { return len(h) }
func (h moveHeap) Less(i, j int) bool { return h[i].score > h[j].score }
func (h moveHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *moveHeap) Push(item any)     { *h = append(*h, item.(move)) }
func (h *moveHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// balanceReplicas adds assignments for the moves with the highest scores, while some node is outside the tolerance.
// Assignments lower the scores of other moves, so a move is scored again when it reaches the top of the heap.
func (p *planner) balanceReplicas() {
	// A range with two low disks refuses puts, and needs the space more.
	if p.movingLowDiskCount > 1 || !p.hasReplicaImbalance() {
		return
	}
	lightest, spareNodes := p.findLightestCopyset(), p.listSpareNodes()
	var moves moveHeap
	for _, source := range p.copysets {
		if best := p.findMove(source, lightest, spareNodes); best.score > 0 {
			heap.Push(&moves, best)
		}
	}
	for len(moves) > 0 && p.replicaAssignmentCount < maxReplicaAssignments {
		previous := heap.Pop(&moves).(move)
		best := p.findMove(previous.source, lightest, spareNodes)
		if best.score <= 0 {
			continue
		}
		if best.score >= scoreSlack*previous.score {
			if !p.assignMove(best, scoreSlack*best.score) {
				continue
			}
			if !p.hasReplicaImbalance() {
				return
			}
			lightest, spareNodes = p.findLightestCopyset(), p.listSpareNodes()
		}
		heap.Push(&moves, best)
	}
}

func (p *planner) hasReplicaImbalance() bool {
	return slices.ContainsFunc(p.members, func(node *nodeState) bool {
		return node.canGrow() && isOutsideTolerance(node.replicaCount, node.evenReplicaCount) || node.isInSpareRegion && node.replicaCount > 0
	})
}

// isStable reports whether the copyset has ranges, and may take part in optional moves.
func (c *copysetState) isStable() bool {
	return c.isValid && c.rangeCount > 0 && c.isAvailable
}

// canReceiveAnyRange reports whether the copyset can be the target of a range with which it shares no node.
func (c *copysetState) canReceiveAnyRange() bool {
	return !slices.ContainsFunc(c.nodes, func(node *nodeState) bool { return !node.canReceiveReplica() || !node.hasSpareContacts() })
}

// findMove returns the best move of a range of source, to an existing copyset or to a new one.
func (p *planner) findMove(source, lightest *copysetState, spareNodes []*nodeState) move {
	if !source.isStable() || !slices.ContainsFunc(source.groups, p.canSendReplica) {
		return move{}
	}
	best := p.findExistingMove(source, lightest)
	// Replacing several nodes at once avoids intermediate copysets when many nodes have joined.
	target := source.nodes
	for range source.nodes {
		if target = p.replaceNode(source.nodes, target, spareNodes); target == nil {
			break
		}
		if set := p.copysetsByKey[meta.NewVoterSet(listNodeIDs(target))]; set == nil || !set.isRetiring {
			standbys := exchangeStandbys(source, target)
			best = p.chooseBetterMove(best, target, standbys, getPeerCost(slices.Concat(target, standbys)))
		}
	}
	return best
}

// findExistingMove returns the best move of a range of source that adds no peer: to a copyset that
// shares a node with it, or to lightest, which may be nil.
func (p *planner) findExistingMove(source, lightest *copysetState) move {
	best := move{source: source, score: math.Inf(-1)}
	for _, node := range source.nodes {
		for _, set := range node.copysets {
			if set != source && set.isStable() && !set.isRetiring {
				best = p.chooseBetterMove(best, set.nodes, set.standbys, 0)
			}
		}
	}
	if lightest != nil && lightest != source {
		best = p.chooseBetterMove(best, lightest.nodes, lightest.standbys, 0)
	}
	return best
}

// chooseBetterMove returns the move to target if it is possible now and beats best, or else best.
func (p *planner) chooseBetterMove(best move, target, standbys []*nodeState, peerCost float64) move {
	if !canKeepStandbys(best.source, target, standbys) {
		return best // placeNonVoters would change the standbys, which could undo the gain.
	}
	candidate := move{source: best.source, target: target, standbys: standbys}
	if candidate.score = candidate.computeScore(peerCost); candidate.score > best.score && p.findMovableGroup(candidate) != nil {
		return candidate
	}
	return best
}

func (m move) computeScore(peerCost float64) float64 {
	gain, copyCount := getBalanceGain(m.source.nodes, m.target)
	standbyGain, standbyCopyCount := getStandbyGain(m.source.standbys, m.standbys)
	return (gain+standbyGain-peerCost)/float64(copyCount+standbyCopyCount) - copyCost
}

// isGainFor is false if group has other standbys than the source of m, and moving them gains less than the score assumes.
func (m move) isGainFor(group *groupState) bool {
	if m.source.standbys == nil || m.source.isRetiring {
		return true
	}
	assumedGain, _ := getStandbyGain(m.source.standbys, m.standbys)
	gain, _ := getStandbyGain(selectMembers(group.nonVoters), m.standbys)
	return gain >= assumedGain-positionTolerance
}

// replaceNode returns the valid copyset that gains most by replacing one more node of source,
// in current, with a spare node. It returns nil if no replacement gains anything.
func (p *planner) replaceNode(source, current, spareNodes []*nodeState) []*nodeState {
	var best []*nodeState
	bestGain := 0.0
	candidate := slices.Clone(current)
	for i, node := range current {
		if node != source[i] {
			continue
		}
		for _, spare := range spareNodes {
			gain := node.getRemovalGain() - spare.getAdditionCost()
			if gain <= bestGain || slices.Contains(source, spare) || slices.Contains(current, spare) {
				continue
			}
			if candidate[i] = spare; p.isSpread(candidate) {
				best, bestGain = append(best[:0], candidate...), gain
			}
		}
		candidate[i] = node
	}
	return best
}

// findLightestCopyset returns the existing copyset that takes a range most cheaply, or nil.
func (p *planner) findLightestCopyset() *copysetState {
	var lightest *copysetState
	bestGain := math.Inf(-1)
	for _, set := range p.copysets {
		if !set.isStable() || set.isRetiring {
			continue
		}
		if gain, _ := getBalanceGain(nil, set.nodes); gain > bestGain && set.canReceiveAnyRange() {
			lightest, bestGain = set, gain
		}
	}
	return lightest
}

// listSpareNodes returns the emptiest nodes that can join a new copyset, a few of each zone, or of each region without zones.
func (p *planner) listSpareNodes() []*nodeState {
	var spareNodes []*nodeState
	for _, node := range p.members {
		if node.canReceiveReplica() && node.hasSpareContacts() && len(node.peers)+node.replicasPerRegion*VoterCount-1 <= node.peerLimit &&
			float64(node.replicaCount) < node.evenReplicaCount {
			spareNodes = append(spareNodes, node)
		}
	}
	slices.SortFunc(spareNodes, func(a, b *nodeState) int { return cmp.Compare(a.getAdditionCost(), b.getAdditionCost()) })
	countByZone := make(map[[2]string]int)
	spareNodes = slices.DeleteFunc(spareNodes, func(node *nodeState) bool {
		zone := [2]string{string(node.Record.Region), node.Record.Zone}
		countByZone[zone]++
		return countByZone[zone] > VoterCount
	})
	return spareNodes[:min(len(spareNodes), maxSpareNodes)]
}

// findMovableGroup returns the group of m.source that has a range that can make the move now,
// and whose leaseholder has the most leases. It returns nil if there is none.
func (p *planner) findMovableGroup(m move) *groupState {
	if !canMoveRange(m.source.nodes, m.target) ||
		m.standbys != nil && !canAddContacts(slices.Concat(m.source.nodes, m.source.standbys), slices.Concat(m.target, m.standbys)) {
		return nil
	}
	var best *groupState
	for _, group := range m.source.groups {
		isFree := group.hasUnpinnedRange() || m.source.isRetiring
		if p.canSendReplica(group) && p.isPreferenceMet(group, m.target) && !group.isAwayFromHome() && isFree && p.canAddStandbys(group, m.standbys) && m.isGainFor(group) &&
			(best == nil || group.leaseholder.leaseCount > best.leaseholder.leaseCount) {
			best = group
		}
	}
	return best
}

// assignMove applies a move to a batch of ranges, while its score is at least minScore.
// It reports whether it added any.
func (p *planner) assignMove(best move, minScore float64) bool {
	for i := range batchSize {
		group := p.findMovableGroup(best)
		if group == nil || best.computeScore(0) < minScore || !p.assignReplicas(group, best.target, group.replaceStandbys(best.standbys)) {
			return i > 0
		}
	}
	return true
}
