package placement

import (
	"maps"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// historyRounds is the number of calls of BalanceLoad after which a range that no report lists is forgotten.
const historyRounds = 6

// loadHistory is what BalanceLoad remembers of a hot or large range. It is in the leader's memory only:
// a new leader removes the extra non-voters, and adds them again.
type loadHistory struct {
	// The range was last listed in round listedAt. Its reads have been listed in each round from hotSince to hotAt.
	listedAt, hotSince, hotAt int
	// changedAt has, for each region, the last round that has moved or added a replica there.
	changedAt map[meta.Region]int
	// isPinned is true from the first such change.
	isPinned bool
	// extraRegions has an element for each extra non-voter, and neededAt the last round in which a region needed all of its own.
	extraRegions []meta.Region
	neededAt     map[meta.Region]int
}

// HasLoadHistory reports whether BalanceLoad has work even if no report lists a range.
func (x *RangeIndex) HasLoadHistory() bool { return len(x.histories) > 0 }

func (x *RangeIndex) isPinned(rangeID meta.RangeID) bool {
	history := x.histories[rangeID]
	return history != nil && history.isPinned
}

// recordReports begins a round.
func (x *RangeIndex) recordReports(nodes []Node) {
	x.loadRound++
	recordRange := func(rangeID meta.RangeID) *loadHistory {
		if x.histories[rangeID] == nil {
			x.histories[rangeID] = &loadHistory{hotAt: -1, changedAt: map[meta.Region]int{}, neededAt: map[meta.Region]int{}}
		}
		x.histories[rangeID].listedAt = x.loadRound
		return x.histories[rangeID]
	}
	for _, node := range nodes {
		if !node.Record.IsLive {
			continue
		}
		for _, usage := range node.Load.Bytes.Highest {
			recordRange(usage.RangeID)
		}
		for _, usage := range node.Load.Reads.Highest {
			history := recordRange(usage.RangeID)
			if history.hotAt < x.loadRound-1 {
				history.hotSince = x.loadRound
			}
			history.hotAt = x.loadRound
		}
	}
}

// regroupExtras ends a round. It forgets old ranges, and gives a group of its own to each range that has extras.
func (x *RangeIndex) regroupExtras() {
	for _, rangeID := range slices.Sorted(maps.Keys(x.histories)) {
		history := x.histories[rangeID]
		if x.loadRound-history.listedAt >= historyRounds {
			history.extraRegions = nil
			delete(x.histories, rangeID)
		}
		if group := x.entries.GetValue(rangeID).group; group != nil && (group.key.extras != nil) != (len(history.extraRegions) > 0) {
			x.removeFromGroup(rangeID)
			x.addRange(rangeID, group.key)
		}
	}
}

// countHotRounds returns for how many rounds, up to this one, reports have listed the reads of a range.
func (x *RangeIndex) countHotRounds(rangeID meta.RangeID) int {
	if history := x.histories[rangeID]; history.hotAt == x.loadRound {
		return x.loadRound - history.hotSince + 1
	}
	return 0
}

// countExtras returns the number of extra non-voters in a region. h may be nil.
func (h *loadHistory) countExtras(name meta.Region) int {
	if h == nil {
		return 0
	}
	return countFunc(h.extraRegions, func(region meta.Region) bool { return region == name })
}
