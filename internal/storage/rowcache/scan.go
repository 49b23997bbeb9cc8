package rowcache

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

const (
	// A scan finds scanGroupSize rows together, and prefetches each value scanLookaheadCount rows before it copies it.
	scanGroupSize, scanLookaheadCount = 128, 8
	// One call of Scan skips at most maxSkipCount keys that have no visible value, in about 50 µs, and one more per row
	// that it writes. A run counts as runSkipCount.
	maxSkipCount, runSkipCount = 1024, 16
)

// ScanOutput applies a scan's limits. It stops the scan after RowLimit rows, or after the row with which keys and
// values reach ByteLimit, unless that is zero.
type ScanOutput struct {
	Rows meta.RowWriter
	// RowLimit counts down.
	RowLimit, ByteLimit int
	// ResumeKey is the first existing key that was not written, or nil.
	ResumeKey    []byte
	writtenBytes int
}

// AddVersion takes the visible version of the next key, and reports whether the scan continues.
func (o *ScanOutput) AddVersion(key []byte, v history.Version) bool {
	switch {
	case v.IsTombstone:
	case o.RowLimit <= 0 || o.ByteLimit > 0 && o.writtenBytes >= o.ByteLimit:
		o.ResumeKey = append([]byte{}, key...)
		return false
	default:
		o.Rows.WriteRow(key, v.Value, v.Timestamp)
		o.RowLimit--
		o.writtenBytes += len(key) + len(v.Value)
	}
	return true
}

// StopReason says why a call of Scan ended.
type StopReason uint8

// All reasons but StopComplete come with the key from which the scan has to continue.
const (
	StopComplete StopReason = iota
	// StopSkipLimit asks for another call.
	StopSkipLimit
	// StopMissingRun means that a fill could list the next keys.
	StopMissingRun
	// StopMissingRow means that the key's visible version is unknown.
	StopMissingRow
	// StopUncacheable means that no fill would help: the span has a fence, or the timestamp is too old for its run.
	StopUncacheable
)

// scan is one call of Scan.
type scan struct {
	Reader
	span      meta.Span
	at        hlc.Timestamp
	output    *ScanOutput
	skipCount int
}

// Scan adds to output the keys of span that exist at the timestamp at, as far as the cache knows them.
func (c *Cache) Scan(span meta.Span, at hlc.Timestamp, output *ScanOutput) (reason StopReason, nextKey []byte) {
	s := scan{Reader: c.OpenReader(), span: span, at: at, output: output}
	defer s.Close()
	if reason = s.scanRuns(); reason != StopComplete {
		nextKey = append([]byte{}, s.span.Start...)
	}
	return reason, nextKey
}

func (s *scan) scanRuns() StopReason {
	if s.cache.fences.overlapsSpan(s.span) {
		return StopUncacheable
	}
	for firstLimit := s.output.RowLimit; s.span.EndsAfter(s.span.Start); s.skipCount += runSkipCount {
		if writtenCount := firstLimit - s.output.RowLimit; s.skipCount > maxSkipCount+writtenCount {
			return StopSkipLimit
		}
		found, isCovered := s.findRun(s.span.Start)
		if !isCovered || s.at >= found.getValidUntil() {
			return StopMissingRun
		}
		if !found.isValidAt(s.at) {
			return StopUncacheable
		}
		if s.at >= found.getFirstWrite() {
			if reason, isStopped := s.scanRun(found); isStopped {
				return reason
			}
		}
		if s.span.Start = found.getSpan().End; len(s.span.Start) == 0 {
			break
		}
	}
	return StopComplete
}

