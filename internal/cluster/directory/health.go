package directory

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// HealthCounts classifies ranges by what their voters hold.
type HealthCounts struct {
	// UnderReplicatedCount is the number of ranges that are not known to have the expected number of
	// live voters that have caught up and reach each other. It includes the unavailable ones.
	UnderReplicatedCount int
	// UnavailableCount is the number of ranges that cannot commit a write.
	UnavailableCount int
	// UnavailableByFault divides UnavailableCount. At meta.FaultNone it has the ranges without a live and connected majority.
	UnavailableByFault [meta.RangeFaultCount]int
}

// NodeHealth is what is known of a live node.
type NodeHealth struct {
	meta.HealthReport
	// IsUnconfirmed means that the node may have lost its replicas.
	IsUnconfirmed bool
	// IsDiskLow means that the node does not count toward the majority of a put.
	IsDiskLow bool
	// NeedsSecondCopies means that the node takes no write in a range with fewer than meta.MinRedundantVoterCount voters.
	NeedsSecondCopies bool
	// AwaitsSystemVoters means that the node takes no write in any range, because the system group has too few voters.
	AwaitsSystemVoters bool
}

// faultCounts has the number of ranges for each meta.RangeFault.
type faultCounts [meta.RangeFaultCount]int

// CountUnhealthy costs O(distinct voter sets + reported faults).
func (c *Counts) CountUnhealthy(expectedVoterCount int, liveNodes map[meta.NodeID]NodeHealth) HealthCounts {
	var health HealthCounts
	reported := map[meta.VoterSet]map[meta.NodeID]faultCounts{}
	for nodeID, node := range liveNodes {
		for _, faulty := range node.Faults {
			if c.byVoters[faulty.Voters] == 0 && !faulty.Fault.IsReportedByFollowers() {
				health.UnderReplicatedCount += faulty.RangeCount // The directory is ahead of the report, or behind it.
			}
			if reported[faulty.Voters] == nil {
				reported[faulty.Voters] = map[meta.NodeID]faultCounts{}
			}
			counts := reported[faulty.Voters][nodeID]
			counts[faulty.Fault] += faulty.RangeCount
			reported[faulty.Voters][nodeID] = counts
		}
	}
	totalCount := 0
	for voters, rangeCount := range c.byVoters {
		totalCount += rangeCount
		links := inspectLinks(voters.ListNodes(), liveNodes)
		faults := faultCounts{meta.FaultNone: rangeCount}
		if links.hasMajority {
			faults = combineFaults(links.bestConnected, reported[voters])
			node := liveNodes[links.bestConnected[0]]
			if node.AwaitsSystemVoters || node.NeedsSecondCopies && len(voters.ListNodes()) < meta.MinRedundantVoterCount {
				faults[meta.FaultTooFewVoters] = rangeCount // An idle range reports no fault.
			}
		}
		faultyCount := health.addUnavailable(faults, rangeCount)
		if links.confirmedCount < max(expectedVoterCount, countRedundantVoters(len(voters.ListNodes()))) {
			faultyCount = rangeCount
		}
		health.UnderReplicatedCount += faultyCount
	}
	health.UnderReplicatedCount = min(health.UnderReplicatedCount, totalCount)
	return health
}

// countRedundantVoters returns how many of voterCount voters are a majority without any one of them, or else voterCount.
func countRedundantVoters(voterCount int) int { return min(voterCount, voterCount/2+2) }

// addUnavailable counts at most rangeCount of faults, and returns how many ranges have any.
func (h *HealthCounts) addUnavailable(faults faultCounts, rangeCount int) (faultyCount int) {
	for index, count := range slices.Backward(faults[:]) {
		count = min(count, rangeCount-faultyCount)
		faultyCount += count
		if fault := meta.RangeFault(index); fault == meta.FaultNone || fault.IsUnavailable() {
			h.UnavailableCount += count
			h.UnavailableByFault[fault] += count
		}
	}
	return faultyCount
}

