package mvcc

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

const (
	// maxFillVersionCount bounds the versions loaded for one key. Later writes add to them without limit.
	maxFillVersionCount = 16
	// maxFillAge bounds the time between a read and the newest version of a row that it loads.
	maxFillAge = 10 * time.Second
	// A run fill stops after this many keys or bytes. That also bounds what a new key costs the next scan.
	maxRunKeyCount  = 256
	maxRunFillBytes = 256 << 10
	// cachedRowSampleInterval is how often, in keys, the read-ahead of a point read checks that it is useful.
	cachedRowSampleInterval = 16
)

// loadRow copies key's versions from the newest, at which c is if key has any, down to the one visible at the
// timestamp at. If that one is within the limits, loadRow returns it; otherwise c stays on key.
func loadRow(rows *rowcache.Rows, c *history.Cursor, key []byte, at hlc.Timestamp) (visible history.Version, isLoaded bool) {
	rows.AddKey(key)
	startBytes := rows.GetSizeBytes()
	for count, isOnKey := 1, c.IsValid; ; count++ {
		if visible = (history.Version{IsTombstone: true}); isOnKey {
			visible = c.Version
		}
		visible = rows.AddVersion(visible)
		if isLoaded = visible.Timestamp <= at; isLoaded || count == maxFillVersionCount || rows.GetSizeBytes()-startBytes > maxRunFillBytes {
			return visible, isLoaded
		}
		isOnKey = c.MoveToNextVersion() && !c.IsNewKey
	}
}

// runLimits bounds a run fill.
type runLimits struct {
	keyCount int
	// stopsAtCachedRows ends the fill at a sampled key whose row is cached.
	stopsAtCachedRows bool
	// reloadsDiscardedRows loads again the rows that concurrent commits have kept out of the cache.
	reloadsDiscardedRows bool
	// blocks is that of the read that waits for the fill.
	blocks *blockio.Set
	// endsAtEstimate, with blocks, also ends the fill where the base probably has keyCount keys.
	endsAtEstimate bool
}

// loadedRun describes a run fill.
type loadedRun struct {
	// isStarted is false if other fills have made this one unnecessary or too many.
	isStarted, hasVisibleKey bool
	// isUseless is true if the first sample of stopsAtCachedRows ended the fill.
	isUseless bool
	// nextKey is the first key that a limit excluded, or nil. spanEnd is that of the span, or the start of the next run.
	nextKey, spanEnd []byte
	// validFrom is a timestamp from which the keys that were omitted are absent.
	validFrom hlc.Timestamp
}

// fillRun loads a run that starts where span starts, with the rows of its keys, for reads at the timestamp at.
// The run ends with span, at the next run or at a limit.
func (s *Store) fillRun(span meta.Span, at hlc.Timestamp, limits runLimits) (loadedRun, error) {
	fill, span := s.cache.StartRunFill(span, at)
	if fill == nil {
		return loadedRun{}, nil
	}
	rows := s.cache.AcquireRows(at)
	defer rows.Release()
	loaded, err := s.loadRun(rows, span, at, limits)
	if err != nil {
		rows = nil
	} else {
		s.engineReadCount.Add(1)
	}
	s.cache.FinishRunFill(fill, rows, loaded.nextKey, loaded.validFrom)
	if err == nil && limits.reloadsDiscardedRows {
		err = s.loadMissingRows(rows.ListKeys(), at)
	}
	return loaded, err
}

// loadRun loads the rows of span, except those of keys whose newest version is at or below at, and deleted or expired.
func (s *Store) loadRun(rows *rowcache.Rows, span meta.Span, at hlc.Timestamp, limits runLimits) (loadedRun, error) {
	loaded := loadedRun{isStarted: true, spanEnd: span.End}
	// A run that omits a key serves no read before its expiry, and a warm-up's timestamp is beyond every expiry.
	skipAt := at
	if at == warmUpTimestamp {
		skipAt = s.reader.GetNewestWrite()
	}
	c, err := s.reader.OpenScanCursor(span, skipAt)
	if err != nil {
		return loaded, err
	}
	c.ExpectRows(limits.blocks, limits.keyCount)
	if limits.endsAtEstimate {
		loaded.nextKey = c.EndAfterExpectedRows()
	}
	keyCount, listBytes := 0, 0
	for c.SeekKey(span.Start); c.SkipAbsentKeys(); {
		isCached := limits.stopsAtCachedRows && (keyCount+1)%cachedRowSampleInterval == 0 && s.cache.HasVersion(c.Key, at)
		if isCached || keyCount == limits.keyCount || listBytes >= s.cache.GetMaxListBytes() || rows.GetSizeBytes() >= maxRunFillBytes {
			loaded.nextKey, loaded.isUseless = cloneKey(c.Key), isCached && keyCount < cachedRowSampleInterval
			break
		}
		keyCount, listBytes = keyCount+1, listBytes+len(c.Key)+rowcache.ListedKeyBytes
		if oldest, _ := loadRow(rows, c.Cursor, c.Key, at); oldest.Timestamp != 0 { // otherwise c has left the key
			loaded.hasVisibleKey = true
			c.MoveToNextKey()
		}
	}
	loaded.validFrom = c.GetSkippedThrough()
	return loaded, c.Close()
}
