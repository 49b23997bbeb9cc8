package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// LoadInterval is the time between calls of BalanceLoad. Load reports must reflect a transfer by then.
const LoadInterval = 10 * time.Second

const (
	// minRequestsPerSecond is the load below which a node's leases are not worth moving.
	minRequestsPerSecond = 200
	// maxLoadRatio bounds the load of a hot lease's new holder, relative to the previous load of its
	// old holder. To move the lease back, noise would have to overcome this margin twice.
	maxLoadRatio = 0.85
	// minGainRatio is the smallest fraction of a node's load that is worth a transfer.
	minGainRatio = 0.001
	// maxColdRatio bounds the load of the cold lease of an exchange, relative to the hot one,
	// so that noise alone does not exchange two similar leases.
	maxColdRatio = 0.5
)

// nodeLoads holds each node's requests per second, as of the end of all assignments.
type nodeLoads map[*nodeState]float64

// BalanceLoad is Plan's counterpart for request rates and sizes, to be called once every LoadInterval.
// It has the same contract, except that it records in index what later calls of both must know.
//
// It moves hot and large replicas within their regions. It also moves hot leases from the busiest nodes, in exchange
// for cold ones, so that it never makes the lease counts less even, and Plan has nothing to undo.
func BalanceLoad(policy ReplicationPolicy, index *RangeIndex, nodes []Node, inFlight []meta.Assignment) []meta.Assignment {
	p := newPlanner(policy, index, nodes, inFlight)
	p.colocateRanges()
	index.recordReports(nodes)
	defer index.regroupExtras()
	p.balanceUsage()
	available := slices.DeleteFunc(slices.Clone(p.members), func(node *nodeState) bool { return !node.isAvailable() })
	loads := p.estimateLoads(available)
	totalLoad := 0.0
	for _, node := range available {
		totalLoad += loads[node]
	}
	threshold := max(minRequestsPerSecond, totalLoad/float64(len(available)))
	slices.SortFunc(available, func(a, b *nodeState) int { return cmp.Compare(loads[b], loads[a]) })
	for _, node := range available {
		for _, hotRange := range node.Load.HotRanges {
			if loads[node] > threshold {
				p.moveHotLease(node, hotRange.RangeID, loads)
			}
		}
	}
	p.assignSplits()
	return p.assignments
}

// estimateLoads corrects the reports of nodes for the hot leases that have moved, or are about to.
func (p *planner) estimateLoads(nodes []*nodeState) nodeLoads {
	loads := make(nodeLoads, len(nodes))
	for _, node := range nodes {
		loads[node] += float64(node.Load.RequestsPerSecond)
		for _, hotRange := range node.Load.HotRanges {
			if group := p.findGroup(hotRange.RangeID); group != nil {
				loads[node] -= float64(hotRange.RequestsPerSecond)
				loads[cmp.Or(p.assignedLeaseholders[hotRange.RangeID], group.leaseholder)] += float64(hotRange.RequestsPerSecond)
			}
		}
	}
	return loads
}

// moveHotLease moves a lease of holder to the least loaded voter for which that reduces the imbalance.
func (p *planner) moveHotLease(holder *nodeState, rangeID meta.RangeID, loads nodeLoads) {
	group := p.findGroup(rangeID)
	if group == nil || group.leaseholder != holder || p.assignedLeaseholders[rangeID] != nil || !p.canGiveLease(group) {
		return
	}
	targets := slices.Clone(group.copyset.nodes)
	slices.SortFunc(targets, func(a, b *nodeState) int { return cmp.Compare(loads[a], loads[b]) })
	for _, target := range targets {
		if target == holder || !p.canHoldLease(group, target) || !p.canTransferLease(holder, target) {
			continue
		}
		movedLoad := p.hotRanges[rangeID]
		var coldRangeID meta.RangeID
		if holder.leaseCount <= target.leaseCount {
			coldRangeID = p.findColdLease(target, holder, rangeID)
			coldLoad := cmp.Or(p.hotRanges[coldRangeID], getMeanColdLoad(target.Load))
			if coldRangeID == 0 || coldLoad > maxColdRatio*movedLoad {
				continue
			}
			movedLoad -= coldLoad
		}
		if movedLoad < minGainRatio*loads[holder] || loads[target]+movedLoad > maxLoadRatio*loads[holder] {
			continue
		}
		p.assignLease(group, rangeID, target)
		if coldRangeID != 0 {
			p.assignLease(p.findGroup(coldRangeID), coldRangeID, holder)
		}
		loads[holder] -= movedLoad
		loads[target] += movedLoad
		return
	}
}

// getMeanColdLoad returns the mean requests per second of the leases that a report does not list.
func getMeanColdLoad(report meta.NodeLoad) float64 {
	load := float64(report.RequestsPerSecond)
	for _, hotRange := range report.HotRanges {
		load -= float64(hotRange.RequestsPerSecond)
	}
	return max(0, load) / float64(max(1, report.LeaseCount-len(report.HotRanges)))
}

// findColdLease returns the least hot range whose lease giver can transfer to receiver, or zero.
// A lease that no report lists may still be busy, so seed varies the choice among those.
func (p *planner) findColdLease(source, receiver *nodeState, seed meta.RangeID) meta.RangeID {
	var coldest meta.RangeID
	for i := range source.copysets {
		set := source.copysets[(int(seed)+i)%len(source.copysets)]
		if group := p.findLeaseGroup(set, source, receiver); group != nil {
			if rangeID := p.chooseRange(group); coldest == 0 || p.hotRanges[rangeID] < p.hotRanges[coldest] {
				coldest = rangeID
			}
		}
	}
	return coldest
}
