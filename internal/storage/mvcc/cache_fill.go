package mvcc

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

const (
	// maxFillVersionCount bounds the versions loaded for one key. Later writes add to them without limit.
	maxFillVersionCount = 16
	// A run fill stops after this many keys, bytes or deleted keys. That also bounds what a new key costs the next scan.
	maxRunKeyCount     = 256
	maxRunFillBytes    = 256 << 10
	maxRunDeletedCount = 512
	// cachedRowSampleInterval is how often, in keys, the read-ahead of a point read checks that it is useful.
	cachedRowSampleInterval = 16
	// maxRunFillCount bounds the run fills in progress, and with it their cost to each write.
	maxRunFillCount = 4
)

// loadedRows holds copies of rows between the engine, which is read without the cache's mutex, and the cache.
type loadedRows struct {
	keys        [][]byte
	versionEnds []int // the versions of keys[i] end at versions[versionEnds[i]]
	versions    []history.Version
	buffer      []byte // backs keys and values
	runValue    []byte
}

var loadedRowsPool = sync.Pool{New: func() any { return new(loadedRows) }}

func acquireLoadedRows() *loadedRows { return loadedRowsPool.Get().(*loadedRows) }

func (l *loadedRows) releaseRows() {
	if wire.IsWorthReusing(l.buffer) {
		l.keys, l.versionEnds, l.versions, l.buffer = l.keys[:0], l.versionEnds[:0], l.versions[:0], l.buffer[:0]
		loadedRowsPool.Put(l)
	}
}

func (l *loadedRows) copyBytes(data []byte) []byte {
	l.buffer = append(l.buffer, data...)
	return l.buffer[len(l.buffer)-len(data):]
}

// loadRow copies key's versions from the newest, at which c is if key has any, down to the one visible at the
// timestamp at. If that one is within the limits, loadRow returns it; otherwise c stays on key.
func (l *loadedRows) loadRow(c *history.Cursor, key []byte, at hlc.Timestamp) (visible history.Version, isLoaded bool) {
	l.keys = append(l.keys, l.copyBytes(key))
	startBytes := len(l.buffer)
	for count, isOnKey := 1, c.IsValid; ; count++ {
		visible = history.Version{IsTombstone: true}
		if isOnKey {
			visible = history.Version{Timestamp: c.Timestamp, Value: l.copyBytes(c.Value), IsTombstone: c.IsTombstone}
		}
		l.versions = append(l.versions, visible)
		if isLoaded = visible.Timestamp <= at; isLoaded || count == maxFillVersionCount || len(l.buffer)-startBytes > maxRunFillBytes {
			l.versionEnds = append(l.versionEnds, len(l.versions))
			return visible, isLoaded
		}
		isOnKey = c.MoveToNextVersion() && !c.IsNewKey
	}
}

func (c *cache) fillRowsLocked(rows *loadedRows, viewCount uint64) {
	var hashes [prefetchCount]keyHash
	versionStart := 0
	for index, key := range rows.keys {
		if index%prefetchCount == 0 {
			c.prefetchKeys(rows.keys[index:], &hashes, c.ring.GetTail())
		}
		c.fillRowLocked(hashes[index%prefetchCount], key, rows.versions[versionStart:rows.versionEnds[index]], viewCount)
		versionStart = rows.versionEnds[index]
	}
}

// runFill is a run that is being loaded. Commits shorten its span, under the cache's mutex, to exclude the
// keys that they may create.
type runFill struct {
	span        meta.Span
	isDiscarded bool
}

// truncateSpan ends the span at end, which it contains.
func (f *runFill) truncateSpan(end []byte) {
	f.isDiscarded = f.isDiscarded || bytes.Equal(end, f.span.Start)
	f.span.End = cloneKey(end)
}

