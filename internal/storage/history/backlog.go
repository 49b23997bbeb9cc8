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
