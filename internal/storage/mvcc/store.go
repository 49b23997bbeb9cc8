// Package mvcc reads keys at any timestamp, through a cache of rows in front of a history.Store.
//
// Keys and values are arbitrary bytes, possibly empty. Timestamps of versions are positive.
// The batch belongs to one thread; everything else is safe for concurrent use.
package mvcc

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// Store is a history.Store with a read cache. All writes of versions must go through it.
type Store struct {
	versions      *history.Store
	reader        history.Reader
	cache         *rowcache.Cache // nil if there is none
	startTask     rowcache.StartTaskFunc
	readAhead     readAheadQueue
	invalidations invalidationQueue
	absences      absenceSamples
	_             [128]byte // keeps the counters out of the cache lines that every read needs

	engineReadCount atomic.Uint64
	// uncoveredScanCount counts the scans that found no run in a full cache.
	uncoveredScanCount atomic.Uint64
}

// NewStore returns a store that reads everything from versions.
func NewStore(versions *history.Store) *Store {
	return &Store{versions: versions, reader: versions.GetReader()}
}

// NewCachedStore returns a store that keeps recently read keys in up to cacheBytes of memory, which becomes resident
// as it fills. Its answers are those of versions, except that it may still serve versions that were collected.
// startTask runs the cache's background work. Its tasks must end before Close, which precedes closing the engine.
func NewCachedStore(versions *history.Store, cacheBytes int64, startTask rowcache.StartTaskFunc) (*Store, error) {
	cache, err := rowcache.New(cacheBytes, startTask)
	if err != nil {
		return nil, fmt.Errorf("create a read cache of %d bytes: %w", cacheBytes, err)
	}
	requests := make(chan readAheadRequest, maxReadAheadCount)
	return &Store{versions: versions, reader: versions.GetReader(), cache: cache, startTask: startTask, readAhead: readAheadQueue{requests: requests}}, nil
}

// RunWithoutCache must precede any other use of the store. The cache stays empty, so the changes of run need no invalidation.
func (s *Store) RunWithoutCache(run func() error) error {
	cache := s.cache
	defer func() { s.cache = cache }()
	s.cache = nil
	return run()
}

// GetCache returns the cache, or nil, for reads that need nothing else and for changes of its limit.
func (s *Store) GetCache() *rowcache.Cache { return s.cache }

// CacheStats describes a store's cache.
type CacheStats struct {
	rowcache.Stats
	// EngineReadCount is the number of key lookups and span reads that went to the engine.
	EngineReadCount uint64
	// HasColdSpans is true until the rows that snapshots have brought are loaded, as far as there is capacity.
	HasColdSpans bool
}

// GetCacheStats returns zeros for a store without a cache.
func (s *Store) GetCacheStats() CacheStats {
	if s.cache == nil {
		return CacheStats{}
	}
	return CacheStats{Stats: s.cache.GetStats(), EngineReadCount: s.engineReadCount.Load(), HasColdSpans: s.hasColdSpans()}
}

// cloneKey returns a copy that is not nil even for the empty key.
func cloneKey(key []byte) []byte { return append([]byte{}, key...) }

// FindFirstKey returns the lowest key in span that has a version, or nil.
func (s *Store) FindFirstKey(span meta.Span) (key []byte, err error) {
	c, err := s.reader.OpenStoredCursor(span)
	if err != nil {
		return nil, err
	}
	if c.SeekKey(span.Start); c.IsValid {
		key = append(key, c.Key...)
	}
	return key, c.Close()
}

// FindSecondKey returns the key after that of FindFirstKey, or nil.
func (s *Store) FindSecondKey(span meta.Span) ([]byte, error) {
	first, err := s.FindFirstKey(span)
	if span.Start = slices.Concat(first, []byte{0}); first == nil || !span.ContainsKey(span.Start) {
		return nil, err
	}
	second, secondErr := s.FindFirstKey(span)
	return second, cmp.Or(err, secondErr)
}

// ListTimestamps returns those of the versions and range tombstones in span from oldest on.
// It may omit those at or below the collection threshold. It blocks.
func (s *Store) ListTimestamps(span meta.Span, oldest hlc.Timestamp) (timestamps []hlc.Timestamp, err error) {
	c, err := s.reader.OpenChangeCursor(span, oldest-1, hlc.MaxTimestamp)
	if err != nil {
		return nil, err
	}
	for c.SeekKey(span.Start); c.IsValid; {
		if c.Timestamp < oldest {
			c.MoveToNextKey()
			continue
		}
		timestamps = append(timestamps, c.Timestamp)
		c.MoveToNextVersion()
	}
	for _, t := range c.ListRangeTombstones() {
		if t.Timestamp >= oldest {
			timestamps = append(timestamps, t.Timestamp)
		}
	}
	return timestamps, c.Close()
}
