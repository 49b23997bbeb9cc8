package history

import "iter"

// CanAdoptMoreStages reports whether merges stay well short of IsOverloaded once the pending stages are published.
// Stages can add sorted runs faster than merges remove them.
//
// It never stays false: each complete merge permits one stage, whatever backlog the writes keep up,
// and merges that lack space are not waited for.
func (st Stager) CanAdoptMoreStages(pending iter.Seq[*Stage]) bool {
	sortedRunCount, hasTurn := st.store.layers.Load().weightedRunCount, !st.store.hasAdoptedSinceMerge
	for stage := range pending {
		if hasTurn = false; stage.hasOwnSortedRun() {
			sortedRunCount++
		}
	}
	return hasTurn || !st.store.isMergeBacklog(sortedRunCount) || st.store.areMergesBlocked.Load()
}

// GetSortedRunFraction returns the number of sorted runs, relative to that at which joins start.
func (st Stager) GetSortedRunFraction() float64 {
	return float64(st.store.layers.Load().weightedRunCount) / float64(st.store.config.MaxSortedRunCount)
}

// GetBufferedBytes returns the size of the versions that a finished stage keeps in memory until its batch commits.
func (s *Stage) GetBufferedBytes() int64 {
	if s.hasOwnSortedRun() {
		return 0
	}
	return s.bufferedBytes
}
