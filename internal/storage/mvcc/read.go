package mvcc

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// ErrNotCached ends a read that may not wait, and needs the disk.
var ErrNotCached = blockio.ErrWouldBlock

// Get writes to rows the keys that exist at the timestamp at, in the order of keys.
// After an error, discard the rows written.
func (s *Store) Get(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) error {
	return s.ReadKeys(&meta.Read{Keys: keys}, at, rows)
}

// ReadKeys is Get with the keys and the options of read. With IsCacheOnly, it may return ErrNotCached.
func (s *Store) ReadKeys(read *meta.Read, at hlc.Timestamp, rows meta.RowWriter) error {
	if read.IsCacheOnly && read.Blocks == nil {
		return s.GetCached(read.Keys, at, rows)
	}
	readAheadCount := 0
	if read.Blocks.IsFirstAttempt() {
		readAheadCount = maxRunFillsPerRead
	}
	return s.getKeys(read.Keys, at, rows, readAheadCount, read.Blocks)
}

// getKeys reads from the cache what it can, and loads the rest. Up to readAheadCount misses have their neighbours loaded too.
func (s *Store) getKeys(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter, readAheadCount int, blocks *blockio.Set) error {
	loader := rowLoader{store: s, at: max(at, 0), blocks: blocks, hasOneKey: len(keys) == 1}
	for groupLength := rowcache.MaxLookupCount; len(keys) > 0 && loader.err == nil; {
		group := keys[:min(len(keys), groupLength)]
		cachedCount := 0
		if !loader.hasOneKey || blocks.IsFirstAttempt() { // Otherwise the key has just missed, and its block is loaded.
			cachedCount = s.getCachedPrefix(group, loader.at, rows)
		}
		if keys = keys[cachedCount:]; cachedCount == len(group) {
			groupLength = min(2*groupLength, rowcache.MaxLookupCount)
			continue
		}
		key := keys[0]
		keys, groupLength = keys[1:], cachedCount+1 // The lookups after a miss are repeated.
		if readAheadCount > 0 && s.cache != nil && s.cache.HasCapacity() && !s.cache.HasRun(key, loader.at) {
			readAheadCount--
			s.requestReadAhead(key, loader.at, false)
		}
		if v := loader.loadVersion(key); !v.IsAbsentAt(loader.at) {
			rows.WriteRow(key, v.Value, v.Timestamp, v.ExpiresAt)
		}
	}
	return loader.closeLoader()
}

// getCachedPrefix writes the rows of up to rowcache.MaxLookupCount keys, and returns how many precede the first that is not cached.
func (s *Store) getCachedPrefix(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) int {
	if s.cache == nil {
		return 0
	}
	var lookups []rowcache.Lookup
	if len(keys) == 1 { // spares most reads the zeroing of the larger array
		lookups = make([]rowcache.Lookup, 1)
	} else {
		lookups = make([]rowcache.Lookup, rowcache.MaxLookupCount)[:len(keys)]
	}
	for index, key := range keys {
		lookups[index] = rowcache.Lookup{Key: key, At: at}
	}
	reader := s.cache.OpenReader()
	defer reader.Close()
	reader.FindVersions(lookups)
	for index := range lookups {
		if !lookups[index].IsCached {
			return index
		}
		if value, timestamp, expiresAt := lookups[index].GetRow(); timestamp != 0 {
			rows.WriteRow(keys[index], value, timestamp, expiresAt)
		}
	}
	return len(keys)
}

// GetCached is Get for a caller that must not wait for the disk. It may return ErrNotCached.
func (s *Store) GetCached(keys [][]byte, at hlc.Timestamp, rows meta.RowWriter) error {
	for group := range slices.Chunk(keys, rowcache.MaxLookupCount) {
		if s.getCachedPrefix(group, max(at, 0), rows) < len(group) {
			return ErrNotCached
		}
	}
	return nil
}

