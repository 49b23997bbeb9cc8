package mvcc

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc/ring"
)

// maxRunFillsPerRead keeps one large read from flushing the cache or paying twice for all its rows.
const maxRunFillsPerRead = 4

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
	isCacheOnly       bool
	// cursor is opened by the first miss, after the cache's commitCount had the value viewCount.
	cursor    *history.Cursor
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
	return cmp.Or(r.cursor.Close(), r.err)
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
			if v := r.getKey(hashes[index], key); !v.IsTombstone {
				rows.WriteRow(key, v.Value, v.Timestamp)
			}
		}
		keys = keys[len(group):]
	}
}

// getKey returns key's visible version, or a tombstone.
func (r *cachedRead) getKey(hash keyHash, key []byte) history.Version {
	newest, _ := r.findRow(hash, key)
	if newest == nil {
		found, isCovered := r.findRun(key)
		if isCovered && found.isValidAt(r.at) && !found.hasKey(key) {
			return history.Version{IsTombstone: true}
		}
		if !isCovered && r.remainingRunFills > 0 && r.cache.isWarming.Load() {
			r.remainingRunFills--
			r.store.requestReadAhead(key, r.at, false)
		}
	}
	return r.getVisible(newest, key)
}

// findRow returns the newest version of key's row and its address, or nil and zero.
func (r *cachedRead) findRow(hash keyHash, key []byte) (*record, ring.Address) {
	slot, address := r.cache.table.findRow(hash, key, r.pin.Tail)
	if slot == nil {
		return nil, 0
	}
	newest := getRecord(r.cache.ring, address)
	newest.markReferenced()
	return newest, address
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
	isStarted, r.err = r.cache.fillRun(r.store.versions, span, r.at, limits)
	return isStarted
}

// getVisible returns the visible version of key, whose row starts at newest if it has one.
func (r *cachedRead) getVisible(newest *record, key []byte) history.Version {
	if newest != nil {
		if visible := newest.findVisible(r.cache.ring, r.at, r.pin.Tail); visible != nil {
			return visible.getVersion()
		}
	}
	return r.readEngine(key, newest == nil)
}

func (r *cachedRead) readEngine(key []byte, fillsRow bool) history.Version {
	if r.isCacheOnly {
		r.err = ErrNotCached
		return history.Version{IsTombstone: true}
	}
	r.missCount++
	r.cache.engineReadCount.Add(1)
	if r.cursor == nil && r.err == nil {
		r.viewCount = r.cache.commitCount.Load()
		r.cursor, r.err = r.store.versions.OpenCursor(meta.Span{})
	}
	if r.err != nil {
		return history.Version{IsTombstone: true}
	}
	if fillsRow {
		if visible, isLoaded := r.fillRow(key); isLoaded {
			return visible
		}
	}
	if !r.cursor.SeekVersion(key, r.at) {
		return history.Version{IsTombstone: true}
	}
	return r.cursor.Version
}

// fillRow loads key's row, and returns the visible version if the row reaches it.
func (r *cachedRead) fillRow(key []byte) (visible history.Version, isLoaded bool) {
	if r.loaded != nil {
		r.loaded.releaseRows()
	}
	r.loaded = acquireLoadedRows()
	r.cursor.SeekVersion(key, hlc.MaxTimestamp)
	visible, isLoaded = r.loaded.loadRow(r.cursor, key, r.at)
	if r.err = r.cursor.Err(); r.err != nil {
		return history.Version{IsTombstone: true}, true
	}
	// One row is not worth waiting for, or delaying a commit for.
	if r.cache.mutex.TryLock() {
		r.cache.fillRowsLocked(r.loaded, r.viewCount)
		r.cache.publishAndUnlock()
	}
	return visible, isLoaded
}
