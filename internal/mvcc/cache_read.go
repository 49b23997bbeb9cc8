package mvcc

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/mvcc/ring"
	"github.com/tidemark-db/tidemark/internal/prefetch"
)

const (
	// maxRunFillsPerRead keeps one large read from flushing the cache or paying twice for all its rows.
	maxRunFillsPerRead = 4
	// maxScanMissCount is how many rows a scan looks up in the engine before it scans the rest there.
	maxScanMissCount = 8
	// scanAdmissionInterval is the share of scans that may fill a full cache. A fill triples the cost of a scan,
	// and only spans that are scanned repeatedly repay it.
	scanAdmissionInterval = 8
	// minRunKeyCount keeps short scans from cutting the key space into tiny runs.
	minRunKeyCount = 32
	// A scan looks up scanGroupSize keys together, and prefetches each value scanLookaheadCount rows before it copies it.
	scanGroupSize, scanLookaheadCount = 128, 8
)

// cachedRead is one read through the cache. Where the cache has no answer, it reads the engine and fills the cache.
// A version that it returns is valid until its next call.
type cachedRead struct {
	store *Store
	cache *cache
	pin   ring.Pin
	at    hlc.Timestamp

	remainingRunFills int
	missCount         int
	hasFilledRun      bool
	// cursor is opened by the first miss, after the cache's commitCount had the value viewCount.
	cursor    *cursor
	viewCount uint64
	loaded    *loadedRows
	err       error
}

func (s *Store) startCachedRead(at hlc.Timestamp, maxRunFills int) cachedRead {
	return cachedRead{store: s, cache: s.cache, pin: s.cache.ring.Pin(), at: max(at, 0), remainingRunFills: maxRunFills}
}

func (r *cachedRead) finishRead() error {
	r.pin.Release()
	if r.loaded != nil {
		r.loaded.releaseRows()
	}
	if r.cursor == nil {
		return r.err
	}
	return cmp.Or(r.cursor.closeIterator(), r.err)
}

// PrefetchKeys loads the cached rows of keys into the processor's cache, with their misses overlapped.
func (s *Store) PrefetchKeys(keys [][]byte) {
	if s.cache == nil {
		return
	}
	pin := s.cache.ring.Pin()
	defer pin.Release()
	var hashes [prefetchCount]keyHash
	for len(keys) > 0 {
		keys = keys[len(s.cache.prefetchKeys(keys, &hashes, pin.Tail)):]
	}
}

// prefetchKeys hashes and prefetches the first keys, and returns them.
func (c *cache) prefetchKeys(keys [][]byte, hashes *[prefetchCount]keyHash, tail ring.Address) [][]byte {
	keys = keys[:min(len(keys), prefetchCount)]
	for index, key := range keys {
		hashes[index] = hashKey(key)
	}
	c.table.prefetchRows(hashes[:len(keys)], tail)
	return keys
}

func (r *cachedRead) getKeys(keys [][]byte, rows meta.RowWriter) {
	var hashes [prefetchCount]keyHash
	for len(keys) > 0 && r.err == nil {
		group := r.cache.prefetchKeys(keys, &hashes, r.pin.Tail)
		for index, key := range group {
			if v := r.getKey(hashes[index], key); !v.isTombstone {
				rows.WriteRow(key, v.value, v.timestamp)
			}
		}
		keys = keys[len(group):]
	}
}

// getKey returns key's visible version, or a tombstone.
func (r *cachedRead) getKey(hash keyHash, key []byte) version {
	newest := r.findRow(hash, key)
	if newest == nil {
		found, isCovered := r.findRun(key)
		if isCovered && found.isValidAt(r.at) && !found.hasKey(key) {
			return version{isTombstone: true}
		}
		if !isCovered && r.remainingRunFills > 0 && r.cache.isWarming.Load() {
			r.remainingRunFills--
			r.store.requestReadAhead(key, r.at, false)
		}
	}
	return r.getVisible(newest, key)
}

// findRow returns the newest version of key's row, or nil.
func (r *cachedRead) findRow(hash keyHash, key []byte) *record {
	slot, address := r.cache.table.findRow(hash, key, r.pin.Tail)
	if slot == nil {
		return nil
	}
	newest := getRecord(r.cache.ring, address)
	newest.markReferenced()
	return newest
}

func (r *cachedRead) findRun(key []byte) (run, bool) {
	found, isFound := r.cache.runs.findRun(r.cache.runs.published.Load(), key)
	if isFound {
		found.markReferenced()
	}
	return found, isFound
}

// fillRun tries to load a run, and returns false if it did not start.
func (r *cachedRead) fillRun(span meta.Span, limits runLimits) (isStarted bool) {
	if r.remainingRunFills == 0 || r.err != nil {
		return false
	}
	r.remainingRunFills--
	isStarted, r.err = r.cache.fillRun(r.store.storage, span, r.at, limits)
	return isStarted
}

// getVisible returns the visible version of key, whose row starts at newest if it has one.
func (r *cachedRead) getVisible(newest *record, key []byte) version {
	if newest != nil {
		if visible := newest.findVisible(r.cache.ring, r.at, r.pin.Tail); visible != nil {
			return visible.getVersion()
		}
	}
	return r.readEngine(key, newest == nil)
}

