package rowcache

import (
	"iter"

	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

// Entry names a row, or a run by its first key.
type Entry struct {
	Key   []byte
	IsRun bool
}

// ListWorkingSet yields the entries that were read since they were written or relocated, in no order.
// Each group is valid until the next, and delays commits no longer than a step of the cleaner.
// An entry that changes meanwhile may be missed or repeated.
func (c *Cache) ListWorkingSet() iter.Seq[[]Entry] {
	return func(yield func([]Entry) bool) {
		var scan workingSetScan
		for scan.segmentIndex < len(c.segments.all) {
			if c.continueScan(&scan); len(scan.entries) > 0 && !yield(scan.entries) {
				return
			}
		}
	}
}

// workingSetScan is a position in the segments, and the entries of the last step.
type workingSetScan struct {
	segmentIndex, visitedBytes int
	// openNumber tells whether the segment was reused between two steps.
	openNumber int
	entries    []Entry
	keys       []byte
}

func (c *Cache) continueScan(scan *workingSetScan) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := &c.segments.all[scan.segmentIndex]
	if scan.openNumber != current.openNumber {
		scan.openNumber, scan.visitedBytes = current.openNumber, 0
	}
	scan.entries, scan.keys = scan.entries[:0], scan.keys[:0]
	for endBytes := min(current.usedBytes, scan.visitedBytes+cleaningStepBytes); scan.visitedBytes < endBytes; {
		address := c.memory.GetStart(current.index) + arena.Address(scan.visitedBytes)
		r := getRecord(c.memory, address)
		if scan.visitedBytes += r.getSize(); !r.isLive() || !r.isReferenced() {
			continue
		}
		key, isRun := r.getKey(), r.getKind() == kindRun
		if isRun {
			key = getRun(c.memory, address).getStart()
		}
		scan.keys = append(scan.keys, key...)
		scan.entries = append(scan.entries, Entry{Key: scan.keys[len(scan.keys)-len(key):], IsRun: isRun})
	}
	if scan.visitedBytes == current.usedBytes {
		scan.segmentIndex, scan.visitedBytes = scan.segmentIndex+1, 0
	}
}
