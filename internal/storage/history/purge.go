package history

import (
	"cmp"
	"slices"
)

// The versions of a cleared span stay in their sorted runs until those expire. A purge frees their space earlier.

// purgePass is the progress of one pass over the sorted runs, from the oldest to the newest.
type purgePass struct {
	// fenceID is the flush ID of the newest sorted run that had fences at the start.
	fenceID sortedRunID
	// purgedRank is that of the last sorted run that the pass has rewritten.
	purgedRank rank
	// needsBaseCleared is true until the first step. A flush clears the base under its fences, but a stage cannot before its Publish.
	needsBaseCleared bool
}

// hasUnflushedFences reports whether a span has been cleared since the last Seal. A purge sees that only after a flush.
func (s *Store) hasUnflushedFences() bool { return s.active.versions.pending.fences.tree != nil }

// newPurge returns a join of one sorted run that omits what the fences of newer ones hide, or nil if none is left or fits.
func (s *Store) newPurge() *Merge {
	if merge := s.continuePurge(); merge != nil {
		return merge
	}
	sortedRuns := s.layers.Load().sortedRuns
	index := slices.IndexFunc(sortedRuns, func(g *sortedRun) bool { return g.fences.tree != nil })
	if index < 0 || sortedRuns[index].rank.getFlushID() <= s.purge.fenceID {
		return nil
	}
	s.purge = purgePass{fenceID: sortedRuns[index].rank.getFlushID(), needsBaseCleared: true}
	return s.continuePurge()
}

func (s *Store) continuePurge() *Merge {
	sortedRuns, space := s.layers.Load().sortedRuns, s.measureScratchSpace()
	var baseFences fenceSet
	if s.purge.needsBaseCleared {
		for _, g := range sortedRuns {
			baseFences = baseFences.withFences(g.fences)
		}
	}
	for index, g := range slices.Backward(sortedRuns) {
		newer, inputs := sortedRuns[:index], sortedRuns[index:index+1]
		if g.rank <= s.purge.purgedRank || g.rank.getFlushID() >= s.purge.fenceID || !slices.ContainsFunc(newer, g.overlapsFencesOf) || !space.canMerge(inputs) {
			continue
		}
		merge := s.newMerge(inputs, space)
		for _, other := range newer {
			merge.hidden = merge.hidden.withFences(other.fences)
		}
		merge.clearedBase = baseFences
		return merge
	}
	if baseFences.tree == nil {
		return nil
	}
	// Only the base is left, and a merge needs an input.
	smallest := slices.MinFunc(sortedRuns, func(a, b *sortedRun) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
	merge := s.newMerge([]*sortedRun{smallest}, space)
	merge.clearedBase = baseFences
	return merge
}

func (g *sortedRun) overlapsFencesOf(newer *sortedRun) bool {
	for f := range newer.fences.listAll() {
		if interval := g.findInterval(f.Start); interval != nil && f.EndsAfter(interval.first) {
			return true
		}
	}
	return false
}