func (r *cachedRead) readEngine(key []byte, fillsRow bool) version {
	r.missCount++
	r.cache.engineReadCount.Add(1)
	if r.cursor == nil && r.err == nil {
		r.viewCount = r.cache.commitCount.Load()
		r.cursor, r.err = openCursor(r.store.storage, meta.Span{})
	}
	if r.err != nil {
		return version{isTombstone: true}
	}
	if fillsRow {
		if visible, isLoaded := r.fillRow(key); isLoaded {
			return visible
		}
	}
	if !r.cursor.seekVersion(key, r.at) {
		return version{isTombstone: true}
	}
	return r.cursor.version
}

// fillRow loads key's row, and returns the visible version if the row reaches it.
func (r *cachedRead) fillRow(key []byte) (visible version, isLoaded bool) {
	if r.loaded != nil {
		r.loaded.releaseRows()
	}
	r.loaded = acquireLoadedRows()
	r.cursor.seekVersion(key, hlc.MaxTimestamp)
	visible, isLoaded = r.loaded.loadRow(r.cursor, key, r.at)
	if r.err = r.cursor.getError(); r.err != nil {
		return version{isTombstone: true}, true
	}
	// One row is not worth waiting for, or delaying a commit for.
	if r.cache.mutex.TryLock() {
		r.cache.fillRowsLocked(r.loaded, r.viewCount)
		r.cache.publishAndUnlock()
	}
	return visible, isLoaded
}

// scanSpan scans from one run to the next, and hands the rest to the engine where that is faster.
func (r *cachedRead) scanSpan(span meta.Span, output *scanOutput) {
	for r.err == nil && span.EndsAfter(span.Start) {
		found, isCovered := r.findRun(span.Start)
		// A short scan would load a tiny run, or wait for rows that it does not need.
		if !isCovered && output.remainingRows < maxRunKeyCount && r.cache.isWarming.Load() {
			r.store.requestReadAhead(span.Start, r.at, true)
			r.remainingRunFills = 0
		}
		for !isCovered && r.isScanAdmitted() && r.fillRun(span, runLimits{keyCount: r.getRunKeyLimit(output), deletedCount: maxRunDeletedCount}) {
			r.hasFilledRun = true
			// A run of deleted keys costs no more than skipping them in the engine, and takes almost no memory.
			if found, isCovered = r.findRun(span.Start); isCovered && found.getKeyCount() == 0 {
				r.remainingRunFills++
			}
		}
		if !isCovered || !found.isValidAt(r.at) || r.missCount >= maxScanMissCount {
			r.cache.engineReadCount.Add(1)
			r.err = cmp.Or(r.err, r.store.scanEngine(span, r.at, output))
			return
		}
		var hasMore bool
		if span.Start, hasMore = r.scanRun(found, span, output); !hasMore {
			return
		}
	}
}

// isScanAdmitted reports whether the scan may load runs. One that has loaded a run may continue.
func (r *cachedRead) isScanAdmitted() bool {
	return r.cache.isWarming.Load() || r.hasFilledRun || r.cache.uncoveredScanCount.Add(1)%scanAdmissionInterval == 0
}

func (r *cachedRead) getRunKeyLimit(output *scanOutput) int {
	if output.remainingRows >= maxRunKeyCount {
		return maxRunKeyCount
	}
	return max(output.remainingRows+1, minRunKeyCount)
}

// scanRun scans the part of span that found covers, and returns where the scan continues, if it does.
func (r *cachedRead) scanRun(found run, span meta.Span, output *scanOutput) (nextKey []byte, hasMore bool) {
	prefetch.LoadWholeSlice(found.getValue())
	index, _ := found.findKey(span.Start)
	endIndex, nextKey := found.getKeyCount(), found.getSpan().End
	if hasMore = len(nextKey) > 0 && span.EndsAfter(nextKey); !hasMore && len(span.End) > 0 {
		endIndex, _ = found.findKey(span.End)
	}
	var hashes [scanGroupSize]keyHash
	var candidates [scanGroupSize]*record
	deletedCount := 0
	for index < endIndex {
		count := min(endIndex-index, min(max(output.remainingRows, 0), scanGroupSize-1)+1)
		for offset := range count {
			hashes[offset] = hashKey(found.getListedKey(index + offset))
		}
		r.cache.table.findCandidates(hashes[:count], r.pin.Tail, candidates[:])
		for _, candidate := range candidates[:min(count, scanLookaheadCount)] {
			candidate.prefetchBytes()
		}
		for offset, newest := range candidates[:count] {
			if offset+scanLookaheadCount < count {
				candidates[offset+scanLookaheadCount].prefetchBytes()
			}
			key := found.getListedKey(index + offset)
			if r.missCount >= maxScanMissCount {
				return key, true
			}
			if newest != nil && bytes.Equal(newest.getKey(), key) {
				newest.markReferenced()
			} else {
				newest = r.findRow(hashes[offset], key)
			}
			if newest != nil && newest.kind == kindTombstone && newest.timestamp <= r.at {
				deletedCount++
			} else if !output.addVersion(key, r.getVisible(newest, key)) {
				return nil, false
			}
		}
		index += count
	}
	if deletedCount > found.getKeyCount()/2 {
		r.cache.discardRun(found)
	}
	return nextKey, hasMore
}

// discardRun removes a run that lists mostly deleted keys, so that the next scan loads one without them.
func (c *cache) discardRun(stale run) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	if stale.address >= c.ring.GetTail() && stale.flags.Load()&flagLive != 0 {
		c.removeRunLocked(stale.address)
	}
}
