package mvcc

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"
)

const (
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

// scanSpan scans from one run to the next, and hands the rest to the engine where that is faster.
func (r *cachedRead) scanSpan(span meta.Span, output *scanOutput) {
	for r.err == nil && span.EndsAfter(span.Start) {
		found, isCovered := r.findRun(span.Start)
		if r.isCacheOnly && (!isCovered || !found.isValidAt(r.at)) {
			r.err = ErrNotCached
			return
		}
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
	var group [scanGroupSize]*record
	deletedCount := 0
	for index < endIndex {
		rows := group[:min(endIndex-index, min(max(output.remainingRows, 0), scanGroupSize-1)+1)]
		r.findListedRows(found, index, rows)
		for _, newest := range rows[:min(len(rows), scanLookaheadCount)] {
			newest.prefetchBytes()
		}
		for offset, newest := range rows {
			if offset+scanLookaheadCount < len(rows) {
				rows[offset+scanLookaheadCount].prefetchBytes()
			}
			var isContinued bool
			switch {
			case newest == nil || newest.timestamp > r.at:
				key := found.getListedKey(index + offset)
				if r.missCount >= maxScanMissCount {
					return key, true
				}
				isContinued = output.addVersion(key, r.getVisible(newest, key))
			case newest.kind == kindTombstone:
				deletedCount++
				continue
			default:
				isContinued = output.addRow(newest.getKey(), newest.getValue(), newest.timestamp)
			}
			if !isContinued {
				return nil, false
			}
		}
		index += len(rows)
	}
	if deletedCount > found.getKeyCount()/2 {
		r.cache.discardRun(found)
	}
	return nextKey, hasMore
}

// findListedRows sets rows[i] to the newest version of the key at firstIndex + i of found, or to nil.
// It takes the run's hints where they are current, and otherwise searches the hash table and updates them.
func (r *cachedRead) findListedRows(found run, firstIndex int, rows []*record) {
	hints := found.getHints()[firstIndex:]
	for offset := range rows {
		rows[offset] = nil
		if address := ring.Address(hints[offset].Load()); address >= r.pin.Tail {
			rows[offset] = getRecord(r.cache.ring, address)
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
	for offsets := range slices.Chunk(staleOffsets, prefetchCount) {
		var keys [prefetchCount][]byte
		var hashes [prefetchCount]keyHash
		for i, offset := range offsets {
			keys[i] = found.getListedKey(firstIndex + int(offset))
		}
		r.cache.prefetchKeys(keys[:len(offsets)], &hashes, r.pin.Tail)
		for i, offset := range offsets {
			var address ring.Address
			rows[offset], address = r.findRow(hashes[i], keys[i])
			hints[offset].Store(uint64(address))
		}
	}
}

// discardRun removes a run that lists mostly deleted keys, so that the next scan loads one without them.
func (c *cache) discardRun(stale run) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	if stale.address >= c.ring.GetTail() && stale.isLive() {
		c.removeRunLocked(stale.address)
	}
}