// fillRun loads a run that starts where span starts, with the rows of its keys, for reads at the timestamp at.
// The run ends with span or at a limit. isStarted is false if other fills have made this one unnecessary or too many.
func (c *cache) fillRun(versions *history.Store, span meta.Span, at hlc.Timestamp, limits runLimits) (isStarted bool, err error) {
	fill, span := c.startRunFill(span)
	if fill == nil {
		return false, nil
	}
	c.engineReadCount.Add(1)
	rows := acquireLoadedRows()
	defer rows.releaseRows()
	viewCount := c.commitCount.Load()
	limits.listBytes = c.maxRecordBytes / 2 // the key list has to fit in one record
	nextKey, validFrom, err := rows.loadRun(versions, span, at, limits)

	c.mutex.Lock()
	defer c.publishAndUnlock()
	if err == nil {
		c.fillRowsLocked(rows, viewCount)
		if nextKey != nil && fill.span.ContainsKey(nextKey) {
			fill.truncateSpan(nextKey)
		}
		c.finishRunFillLocked(fill, rows, validFrom)
	}
	c.runFills = slices.DeleteFunc(c.runFills, func(other *runFill) bool { return other == fill })
	return true, err
}

// startRunFill registers a fill, and returns it with the part of span that precedes the next run.
func (c *cache) startRunFill(span meta.Span) (*runFill, meta.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fill := &runFill{span: span}
	if c.excludeRunsLocked(fill); fill.isDiscarded || len(c.runFills) == maxRunFillCount {
		return nil, span
	}
	c.runFills = append(c.runFills, fill)
	return fill, fill.span
}

func (c *cache) excludeRunsLocked(fill *runFill) {
	if _, isCovered := c.runs.findRun(c.runs.current, fill.span.Start); isCovered {
		fill.isDiscarded = true
	} else if next, isFound := c.runs.findNextRun(fill.span.Start); isFound && fill.span.EndsAfter(next.getStart()) {
		fill.truncateSpan(next.getStart())
	}
}

func (c *cache) finishRunFillLocked(fill *runFill, rows *loadedRows, validFrom hlc.Timestamp) {
	if c.excludeRunsLocked(fill); fill.isDiscarded {
		return
	}
	keyCount := len(rows.keys)
	for keyCount > 0 && !fill.span.EndsAfter(rows.keys[keyCount-1]) {
		keyCount--
	}
	rows.runValue = encodeRun(rows.runValue[:0], rows.keys[:keyCount], fill.span.End)
	if address, r := c.appendRecordLocked(kindRun, fill.span.Start, rows.runValue, validFrom); r != nil {
		c.activateRecordLocked(address)
		c.runs.addRun(address)
		c.evictLocked()
	}
}

// runLimits holds what a run fill may still load.
type runLimits struct {
	keyCount, deletedCount, listBytes int
	// stopsAtCachedRows, if not nil, is sampled: the fill ends at a key that it holds.
	stopsAtCachedRows *cache
}

func (l *runLimits) isReached(key []byte) bool {
	if c := l.stopsAtCachedRows; c != nil && l.keyCount%cachedRowSampleInterval == 1 {
		if slot, _ := c.table.findRow(hashKey(key), key, c.ring.GetTail()); slot != nil {
			return true
		}
	}
	return min(l.keyCount, l.deletedCount, l.listBytes) <= 0
}

// loadRun loads the rows of span, except those of keys whose newest version is a tombstone at or below at.
// validFrom is the newest of those tombstones. nextKey is the first key that a limit excluded, or nil.
func (l *loadedRows) loadRun(versions *history.Store, span meta.Span, at hlc.Timestamp, remaining runLimits) (nextKey []byte, validFrom hlc.Timestamp, err error) {
	c, err := versions.OpenCursor(span)
	if err != nil {
		return nil, 0, err
	}
	for c.SeekKey(span.Start); c.IsValid; {
		if remaining.isReached(c.Key) || len(l.buffer) >= maxRunFillBytes {
			nextKey = cloneKey(c.Key)
			break
		}
		if c.IsTombstone && c.Timestamp <= at {
			validFrom = max(validFrom, c.Timestamp)
			remaining.deletedCount--
			c.MoveToNextKey()
			continue
		}
		remaining.keyCount--
		remaining.listBytes -= len(c.Key) + runOffsetBytes + runHintBytes
		if oldest, _ := l.loadRow(c, c.Key, at); oldest.Timestamp != 0 { // otherwise c has left the key
			c.MoveToNextKey()
		}
	}
	return nextKey, validFrom, c.Close()
}
