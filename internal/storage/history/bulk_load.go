package history

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Many clients that load rows at once leave sorted runs of new keys, each of which spans the whole key space.
// Their merge frees nothing. One merge of all writes each row to the base once, but several overlap, and are then compacted.
// So an expiry waits for the end of such a load. If each client writes ascending keys, a range is in few of those sorted runs,
// and they need no join either. journal/bulk-loads.md has the measurements.

// A sorted run is part of a load if its flush is large, and at most maxReplacingCount of loadSampleCount values replace another.
const loadSampleCount, maxReplacingCount = 16, 1

const (
	// A sorted run of a load is sparse if its intervals overlap at most maxSparseDepth older sorted runs on average.
	maxSparseDepth = 2
	// sparseRunsPerRun of them count as one sorted run. Each costs a lookup one filter, and a scan one search of its intervals.
	sparseRunsPerRun = 8
)

// isSparseAbove reads no file.
func (g *sortedRun) isSparseAbove(older []*sortedRun) bool {
	if len(g.intervals) < loadSampleCount {
		return false
	}
	overlapCount := 0
	for index := range loadSampleCount {
		interval := g.intervals[index*len(g.intervals)/loadSampleCount]
		span := meta.Span{Start: interval.first, End: getNextKey(interval.last)}
		for _, other := range older {
			if other.mayOverlap(span) {
				overlapCount++
			}
		}
	}
	return overlapCount <= maxSparseDepth*loadSampleCount
}

// weighSortedRuns returns their number, as it counts toward Config.MaxSortedRunCount.
func weighSortedRuns(sortedRuns []*sortedRun) int {
	sparseCount := 0
	for _, g := range sortedRuns {
		if g.isSparse {
			sparseCount++
		}
	}
	return len(sortedRuns) - sparseCount + sparseCount/sparseRunsPerRun
}

// isBulkLoad reads a few rows of older, which has the layers below the flush.
func (f *Flush) isBulkLoad(older *Cursor, sample *versionSample) bool {
	if !f.isLarge || len(sample.versions) < loadSampleCount {
		return false
	}
	replacingCount := 0
	for index := 0; index < loadSampleCount && replacingCount <= maxReplacingCount; index++ {
		sampled := sample.versions[index*len(sample.versions)/loadSampleCount]
		previous := f.sealed.versions.getLayer().findVersion(&older.view, sampled.key, sampled.timestamp-1)
		if previous.Timestamp != 0 || older.SeekVersion(sampled.key, hlc.MaxTimestamp) {
			replacingCount++
		}
	}
	return replacingCount <= maxReplacingCount
}

// measureBulkLoad returns the size of the sorted runs of a load. It is zero if all have expired, or they are the smaller part.
func measureBulkLoad(sortedRuns []*sortedRun, threshold hlc.Timestamp) (sizeBytes int64) {
	var newest hlc.Timestamp
	for _, g := range sortedRuns {
		if g.isBulkLoad {
			sizeBytes, newest = sizeBytes+g.sizeBytes, max(newest, g.newest)
		}
	}
	if newest <= threshold || sizeBytes < sumSizes(sortedRuns)/2 {
		return 0
	}
	return sizeBytes
}

// The rows of a load arrive out of order by the difference between the round trips of their leaseholders. Those that miss
// the flush of their neighbours form no series, and each stream gets a table per flush. So a fast load gets a larger write buffer.
const (
	// A load is fast if it would fill the usual write buffer in maxFastFillDuration.
	maxFastFillDuration = 4 * time.Second
	// The extension needs loadSpaceFactor times its size of free space, because the log grows with it.
	loadSpaceFactor = 16
)

// loadState describes the last flushes.
type loadState struct {
	// newestFlushed is the highest timestamp that they have written.
	newestFlushed hlc.Timestamp
	isFast        bool
}

// GetLoadExtensionBytes returns Config.LoadExtensionBytes during a fast bulk load, and otherwise zero.
func (s *Store) GetLoadExtensionBytes() int64 {
	if !s.load.isFast || s.flushBytes < s.config.BufferBytes {
		return 0
	}
	return s.config.LoadExtensionBytes
}

func (s *Store) getBufferLimit() int64 { return s.flushBytes + s.GetLoadExtensionBytes() }

// updateLoadState lets a small flush, such as that for a snapshot, continue a load but start none.
func (f *Flush) updateLoadState() {
	s, versions, wasFast := f.store, f.sealed.versions, f.store.load.isFast
	hasNewKeys := wasFast
	if f.isLarge {
		hasNewKeys = f.output.isBulkLoad || f.base.sizeBytes > f.output.sizeBytes
	}
	duration := versions.newest.Sub(max(min(versions.oldest, versions.newest), s.load.newestFlushed))
	isFast := float64(versions.sizeBytes)/float64(s.config.BufferBytes) > max(duration, 0).Seconds()/maxFastFillDuration.Seconds()
	s.load = loadState{newestFlushed: max(s.load.newestFlushed, versions.newest), isFast: isFast && hasNewKeys && f.hasLoadSpace}
	if s.load.isFast != wasFast {
		s.LimitBuffers(s.flushBytes)
	}
}
