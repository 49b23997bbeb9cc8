// Package mvcc reads keys at any timestamp, through a cache of rows in front of a history.Store.
//
// Keys and values are arbitrary bytes, possibly empty. Timestamps of versions are positive.
// The batch belongs to one thread; everything else is safe for concurrent use.
package mvcc

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// Store is a history.Store with a read cache. All writes of versions must go through it.
type Store struct {
	versions  *history.Store
	cache     *cache // nil if there is none
	readAhead readAheadQueue
}

// NewStore returns a store that reads everything from versions.
func NewStore(versions *history.Store) *Store { return &Store{versions: versions} }

// NewCachedStore returns a store that keeps recently read keys in cacheBytes of memory, which becomes resident
// as it fills. Its answers are those of versions, except that it may still serve versions that were collected.
// startTask runs the read-ahead that warms the cache, and takes its page faults. Its tasks must end before the engine is closed.
func NewCachedStore(versions *history.Store, cacheBytes int64, startTask StartTaskFunc) (*Store, error) {
	if cacheBytes < MinCacheBytes {
		return nil, fmt.Errorf("cacheBytes %d is below the minimum %d", cacheBytes, MinCacheBytes)
	}
	cache, err := newCache(int(cacheBytes), startTask)
	if err != nil {
		return nil, fmt.Errorf("create a read cache of %d bytes: %w", cacheBytes, err)
	}
	requests := make(chan readAheadRequest, maxReadAheadCount)
	return &Store{versions: versions, cache: cache, readAhead: readAheadQueue{requests: requests}}, nil
}

// GetCacheStats returns zeros for a store without a cache.
func (s *Store) GetCacheStats() CacheStats {
	if s.cache == nil {
		return CacheStats{}
	}
	return s.cache.getStats()
}

// cloneKey returns a copy that is not nil even for the empty key.
func cloneKey(key []byte) []byte { return append([]byte{}, key...) }

// MeasureSpan returns the size of all versions in span, and the key that divides it most evenly.
// middleKey is nil if span holds fewer than two keys. It reads the whole span, so call it in the background.
func (s *Store) MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	c, err := s.versions.OpenCursor(span)
	if err != nil {
		return 0, nil, err
	}
	for c.SeekKey(span.Start); c.IsValid; c.MoveToNextVersion() {
		sizeBytes += history.GetVersionSize(c.Key, c.Value)
	}
	leftBytes, bestImbalance := int64(0), sizeBytes
	for c.SeekKey(span.Start); c.IsValid; c.MoveToNextVersion() {
		if c.IsNewKey && leftBytes > 0 {
			imbalance := max(2*leftBytes-sizeBytes, sizeBytes-2*leftBytes)
			if imbalance >= bestImbalance {
				break
			}
			bestImbalance, middleKey = imbalance, append(middleKey[:0], c.Key...)
		}
		leftBytes += history.GetVersionSize(c.Key, c.Value)
	}
	return sizeBytes, middleKey, c.Close()
}
