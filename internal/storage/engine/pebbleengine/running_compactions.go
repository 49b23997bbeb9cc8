package pebbleengine

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// The excise of a rewrite cancels each compaction that overlaps its slice, and Pebble starts that one again at once.
// A compaction that takes longer than the pause between two slices would never end before the rewrite does.
// journal/bugs/rewrites-cancel-compactions.md has the measurements.

// compactionPollInterval is the period at which a rewrite checks whether it still has to wait for a compaction.
const compactionPollInterval = 50 * time.Millisecond

// runningCompactions has the bounds of Pebble's compactions in progress. It is safe for concurrent use.
type runningCompactions struct {
	// boundsByJobID maps an int to a pebble.KeyRange.
	boundsByJobID sync.Map
}

func (r *runningCompactions) addCompaction(info pebble.CompactionInfo) {
	var keys [][]byte
	for _, level := range info.Input {
		for index := range level.Tables {
			bounds := getTableBounds(&pebble.SSTableInfo{TableInfo: level.Tables[index]})
			keys = append(keys, bounds.Start, bounds.End)
		}
	}
	if len(keys) > 0 {
		r.boundsByJobID.Store(info.JobID, pebble.KeyRange{Start: slices.MinFunc(keys, bytes.Compare), End: slices.MaxFunc(keys, bytes.Compare)})
	}
}

func (r *runningCompactions) removeCompaction(info pebble.CompactionInfo) {
	r.boundsByJobID.Delete(info.JobID)
}

func (r *runningCompactions) listOverlappingJobIDs(span pebble.KeyRange) (jobIDs []any) {
	for jobID, value := range r.boundsByJobID.Range {
		if bounds := value.(pebble.KeyRange); bounds.OverlapsKeyRange(bytes.Compare, span) {
			jobIDs = append(jobIDs, jobID)
		}
	}
	return jobIDs
}

func (r *runningCompactions) isRunning(jobID any) bool {
	_, isFound := r.boundsByJobID.Load(jobID)
	return isFound
}

// waitForCompactions waits for those that overlap slice now. Later ones, which have written little, cannot starve the rewrite.
// It does not wait on a low disk, where the rewrite frees space and a compaction takes it, or once the engine closes.
func (e *Engine) waitForCompactions(slice pebble.KeyRange) (hasWaited bool) {
	jobIDs := e.compactions.listOverlappingJobIDs(slice)
	for slices.ContainsFunc(jobIDs, e.compactions.isRunning) && !e.isDiskLow.Load() && e.pacer.sleepFor(compactionPollInterval) {
		hasWaited = true
	}
	return hasWaited
}
