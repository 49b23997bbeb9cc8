// Package mvcc stores timestamped versions of keys in an engine, and reads them at any timestamp.
//
// Keys and values are arbitrary bytes, possibly empty. Timestamps of versions are positive.
// Batches are used by one thread at a time; everything else is safe for concurrent use.
package mvcc

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/meta"
)

// Store is the versioned view of one engine. All writes of versions must go through one Store.
type Store struct {
	storage      engine.Engine
	cache        *cache // nil if there is none
	readAhead    readAheadQueue
	replacements replacementHistory
}

// NewStore returns a store that reads everything from storage.
func NewStore(storage engine.Engine) *Store { return &Store{storage: storage} }

// NewCachedStore returns a store that keeps recently read keys in cacheBytes of memory, which becomes resident
// as it fills. Its answers are those of storage, except that it may still serve versions that were collected.
// startTask runs the read-ahead that warms the cache, and takes its page faults. Its tasks must end before storage is closed.
func NewCachedStore(storage engine.Engine, cacheBytes int64, startTask StartTaskFunc) (*Store, error) {
	if cacheBytes < MinCacheBytes {
		return nil, fmt.Errorf("cacheBytes %d is below the minimum %d", cacheBytes, MinCacheBytes)
	}
	cache, err := newCache(int(cacheBytes), startTask)
	if err != nil {
		return nil, fmt.Errorf("create a read cache of %d bytes: %w", cacheBytes, err)
	}
	requests := make(chan readAheadRequest, maxReadAheadCount)
	return &Store{storage: storage, cache: cache, readAhead: readAheadQueue{requests: requests}}, nil
}

// GetCacheStats returns zeros for a store without a cache.
func (s *Store) GetCacheStats() CacheStats {
	if s.cache == nil {
		return CacheStats{}
	}
	return s.cache.getStats()
}

// ScanLocal visits, in order, the local keys that start with prefix, until visit returns an error.
// key and value are valid only during the visit.
func (s *Store) ScanLocal(prefix []byte, visit func(key, value []byte) error) error {
	lower := appendLocalKey(nil, prefix)
	iterator, err := s.storage.NewIterator(lower, []byte{engine.PrefixLocal + 1})
	if err != nil {
		return err
	}
	for isValid := iterator.SeekGE(lower); isValid && bytes.HasPrefix(iterator.Key(), lower); isValid = iterator.Next() {
		if err = visit(iterator.Key()[1:], iterator.Value()); err != nil {
			break
		}
	}
	return cmp.Or(iterator.Close(), err)
}

// GetEngineBatch returns the batch that Commit commits, for keys that have none of this package's prefixes.
func (b *Batch) GetEngineBatch() engine.Batch { return b.inner }

func appendLocalKey(buffer, key []byte) []byte {
	return append(append(buffer, engine.PrefixLocal), key...)
}

// MeasureSpan returns the size of all versions in span, and the key that divides it most evenly.
// middleKey is nil if span holds fewer than two keys. It reads the whole span, so call it in the background.
func (s *Store) MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	c, err := openCursor(s.storage, span)
	if err != nil {
		return 0, nil, err
	}
	for c.seekKey(span.Start); c.isValid; c.moveToNextVersion() {
		sizeBytes += GetVersionSize(c.key, c.value)
	}
	leftBytes, bestImbalance := int64(0), sizeBytes
	for c.seekKey(span.Start); c.isValid; c.moveToNextVersion() {
		if c.isNewKey && leftBytes > 0 {
			imbalance := max(2*leftBytes-sizeBytes, sizeBytes-2*leftBytes)
			if imbalance >= bestImbalance {
				break
			}
			bestImbalance, middleKey = imbalance, append(middleKey[:0], c.key...)
		}
		leftBytes += GetVersionSize(c.key, c.value)
	}
	return sizeBytes, middleKey, c.closeIterator()
}