// scanRun scans the part of the span that found covers.
func (s *scan) scanRun(found run) (reason StopReason, isStopped bool) {
	prefetch.LoadWholeSlice(found.getValue())
	index, _ := found.findKey(s.span.Start)
	endIndex := found.getKeyCount()
	if len(s.span.End) > 0 && found.getSpan().EndsAfter(s.span.End) {
		endIndex, _ = found.findKey(s.span.End)
	}
	var group [scanGroupSize]*record
	var isMissing [scanGroupSize]bool
	deletedCount := 0
	for index < endIndex {
		rows := group[:min(endIndex-index, min(max(s.output.RowLimit, 0), scanGroupSize-1)+1)]
		s.findListedRows(found, index, rows)
		deletedCount += s.findVisibleRows(rows, &isMissing)
		for _, visible := range rows[:min(len(rows), scanLookaheadCount)] {
			visible.prefetchBytes()
		}
		for offset, visible := range rows {
			if offset+scanLookaheadCount < len(rows) {
				rows[offset+scanLookaheadCount].prefetchBytes()
			}
			switch {
			case isMissing[offset]:
				s.span.Start = found.getListedKey(index + offset)
				return StopMissingRow, true
			case visible == nil || visible.getKind() == kindTombstone:
				s.skipCount++
			case !s.output.AddVersion(visible.getKey(), visible.getVersion()):
				return StopComplete, true
			}
		}
		index += len(rows)
	}
	if deletedCount > found.getKeyCount()/2 {
		s.cache.discardRun(found)
	}
	return StopComplete, false
}

// findListedRows sets rows[i] to the newest version of the key at firstIndex + i of found, or to nil.
// It takes the run's hints where they are current, and otherwise searches the hash table and updates them.
func (s *scan) findListedRows(found run, firstIndex int, rows []*record) {
	c, hints := s.cache, found.getHints()[firstIndex:]
	for offset := range rows {
		rows[offset] = nil
		if address := arena.Address(hints[offset].Load()); c.memory.IsValid(address) {
			rows[offset] = getRecord(c.memory, address)
			prefetch.LoadObject(rows[offset])
		}
	}
	var offsetBuffer [scanGroupSize]uint8
	staleOffsets := offsetBuffer[:0]
	for offset, hinted := range rows {
		if hinted != nil && hinted.isLive() {
			hinted.markReferenced()
		} else {
			staleOffsets = append(staleOffsets, uint8(offset))
		}
	}
	for start := 0; start < len(staleOffsets); start += prefetch.GroupSize { // slices.Chunk would move offsetBuffer to the heap
		offsets := staleOffsets[start:min(start+prefetch.GroupSize, len(staleOffsets))]
		var keys [prefetch.GroupSize][]byte
		var hashes [prefetch.GroupSize]keyHash
		for i, offset := range offsets {
			keys[i] = found.getListedKey(firstIndex + int(offset))
		}
		c.table.prefetchRows(keys[:len(offsets)], &hashes)
		for i, offset := range offsets {
			slot, address := c.table.findRow(hashes[i], keys[i])
			if rows[offset] = nil; slot != nil {
				rows[offset] = getRecord(c.memory, address)
				rows[offset].markReferenced()
			}
			hints[offset].Store(uint64(address))
		}
	}
}

// findVisibleRows replaces each newest version by the visible one, or by nil if there is none or if it sets isMissing.
// It returns the number of keys whose newest version is a visible tombstone.
func (s *scan) findVisibleRows(rows []*record, isMissing *[scanGroupSize]bool) (deletedCount int) {
	var offsetBuffer [scanGroupSize]uint8
	newerOffsets := offsetBuffer[:0]
	for offset, newest := range rows {
		switch isMissing[offset] = newest == nil; {
		case newest == nil:
		case newest.timestamp > s.at:
			newerOffsets = append(newerOffsets, uint8(offset))
		case newest.getKind() == kindTombstone:
			deletedCount++
		}
	}
	for start := 0; start < len(newerOffsets); start += MaxLookupCount {
		offsets := newerOffsets[start:min(start+MaxLookupCount, len(newerOffsets))]
		var lookups [MaxLookupCount]Lookup
		var pending [MaxLookupCount]uint8
		for i, offset := range offsets {
			lookups[i], pending[i] = Lookup{At: s.at, current: rows[offset]}, uint8(i)
		}
		s.cache.finishLookups(lookups[:], pending[:len(offsets)])
		for i, offset := range offsets {
			rows[offset], isMissing[offset] = lookups[i].current, !lookups[i].IsCached
		}
	}
	return deletedCount
}

// discardRun removes a run that lists mostly deleted keys, so that the next scan loads one without them.
func (c *Cache) discardRun(stale run) {
	if c.mutex.TryLock() {
		defer c.publishAndUnlock()
		if c.memory.IsValid(stale.address) && stale.isLive() {
			c.removeRunLocked(stale.address)
		}
	}
}
