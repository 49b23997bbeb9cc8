package pebbleengine

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxSpanGrowthDivisor bounds the growth of the tables that overlap a span until its size is estimated again.
const maxSpanGrowthDivisor = 16

// spanSizeCache keeps the size of all levels in the span of each table. An estimate reads each table that overlaps an end
// of the span, and under steady deletions every check needs one for each table of the upper levels.
type spanSizeCache map[pebble.TableNum]*spanSize

type spanSize struct {
	// overlapBytes is the size of the tables that overlap the span. estimatedOverlapBytes is what it was at the estimate, or zero without one.
	overlapBytes, estimatedOverlapBytes uint64
	sizeBytes                           uint64
}

// withTables returns the cache for the next listing of all tables.
func (c spanSizeCache) withTables(tables []tableSpan) spanSizeCache {
	next, sizes := make(spanSizeCache, len(tables)), make([]spanSize, len(tables))
	for index, table := range tables {
		if previous := c[table.info.FileNum]; previous != nil {
			sizes[index] = spanSize{estimatedOverlapBytes: previous.estimatedOverlapBytes, sizeBytes: previous.sizeBytes}
		}
		next[table.info.FileNum] = &sizes[index]
	}
	for index, otherIndex := range listOverlaps(tables) {
		sizes[index].overlapBytes += tables[otherIndex].info.Size
	}
	return next
}

// getSize takes a table of the last listing. A result that is out of date is too low, and so delays no rewrite.
func (c spanSizeCache) getSize(table tableSpan, estimateSize func(start, end []byte) (uint64, error)) (uint64, error) {
	s := c[table.info.FileNum]
	if s.overlapBytes >= s.estimatedOverlapBytes && s.overlapBytes < s.estimatedOverlapBytes+s.estimatedOverlapBytes/maxSpanGrowthDivisor {
		return s.sizeBytes, nil
	}
	sizeBytes, err := estimateSize(table.Start, table.End)
	if err == nil {
		s.sizeBytes, s.estimatedOverlapBytes = sizeBytes, s.overlapBytes
	}
	return sizeBytes, err
}

// findDeletedSpan assumes that a table's deletions are spread evenly over its span. It returns the zero span if none has enough.
func (e *Engine) findDeletedSpan(tables []tableSpan, getDeletedBytes func(tableSpan) uint64) (span pebble.KeyRange, hasDeletions bool, err error) {
	tables = slices.DeleteFunc(slices.Clone(tables), func(t tableSpan) bool { return getDeletedBytes(t) == 0 })
	spanSizes := make([]float64, len(tables))
	for index, table := range tables {
		sizeBytes, err := e.spanSizes.getSize(table, e.db.EstimateDiskUsage)
		if err != nil {
			return span, false, err
		}
		spanSizes[index] = float64(sizeBytes + 1)
	}
	deletedSizes := make([]float64, len(tables))
	for index, otherIndex := range listOverlaps(tables) {
		deletedSizes[index] += float64(getDeletedBytes(tables[otherIndex])) * min(spanSizes[index]/spanSizes[otherIndex], 1)
	}
	urgentBytes := float64(e.GetFreeBytes() / urgentFreeDivisor)
	var totalBytes, highestBytes uint64
	for index, table := range tables {
		deletedBytes := deletedSizes[index]
		hasDeletions = hasDeletions || deletedBytes >= minDeletedBytes
		if share := deletedBytes / spanSizes[index]; share >= minDeletedShare || share >= minUrgentDeletedShare && deletedBytes >= urgentBytes {
			if totalBytes += getDeletedBytes(table); getDeletedBytes(table) > highestBytes {
				span, highestBytes = table.KeyRange, getDeletedBytes(table)
			}
		}
	}
	if totalBytes < minDeletedBytes {
		span = pebble.KeyRange{}
	}
	return span, hasDeletions, nil
}
