package rowcache

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	// A segment, and so the largest record, is about 1/segmentShareDivisor of the cache, or more if that admits the largest row.
	segmentShareDivisor, minSegmentBytes, maxSegmentBytes = 64, 256, 4 << 20
	// A full cache leaves 1/reserveShareDivisor of its segments to draining ones, to relocation and to pinned readers.
	reserveShareDivisor, minReserveCount = 32, 3
	// minSegmentCount is the lowest limit.
	minSegmentCount = 8
)

func chooseSegmentBytes(cacheBytes int) int {
	const largestRowBytes = 2 * meta.MaxValueBytes
	targetBytes := cacheBytes / segmentShareDivisor
	if cacheBytes >= 2*minSegmentCount*largestRowBytes {
		targetBytes = max(targetBytes, largestRowBytes)
	}
	return min(max(1<<(bits.Len(uint(targetBytes))-1), minSegmentBytes), maxSegmentBytes)
}

// headIndex selects an open segment. Most written versions are soon superseded and most other records are not,
// so apart they leave segments that are nearly all garbage or nearly all live.
type headIndex int

const (
	headWrites headIndex = iota
	headFills
	headCount
)

type segmentState uint8

const (
	stateFree segmentState = iota
	stateOpen
	stateSealed
	// stateDraining follows cleaning. The records stay readable, since reads of the recent past need superseded versions.
	stateDraining
)

// segment describes one segment of the arena.
type segment struct {
	state                          segmentState
	index                          arena.SegmentIndex
	usedBytes, liveBytes, rowCount int
	// openNumber orders the segments by age.
	openNumber int
	// These are readings of Cache.newestWrite.
	openedAt, drainingSince hlc.Timestamp
}

// segmentSet allocates records, and counts the live ones. It belongs to the cache's writer.
type segmentSet struct {
	memory       *arena.Arena
	segmentBytes int
	all          []segment
	heads        [headCount]*segment
	// draining is in the order of cleaning.
	draining []*segment
	// limit bounds the resident segments. activeCount counts the open and sealed ones, and openCount all that were ever opened.
	limit, activeCount, openCount int
	rowCount, liveBytes           int
	// allocatedBytes and needsReview tell the cleaner what has happened since it last reset them.
	allocatedBytes int
	needsReview    bool
}

// getActiveLimit returns the number of active segments above which the cache is full.
func (s *segmentSet) getActiveLimit() int {
	return s.limit - max(s.limit/reserveShareDivisor, minReserveCount)
}

// allocateBytes returns zero if there is no capacity. It never frees anything.
func (s *segmentSet) allocateBytes(index headIndex, sizeBytes int, now hlc.Timestamp) arena.Address {
	if sizeBytes > s.segmentBytes {
		return 0
	}
	s.allocatedBytes += sizeBytes
	head := s.heads[index]
	if head == nil || head.usedBytes+sizeBytes > s.segmentBytes {
		s.needsReview = true
		taken, isTaken := s.memory.TakeSegment(s.limit)
		if !isTaken {
			return 0
		}
		if head != nil {
			head.state = stateSealed
		}
		s.activeCount, s.openCount, head = s.activeCount+1, s.openCount+1, &s.all[taken]
		*head, s.heads[index] = segment{state: stateOpen, index: taken, openNumber: s.openCount, openedAt: now}, head
	}
	head.usedBytes += sizeBytes
	return s.memory.GetStart(head.index) + arena.Address(head.usedBytes-sizeBytes)
}

// isActive reports whether address is valid, and its segment has not been cleaned.
func (s *segmentSet) isActive(address arena.Address) bool {
	return s.memory.IsValid(address) && s.all[s.memory.GetSegment(address)].state != stateDraining
}

// activateRecord makes a record live that no reader can see yet.
func (s *segmentSet) activateRecord(address arena.Address) {
	r := getRecord(s.memory, address)
	r.addFlagsUnshared(flagLive)
	s.countRecord(address, r, 1)
}

// retireRecord undoes activateRecord. It ignores an address that is zero or freed.
func (s *segmentSet) retireRecord(address arena.Address) {
	if s.memory.IsValid(address) {
		r := getRecord(s.memory, address)
		r.state.And(^flagLive)
		s.countRecord(address, r, -1)
	}
}

func (s *segmentSet) countRecord(address arena.Address, r *record, sign int) {
	owner, sizeBytes := &s.all[s.memory.GetSegment(address)], sign*r.getSize()
	owner.liveBytes, s.liveBytes = owner.liveBytes+sizeBytes, s.liveBytes+sizeBytes
	if r.getKind() != kindRun {
		owner.rowCount, s.rowCount = owner.rowCount+sign, s.rowCount+sign
	}
}

func (s *segmentSet) startDraining(cleaned *segment, now hlc.Timestamp) {
	cleaned.state, cleaned.drainingSince = stateDraining, now
	s.activeCount, s.draining = s.activeCount-1, append(s.draining, cleaned)
}

// freeDrained frees the segments that have been draining for drainDuration, and as many more as the next allocations need.
// Of those it takes the oldest first, whose superseded versions belong to keys that are seldom written.
func (s *segmentSet) freeDrained(now hlc.Timestamp, drainDuration time.Duration) {
	for len(s.draining) > 0 && now.Sub(s.draining[0].drainingSince) > drainDuration {
		s.freeSegment(s.draining[0])
	}
	for len(s.draining) > 0 && s.activeCount+len(s.draining)+int(headCount) > s.limit {
		s.freeSegment(slices.MinFunc(s.draining, func(a, b *segment) int { return cmp.Compare(a.openNumber, b.openNumber) }))
	}
}

// freeSegment evicts the rows of a draining segment that are still live: a slot with a stale address is empty.
func (s *segmentSet) freeSegment(drained *segment) {
	s.draining = slices.DeleteFunc(s.draining, func(other *segment) bool { return other == drained })
	s.liveBytes, s.rowCount = s.liveBytes-drained.liveBytes, s.rowCount-drained.rowCount
	s.memory.FreeSegment(drained.index)
	*drained = segment{}
}
