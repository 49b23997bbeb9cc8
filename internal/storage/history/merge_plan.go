package history

import (
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// buffersPerSlice bounds the input of one slice of a merge, and so its scratch space.
// Each slice rewrites the summaries of all inputs, which are at most a 32nd of a write buffer each.
const buffersPerSlice = 8

// fallbackShareDivisor bounds the input of a fallback join to a share of a write buffer.
const fallbackShareDivisor = 4

// getTimestampBounds covers the versions above the base. Without any, oldest is hlc.MaxTimestamp.
func (s *Store) getTimestampBounds() (oldest, newest hlc.Timestamp) {
	oldest, layers := hlc.MaxTimestamp, s.layers.Load()
	for _, pair := range layers.buffers {
		oldest, newest = min(oldest, pair.versions.oldest), max(newest, pair.versions.newest)
	}
	for _, g := range layers.sortedRuns {
		oldest, newest = min(oldest, g.oldest), max(newest, g.newest)
	}
	return oldest, newest
}

// scratchSpace is what a merge may take of the disk.
type scratchSpace struct{ totalBytes, sliceBytes int64 }

var unlimitedScratchSpace = scratchSpace{math.MaxInt64, math.MaxInt64}

// measureScratchSpace relies on the ballast of a full disk for its minimum.
func (s *Store) measureScratchSpace() scratchSpace {
	totalBytes := max(s.storage.GetFreeBytes()/2, s.config.BufferBytes)
	return scratchSpace{totalBytes: totalBytes, sliceBytes: min(buffersPerSlice*s.config.BufferBytes, totalBytes/2)}
}

// canMerge counts one slice, and of each input the table that a slice has ended in.
func (s scratchSpace) canMerge(inputs []*sortedRun) bool {
	var tableBytes int64
	for _, g := range inputs {
		tableBytes += min(g.sizeBytes, engine.MaxTableBytes)
	}
	return sumSizes(inputs) <= s.totalBytes || tableBytes <= s.totalBytes-s.sliceBytes
}

func sumSizes(sortedRuns []*sortedRun) (sizeBytes int64) {
	for _, g := range sortedRuns {
		sizeBytes += g.sizeBytes
	}
	return sizeBytes
}

// countUnexpired counts all sorted runs but the oldest ones that have no version above threshold.
func countUnexpired(sortedRuns []*sortedRun, threshold hlc.Timestamp) int {
	count := len(sortedRuns)
	for count > 0 && sortedRuns[count-1].newest <= threshold {
		count--
	}
	return count
}

// newExpiry returns the merge of the sorted runs that have expired at threshold, or nil.
// limits is in key order. A key outside them is read only at or above its newest version and range tombstone.
func (s *Store) newExpiry(threshold hlc.Timestamp, limits []Limit) *Merge {
	s.sweptThrough = max(s.sweptThrough, threshold)
	s.gaps.removeCollected(threshold)
	sortedRuns := s.layers.Load().sortedRuns
	start := countUnexpired(sortedRuns, threshold)
	// Under light load a sorted run spans a whole retention period, and would otherwise stay for another.
	// The part of it that has not expired is rewritten, so a small one waits.
	if start > 0 && sortedRuns[start-1].oldest <= threshold && sortedRuns[start-1].sizeBytes >= sumSizes(sortedRuns[start:]) {
		start--
	}
	if start == len(sortedRuns) {
		return nil
	}
	inputs, space := sortedRuns[start:], s.measureScratchSpace()
	if s.hasLackedSpace.Swap(false) {
		// Together with the deletions in newer sorted runs, the oldest may need no space at all.
		space = unlimitedScratchSpace
	}
	for len(inputs) > 1 && !space.canMerge(inputs) {
		inputs = inputs[1:]
	}
	merge := s.newMerge(inputs, space)
	merge.isExpiry, merge.limits, merge.hasOmittedInputs = true, limits, len(inputs) < len(sortedRuns)-start
	return merge
}

// newJoin returns a merge that reduces the number of sorted runs, or nil if that is within its limit.
// Only a long retention, a history hold or a bulk load leaves so many.
// Those that have expired at threshold count only in a backlog, because the next expiry removes them without a rewrite.
func (s *Store) newJoin(threshold hlc.Timestamp) *Merge {
	sortedRuns := s.layers.Load().sortedRuns
	if !s.hasMergeBacklog() && weighSortedRuns(sortedRuns[:countUnexpired(sortedRuns, threshold)]) <= s.config.MaxSortedRunCount {
		return nil
	}
	join := s.newJoinOf(sortedRuns, s.measureScratchSpace())
	if join == nil {
		s.areMergesBlocked.Store(true)
	}
	return join
}

// newJoinOfSmallRuns returns a join of expired sorted runs that fit into one write buffer together, or nil if few are small.
// Light writes leave one per retention period while the expiry is postponed, and a scan reads each.
func (s *Store) newJoinOfSmallRuns(threshold hlc.Timestamp) *Merge {
	const smallShareDivisor = 4
	sortedRuns, sizeBytes := s.layers.Load().sortedRuns, s.config.BufferBytes
	expired, smallCount := sortedRuns[countUnexpired(sortedRuns, threshold):], 0
	for _, g := range expired {
		if g.sizeBytes < sizeBytes/smallShareDivisor {
			smallCount++
		}
	}
	if smallCount < s.config.MaxSortedRunCount/smallShareDivisor {
		return nil
	}
	sizeBytes = min(sizeBytes, s.storage.GetFreeBytes()/2)
	return s.newJoinOf(expired, scratchSpace{totalBytes: sizeBytes, sliceBytes: sizeBytes})
}

// newFallbackJoin follows m's lack of space. It returns a join of small sorted runs, or nil if they are few or m is such a join.
// Otherwise the flushes would add up for as long as a large merge fails.
func (m *Merge) newFallbackJoin() *Merge {
	s := m.store
	sortedRuns := s.layers.Load().sortedRuns
	if m.isFallback || weighSortedRuns(sortedRuns) <= s.config.MaxSortedRunCount {
		return nil
	}
	sizeBytes := min(s.storage.GetFreeBytes()/2, s.config.BufferBytes/fallbackShareDivisor)
	join := s.newJoinOf(sortedRuns, scratchSpace{totalBytes: sizeBytes, sliceBytes: sizeBytes})
	if join != nil {
		join.isFallback = true
	}
	return join
}

// newInterposedJoin returns a join of newer sorted runs, to run between two slices of m, or nil.
// Otherwise the flushes during a long merge would add up to an overload.
func (m *Merge) newInterposedJoin() *Merge {
	s := m.store
	sortedRuns := s.layers.Load().sortedRuns
	newer := sortedRuns[:slices.Index(sortedRuns, m.published[0])]
	if !s.hasMergeBacklog() || len(newer) < s.config.MaxSortedRunCount/4 {
		return nil
	}
	return s.newJoinOf(newer, s.measureScratchSpace())
}

// newJoinOf joins the neighbours whose largest is the smallest share of their sum. A version's sorted run then
// grows by the highest factor each time, so the version is rewritten a logarithmic number of times.
func (s *Store) newJoinOf(sortedRuns []*sortedRun, space scratchSpace) *Merge {
	var best []*sortedRun
	lowestShare := 1.0
	for start := range sortedRuns {
		var largestBytes, totalBytes int64
		for index, g := range sortedRuns[start:min(start+max(s.config.MaxSortedRunCount/2, 2), len(sortedRuns))] {
			largestBytes, totalBytes = max(largestBytes, g.sizeBytes+1), totalBytes+g.sizeBytes+1
			inputs := sortedRuns[start : start+index+1]
			if share := float64(largestBytes) / float64(totalBytes); share < lowestShare && space.canMerge(inputs) {
				best, lowestShare = inputs, share
			}
		}
	}
	if best == nil {
		return nil
	}
	return s.newMerge(best, space)
}

// hasMergeBacklog reports whether merges have fallen a quarter of the way to an overload. It is safe for concurrent use.
func (s *Store) hasMergeBacklog() bool { return s.isMergeBacklog(s.layers.Load().weightedRunCount) }

func (s *Store) isMergeBacklog(sortedRunCount int) bool {
	return sortedRunCount > s.config.MaxSortedRunCount*5/4
}
