package history

import "iter"

// CanAdoptMoreStages reports whether merges stay well short of IsOverloaded once the pending stages are published.
// Stages can add sorted runs faster than merges remove them.
//
// It never stays false: each complete merge permits one stage, whatever backlog the writes keep up,
// and merges that lack space are not waited for.
func (s *Store) CanAdoptMoreStages(pending iter.Seq[*Stage]) bool {
	sortedRunCount, hasTurn := s.layers.Load().weightedRunCount, !s.hasAdoptedSinceMerge
	for stage := range pending {
		if hasTurn = false; stage.hasOwnSortedRun() {
			sortedRunCount++
		}
	}
	return hasTurn || !s.isMergeBacklog(sortedRunCount) || s.areMergesBlocked.Load()
}
