package pebbleengine

import "bytes"

// A merge of scattered keys adds one sublevel to level 0. If the tables of all sublevels end at the same keys, a compaction
// takes the whole depth of one span, and rewrites the level below once. Otherwise each takes a few sublevels, and that
// doubles the rewrites. journal/write-amplification.md has the measurements.

const (
	// One table of a merge covers a coveredShareDivisor-th of the tables of the last level, within these bounds.
	// That limits the scratch space of its compaction.
	coveredShareDivisor, minCoveredTableCount, maxCoveredTableCount = 64, 8, 48
	// A table that follows the bounds of an older one may exceed the limits by alignedSlackFactor, so that it needs no further cut.
	alignedSlackFactor = 2
)

// findTableLimit returns the key before which a merge's table that starts at firstKey should end, or nil.
// isAligned is true if the table follows the bounds of one in level 0.
func (s *visibleState) findTableLimit(firstKey []byte) (limit []byte, isAligned bool) {
	if s.sublevelCount > 0 {
		oldest := s.levels[s.sublevelCount-1].skipTo(firstKey)
		if isAligned = len(oldest) > 0 && bytes.Compare(oldest[0].start, firstKey) <= 0; isAligned {
			oldest = oldest[1:]
		}
		if len(oldest) > 0 {
			limit = oldest[0].start
		}
	}
	if len(s.levels) == s.sublevelCount {
		return limit, isAligned
	}
	coveredCount := min(max(len(s.levels[len(s.levels)-1].tables)/coveredShareDivisor, minCoveredTableCount), maxCoveredTableCount)
	if isAligned {
		coveredCount *= alignedSlackFactor
	}
	last := s.levels[len(s.levels)-1].skipTo(firstKey)
	if len(last) > coveredCount && (limit == nil || bytes.Compare(last[coveredCount].start, limit) < 0) {
		limit = last[coveredCount].start
	}
	return limit, isAligned
}

// alignTable sets the limits of the table that starts at firstKey. The state's keys are in the Go heap, and need no reference.
func (w *tableWriter) alignTable(firstKey []byte) {
	e := w.ingestion.engine
	var isAligned bool
	if w.limitKey, isAligned = e.visibility.current.Load().findTableLimit(firstKey); isAligned && !e.isDiskLow.Load() {
		w.freeBytes *= alignedSlackFactor
	}
}
