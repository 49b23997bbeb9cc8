package placement

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// An extra is a temporary non-voter of a range whose reads no split and no move can spread, such as those of one key.
// This file decides how many a range has, and placeNonVoters places them like standbys.
const (
	// maxExtrasPerRegion bounds the further copies of each write that the leaseholder sends.
	maxExtrasPerRegion = 4
	// A replica gets an extra beside it from minExtraReadsPerSecond, after minExtraRounds. By then, splits have ended.
	minExtraReadsPerSecond = 5000
	minExtraRounds         = 3
	// maxExtraLoadRatio is maxLoadRatio for an extra. It can be higher, because no noise removes an extra.
	maxExtraLoadRatio = 0.95
	// An extra is removed once the other replicas would have had less than keptExtraReadsPerSecond for historyRounds.
	keptExtraReadsPerSecond = minExtraReadsPerSecond / 2
)

// adjustExtras follows moveReplicas for reads, which has relieved the nodes in isMoved.
func (b *usageBalancer) adjustExtras(isMoved map[*nodeState]bool) {
	for _, rangeID := range slices.Sorted(maps.Keys(b.index.histories)) {
		for _, name := range slices.Clone(b.index.histories[rangeID].extraRegions) {
			b.removeIdleExtra(rangeID, name)
		}
	}
	if !b.policy.CanAddExtras {
		return
	}
	for _, name := range b.listUsageRegions() {
		mean := b.getMean(name)
		for _, node := range slices.Backward(b.sortByUsage(name)) {
			for _, usage := range node.Load.Reads.Highest {
				if key := (replicaKey{usage.RangeID, node}); !isMoved[node] && b.canChange(key, minExtraRounds) {
					b.addExtras(key, mean)
				}
			}
		}
	}
}

// sumReads returns the reads of a range on nodes.
func (b *usageBalancer) sumReads(rangeID meta.RangeID, nodes []*nodeState) (sum float64) {
	for _, node := range nodes {
		sum += b.amounts[replicaKey{rangeID, node}]
	}
	return sum
}

// addExtras adds as many as relieve the node of a replica. Clients divide their reads evenly among the replicas of their region.
func (b *usageBalancer) addExtras(key replicaKey, mean float64) {
	name, history, replicas := key.node.Record.Region, b.index.histories[key.rangeID], b.findGroup(key.rangeID).listReplicas()
	if history.countExtras(name) > 0 && len(selectRegion(replicas, name)) < b.policy.GetReplicasPerRegion()+history.countExtras(name) {
		return // An earlier one has found no node yet.
	}
	holders, addedCount := selectRegion(replicas, name), 0
	sum := b.sumReads(key.rangeID, holders)
	for _, target := range subtractNodes(b.sortByUsage(name), replicas) {
		if addedCount++; !b.isOverloaded(key.node, mean) || b.amounts[key] < minExtraReadsPerSecond || history.countExtras(name)+addedCount > maxExtrasPerRegion {
			return
		}
		holders = append(holders, target)
		share := sum / float64(len(holders))
		if b.totals[target]+share > maxExtraLoadRatio*b.totals[key.node] {
			continue // A further extra may make the share small enough.
		}
		for _, node := range holders {
			holder := replicaKey{key.rangeID, node}
			b.totals[node], b.amounts[holder] = b.totals[node]+share-b.amounts[holder], share
		}
		history.extraRegions, history.neededAt[name] = append(history.extraRegions, slices.Repeat([]meta.Region{name}, addedCount)...), b.index.loadRound
		b.recordChange(key.rangeID, name)
		addedCount = 0
	}
}

func (b *usageBalancer) removeIdleExtra(rangeID meta.RangeID, name meta.Region) {
	history := b.index.histories[rangeID]
	otherCount := b.policy.GetReplicasPerRegion() + history.countExtras(name) - 1
	if b.sumReads(rangeID, b.listRegionNodes(name)) >= keptExtraReadsPerSecond*float64(otherCount) {
		history.neededAt[name] = b.index.loadRound
	} else if index := slices.Index(history.extraRegions, name); b.index.loadRound-history.neededAt[name] >= historyRounds {
		history.extraRegions = slices.Delete(history.extraRegions, index, index+1)
	}
}
