package mvcc

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// warmUpTimestamp makes a load take only each key's newest version. Later writes extend the row.
const warmUpTimestamp = hlc.MaxTimestamp - 1

// LoadRun caches the rows and the list of the first few hundred keys of span, unless that list is cached.
// It returns the part of span that is left, if there is one: all of it while the cache is at its limit of concurrent run fills.
// It reads the disk, and the store must have a cache.
func (s *Store) LoadRun(span meta.Span) (rest meta.Span, hasRest bool, err error) {
	next, isCached := s.cache.FindRunEnd(span.Start, warmUpTimestamp)
	if !isCached {
		loaded, err := s.fillRun(span, warmUpTimestamp, runLimits{keyCount: maxRunKeyCount, reloadsDiscardedRows: true})
		if err != nil || !loaded.isStarted {
			return span, err == nil, err
		}
		if next = loaded.nextKey; next == nil {
			next = loaded.spanEnd
		}
	}
	return meta.Span{Start: next, End: span.End}, len(next) > 0 && span.EndsAfter(next), nil
}

// loadMissingRows loads those of keys that the cache lacks, without marking any row as read.
func (s *Store) loadMissingRows(keys [][]byte, at hlc.Timestamp) error {
	loader := rowLoader{store: s, at: at}
	for _, key := range keys {
		if loader.err == nil && !s.cache.HasVersion(key, at) && s.cache.HasCapacity() {
			loader.loadVersion(key)
		}
	}
	return loader.closeLoader()
}

// MaxRestoredKeyCount bounds the keys of RestoreRows. They are read from one view of storage, and a row
// is discarded if a key with a similar hash has been written since that view.
const MaxRestoredKeyCount = 64

// RestoreRows caches the rows of keys, which it loads fastest in ascending order. It then reads them, so that
// they stay in the working set. The store must have a cache.
func (s *Store) RestoreRows(keys [][]byte) error {
	if err := s.getKeys(keys, warmUpTimestamp, &meta.Lifetime{}, 0, nil); err != nil {
		return err
	}
	// The first read was a miss, and only a hit marks a row as read.
	return s.getKeys(keys, warmUpTimestamp, &meta.Lifetime{}, 0, nil)
}

// RestoreRun is RestoreRows for the run that starts at start.
func (s *Store) RestoreRun(start []byte) error {
	span := meta.Span{Start: start}
	_, _, err := s.LoadRun(span)
	s.cache.Scan(span, warmUpTimestamp, &rowcache.ScanOutput{Rows: &meta.Lifetime{}, RowLimit: 1})
	return err
}
