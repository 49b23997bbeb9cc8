package pebbleengine

import "sync/atomic"

// A miss of the page cache allocates whole pages, evicts as many, and notifies the disk by itself. That costs more CPU time
// than a hit saves, so a file bypasses the page cache while it has more misses than hits.
//
// Only the reads that start in every sampleInterval-th page decide that, and they always use the page cache. So their hit rate is
// the one that the whole file would have, and a page cache that can hold the file is still filled. journal/cost-of-a-miss.md has the measurements.
const (
	pageBytes, sampleInterval    = 4 << 10, 16
	minBypassScore, maxMissScore = 8, 16
	// A new file is in the page cache, unless that is small. So one miss is enough.
	initialScore = minBypassScore - 1
)

// missScore rises by one with each sampled miss of the page cache, and falls by one with each sampled hit.
// It is safe for concurrent use, and may lose a concurrent update.
type missScore struct{ atomic.Uint32 }

func isSampled(start uint64) bool { return start/pageBytes%sampleInterval == 0 }

// shouldBypass reports whether a read from the offset start should bypass the page cache.
func (s *missScore) shouldBypass(start uint64) bool {
	return s.Load() >= minBypassScore && !isSampled(start)
}

// recordRead follows a read through the page cache from the offset start.
func (s *missScore) recordRead(start uint64, isHit bool) {
	switch score := s.Load(); {
	case !isSampled(start):
	case !isHit:
		s.Store(min(score+1, maxMissScore))
	case score > 0:
		s.Store(score - 1)
	}
}