// voterLinks describes how the live voters of a range reach each other.
type voterLinks struct {
	// bestConnected lists those that reach the most others. Any other may be cut off from a working majority.
	bestConnected []meta.NodeID
	// hasMajority means that they reach a majority of all voters.
	hasMajority bool
	// confirmedCount is the number that reach all live voters, and are not NodeHealth.IsUnconfirmed.
	confirmedCount int
}

func inspectLinks(voters []meta.NodeID, liveNodes map[meta.NodeID]NodeHealth) (links voterLinks) {
	liveVoters := slices.DeleteFunc(slices.Clone(voters), func(nodeID meta.NodeID) bool {
		_, isLive := liveNodes[nodeID]
		return !isLive
	})
	maxReachedCount := 0
	for _, nodeID := range liveVoters {
		reachedCount := 0
		for _, otherID := range liveVoters {
			if !slices.Contains(liveNodes[nodeID].SilentPeers, otherID) && !slices.Contains(liveNodes[otherID].SilentPeers, nodeID) {
				reachedCount++
			}
		}
		if reachedCount == len(liveVoters) && !liveNodes[nodeID].IsUnconfirmed {
			links.confirmedCount++
		}
		if reachedCount > maxReachedCount {
			maxReachedCount, links.bestConnected = reachedCount, nil
		}
		if reachedCount == maxReachedCount {
			links.bestConnected = append(links.bestConnected, nodeID)
		}
	}
	links.hasMajority = 2*maxReachedCount > len(voters)
	return links
}

// combineFaults combines the reports on one voter set. Leaders report different ranges, and followers may report the same ones.
func combineFaults(reporters []meta.NodeID, reported map[meta.NodeID]faultCounts) (combined faultCounts) {
	unservedCount := 0
	for _, nodeID := range reporters {
		counts := reported[nodeID]
		for fault, count := range counts {
			if meta.RangeFault(fault).IsReportedByFollowers() {
				combined[fault] = max(combined[fault], count)
			} else {
				combined[fault] += count
			}
		}
		unservedCount = max(unservedCount, counts[meta.FaultNoLeaseholder]+counts[meta.FaultAwaitedVerifier])
	}
	combined[meta.FaultNoLeaseholder] = unservedCount - combined[meta.FaultAwaitedVerifier]
	return combined
}

// IsNeededForMajority reports whether a range in which the node votes has a reported fault, or no connected majority without it.
// If the node has disk space, so must that majority.
func (c *Counts) IsNeededForMajority(nodeID meta.NodeID, liveNodes map[meta.NodeID]NodeHealth) bool {
	others := maps.Clone(liveNodes)
	delete(others, nodeID)
	for _, other := range others {
		if slices.ContainsFunc(other.Faults, func(faulty meta.FaultyRanges) bool { return slices.Contains(faulty.Voters.ListNodes(), nodeID) }) {
			return true
		}
	}
	maps.DeleteFunc(others, func(_ meta.NodeID, other NodeHealth) bool {
		return other.IsUnconfirmed || other.IsDiskLow && !liveNodes[nodeID].IsDiskLow
	})
	for voters := range c.byVoters {
		if slices.Contains(voters.ListNodes(), nodeID) && !inspectLinks(voters.ListNodes(), others).hasMajority {
			return true
		}
	}
	return false
}

// HasMajorityWithout reports whether every range has a majority of its voters outside nodeIDs, whatever their health.
func (c *Counts) HasMajorityWithout(nodeIDs []meta.NodeID) bool {
	for voters := range c.byVoters {
		voterIDs, excludedCount := voters.ListNodes(), 0
		for _, voterID := range voterIDs {
			if slices.Contains(nodeIDs, voterID) {
				excludedCount++
			}
		}
		if 2*excludedCount >= len(voterIDs) {
			return false
		}
	}
	return true
}
