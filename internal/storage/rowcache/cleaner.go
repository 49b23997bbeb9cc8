package rowcache

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	// maxDrainDuration is how long a superseded version stays readable at least, unless memory is short or the retention is shorter.
	maxDrainDuration = 2 * recentAge
	// A cache that has capacity keeps superseded versions up to minGarbageBytes, or up to 1/garbageShareDivisor of its live bytes.
	// More would cost page faults and serve few reads.
	minGarbageBytes, garbageShareDivisor = 256 << 20, 8
	// A full cache compacts a segment if 1/compactionDivisor of it is garbage, and any other only if most is.
	// Evictions free on average at least 1/evictionDivisor of a segment.
	compactionDivisor, evictionDivisor = 4, 8
	// Up to 1/youngShareDivisor of the segments are not compacted, because they were opened within recentAge.
	youngShareDivisor = 4
	// The cleaner visits cleaningFactor bytes per allocated byte, which outpaces the allocations, in steps of cleaningStepBytes.
	cleaningFactor, cleaningStepBytes = 12, 32 << 10
)

// cleaner frees one segment after another, by relocating the records that should stay.
type cleaner struct {
	// victim is nil between two segments.
	victim       *segment
	visitedBytes int
	// isEvicting keeps only records that were read. That is the CLOCK algorithm.
	isEvicting bool
	// keptBytes is what evictions have relocated beyond their share. It is at most one segment.
	keptBytes int
}

// SetRetention says how long reads can see a superseded version. Until then the cache assumes that they always can.
func (c *Cache) SetRetention(retention time.Duration) { c.retention.Store(int64(retention)) }

// maintainSegmentsLocked follows each new row or version, and takes time in proportion to its size.
func (c *Cache) maintainSegmentsLocked() {
	s := &c.segments
	if !s.needsReview && (c.cleaner.victim == nil || s.allocatedBytes*cleaningFactor < min(cleaningStepBytes, s.segmentBytes)) {
		return
	}
	budgetBytes := cleaningStepBytes
	if c.cleaner.victim != nil {
		budgetBytes = max(budgetBytes, s.allocatedBytes*cleaningFactor)
	}
	c.cleanSegmentsLocked(budgetBytes)
}

// cleanSegmentsLocked visits about budgetBytes of records, if any segment should be cleaned.
func (c *Cache) cleanSegmentsLocked(budgetBytes int) {
	s, state := &c.segments, &c.cleaner
	c.freeDrainedLocked()
	for budgetBytes > 0 && (state.victim != nil || c.chooseVictimLocked()) {
		budgetBytes -= c.cleanRecordsLocked()
		if state.visitedBytes == state.victim.usedBytes {
			s.startDraining(state.victim, c.newestWrite)
			state.victim = nil
			c.freeDrainedLocked()
		}
	}
	// Once the last victim is done, the next allocation reviews the segments again.
	s.allocatedBytes, s.needsReview = 0, state.victim == nil && budgetBytes <= 0
	if hasCapacity := s.activeCount < s.getActiveLimit() || s.liveBytes < s.getActiveLimit()*s.segmentBytes/compactionDivisor*(compactionDivisor-1); hasCapacity != c.hasCapacity.Load() {
		c.hasCapacity.Store(hasCapacity)
	}
}

func (c *Cache) freeDrainedLocked() {
	c.runs.publishChanges() // no reader that pins later may get an index that points into a freed segment
	c.segments.freeDrained(c.newestWrite, min(time.Duration(c.retention.Load()), maxDrainDuration))
}