// GetVersionLifetime describes the version of key that a read at the timestamp at returns.
func (s *Store) GetVersionLifetime(key []byte, at hlc.Timestamp) (meta.Lifetime, error) {
	var row meta.Lifetime
	err := s.getKeys([][]byte{key}, at, &row, 0, nil) // the caller is applying a write, so load no neighbours
	return row, err
}

// FindCachedVersionLifetime is GetVersionLifetime for a caller that must not wait for the disk.
func (s *Store) FindCachedVersionLifetime(key []byte, at hlc.Timestamp) (row meta.Lifetime, isCached bool) {
	err := s.GetCached([][]byte{key}, at, &row)
	return row, err == nil
}

// rowLoader serves the cache misses of one read from the engine, and fills the cache.
type rowLoader struct {
	store  *Store
	at     hlc.Timestamp
	blocks *blockio.Set
	// hasOneKey is true if all attempts of the read look up the same key, and no other.
	hasOneKey bool
	// isBlocked is true once a key has needed the disk, in an attempt that may not wait.
	isBlocked bool
	// The first miss acquires rows, if there is a cache, and then opens cursor.
	rows   *rowcache.Rows
	cursor *history.LookupCursor
	err    error
}

// loadVersion returns key's visible version, which may have expired, or a tombstone. It is valid until the next call.
// It is meaningless if closeLoader returns an error.
func (l *rowLoader) loadVersion(key []byte) history.Version {
	if l.cursor == nil {
		if l.rows == nil && l.store.cache != nil {
			l.rows = l.store.cache.AcquireRows(l.at)
			l.rows.IsPopular = l.at == warmUpTimestamp
		}
		if l.cursor, l.err = l.store.reader.OpenLookupCursor(); l.err != nil {
			return history.Version{IsTombstone: true}
		}
		l.cursor.SetBlocks(l.blocks)
	}
	visible := l.lookUpVersion(key)
	if l.err = l.cursor.Err(); errors.Is(l.err, ErrNotCached) {
		// The next keys get a new cursor and request their blocks too, so that all are loaded together.
		_ = l.cursor.Close() // The engine keeps any other error.
		l.cursor, l.err, l.isBlocked = nil, nil, true
		return history.Version{IsTombstone: true}
	}
	l.store.engineReadCount.Add(1)
	return visible
}

func (l *rowLoader) lookUpVersion(key []byte) history.Version {
	cache := l.store.cache
	var bookmark *blockio.Bookmark
	if l.hasOneKey && l.blocks != nil {
		bookmark = &l.blocks.Bookmark
	}
	l.cursor.SelectKey(key, bookmark)
	// The cache would not keep a version that was overwritten long ago, so such a read seeks it directly.
	if cache != nil && l.seekCacheableRow(key) {
		l.rows.Clear()
		visible, isLoaded := loadRow(l.rows, &l.cursor.Cursor, key, l.at)
		if l.cursor.Err() != nil {
			return history.Version{IsTombstone: true}
		}
		if cache.TryFillRows(l.rows); isLoaded {
			return visible
		}
	}
	if !l.cursor.SeekVersion(key, l.at) {
		return history.Version{IsTombstone: true}
	}
	return l.cursor.Version
}

// seekCacheableRow moves to key's newest version, if it has one. It returns false if that is, or probably is, beyond maxFillAge.
func (l *rowLoader) seekCacheableRow(key []byte) bool {
	maxTimestamp := min(l.at, hlc.MaxTimestamp.Add(-maxFillAge)).Add(maxFillAge)
	if l.cursor.IsProbablyWrittenAfter(key, maxTimestamp) {
		return false
	}
	return !l.cursor.SeekNewest(key) || l.cursor.Timestamp <= maxTimestamp
}

func (l *rowLoader) closeLoader() error {
	if l.rows != nil {
		l.rows.Release()
	}
	if l.cursor != nil {
		l.err = cmp.Or(l.cursor.Close(), l.err)
	}
	if l.err == nil && l.isBlocked {
		return ErrNotCached
	}
	return l.err
}