// chooseVictimLocked prefers to compact the segment with the best ratio of benefit to cost, as a log-structured
// file system does: garbage is worth more in an old segment, whose other records will stay. Otherwise a full cache evicts the oldest.
func (c *Cache) chooseVictimLocked() bool {
	s := &c.segments
	var oldest, best *segment
	garbageBytes, recentCount, bestScore, isFull := 0, 0, 0.0, s.activeCount > s.getActiveLimit()
	for index := range s.all {
		candidate := &s.all[index]
		if candidate.state != stateFree && c.newestWrite.Sub(candidate.openedAt) < recentAge {
			recentCount++
		}
		if candidate.state != stateSealed {
			continue
		}
		if oldest == nil || candidate.openNumber < oldest.openNumber {
			oldest = candidate
		}
		// The superseded versions of a young segment are read more often than the rows that an eviction drops.
		if c.newestWrite.Sub(candidate.openedAt) < recentAge && s.openCount-candidate.openNumber < s.limit/youngShareDivisor {
			continue
		}
		deadBytes := candidate.usedBytes - candidate.liveBytes
		if deadBytes*compactionDivisor >= s.segmentBytes && (isFull || deadBytes > candidate.liveBytes) {
			garbageBytes += deadBytes
			if score := float64(deadBytes) * float64(s.openCount-candidate.openNumber+1) / float64(s.segmentBytes+candidate.liveBytes); score > bestScore {
				best, bestScore = candidate, score
			}
		}
	}
	// Segments drain for recentAge if as many are left to them as are opened in that time. That is worth cheap compactions.
	needsDrainCapacity := s.activeCount+recentCount > s.getActiveLimit()
	// If the drain outlasts the retention, no read could use the garbage that a later compaction would keep.
	isGarbageUseless := time.Duration(c.retention.Load()) <= maxDrainDuration
	switch {
	case best != nil && (isFull || needsDrainCapacity || isGarbageUseless || garbageBytes > max(minGarbageBytes, s.liveBytes/garbageShareDivisor)):
		c.cleaner = cleaner{victim: best, keptBytes: c.cleaner.keptBytes}
	case isFull:
		c.cleaner = cleaner{victim: oldest, isEvicting: true, keptBytes: max(c.cleaner.keptBytes, 0) - s.segmentBytes + s.segmentBytes/evictionDivisor}
	}
	return c.cleaner.victim != nil
}

// cleanRecordsLocked visits the victim's next records, with their buckets' cache misses overlapped, and returns their size.
func (c *Cache) cleanRecordsLocked() int {
	state := &c.cleaner
	var addresses [prefetch.GroupSize]arena.Address
	var hashes [prefetch.GroupSize]keyHash
	start, firstBytes, count := c.memory.GetStart(state.victim.index), state.visitedBytes, 0
	if state.victim.liveBytes == 0 {
		state.visitedBytes = state.victim.usedBytes
	}
	endBytes := min(state.victim.usedBytes, firstBytes+cleaningStepBytes/4)
	prefetch.LoadBytes(c.memory.GetPointer(start+arena.Address(firstBytes)), endBytes-firstBytes)
	for count < len(addresses) && state.visitedBytes < endBytes {
		address := start + arena.Address(state.visitedBytes)
		r := getRecord(c.memory, address)
		sizeBytes := r.getSize()
		state.visitedBytes += sizeBytes
		switch {
		case !r.isLive():
		case !state.isEvicting || r.isReferenced() && state.keptBytes+sizeBytes <= c.segments.segmentBytes:
			if state.isEvicting {
				state.keptBytes += sizeBytes
			}
			addresses[count], hashes[count] = address, hashKey(r.getKey())
			count++
		case r.getKind() == kindRun:
			c.removeRunLocked(address)
		}
	}
	c.table.prefetchBuckets(hashes[:count])
	for index, address := range addresses[:count] {
		c.relocateRecordLocked(address, hashes[index])
	}
	return state.visitedBytes - firstBytes
}

// relocateRecordLocked replaces a live record by a copy. If there is no capacity, the record is evicted with its segment.
func (c *Cache) relocateRecordLocked(address arena.Address, hash keyHash) {
	original := getRecord(c.memory, address)
	added, r := c.allocateRecordLocked(headFills, original.getKind(), original.getKey(), int(original.valueLength), original.timestamp, original.getOlder())
	if r != nil && !c.cleaner.isEvicting && original.isReferenced() {
		r.addFlagsUnshared(flagReferenced)
	}
	if original.getKind() == kindRun {
		if c.removeRunLocked(address); r != nil {
			// The hints start empty, because readers may be changing those of the original.
			clear(r.getValue()[copy(r.getValue(), getRun(c.memory, address).getList()):])
			c.segments.activateRecord(added)
			c.runs.addRun(added)
		}
	} else if r != nil {
		copy(r.getValue(), original.getValue())
		slot, _ := c.table.findRow(hash, r.getKey())
		c.setRowLocked(slot, hash, added)
	}
}

// SetLimit changes the memory that the cache may take, up to the maxBytes of New. It returns once it has evicted and
// released the excess, except for what readers have pinned.
func (c *Cache) SetLimit(limitBytes int64) {
	s := &c.segments
	limit := min(max((int(limitBytes)-c.table.getSizeBytes())/s.segmentBytes, minSegmentCount), len(s.all))
	for isDone := false; !isDone; {
		c.mutex.Lock()
		// The limit falls one segment at a time, so that relocation always has a reserve.
		if s.limit <= limit || s.activeCount <= s.getActiveLimit() {
			s.limit = max(limit, min(s.limit-1, s.activeCount+s.limit-s.getActiveLimit()))
		}
		c.cleanSegmentsLocked(cleaningStepBytes)
		c.memory.ReleaseSegments(s.limit)
		isDone = s.limit == limit
		c.publishAndUnlock()
	}
}
