package rowcache

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache/arena"
)

// maxRunFillCount bounds the run fills in progress, and with it their cost to each write.
const maxRunFillCount = 4

// Rows holds copies of rows between storage, which is read without the cache's mutex, and the cache.
type Rows struct {
	// IsPopular spares the rows the admission of TryFillRows.
	IsPopular bool
	// at is the timestamp of the read that needs the rows, and viewedAfter a commit that precedes its view of storage.
	at          hlc.Timestamp
	viewedAfter CommitNumber
	keys        [][]byte
	versionEnds []int // the versions of keys[i] end at versions[versionEnds[i]]
	versions    []history.Version
	buffer      []byte // backs keys and values
}

var rowsPool = sync.Pool{New: func() any { return new(Rows) }}

// AcquireRows returns no rows, for a read at the timestamp at. The caller opens its view of storage afterwards.
func (c *Cache) AcquireRows(at hlc.Timestamp) *Rows {
	rows := rowsPool.Get().(*Rows)
	rows.IsPopular, rows.at, rows.viewedAfter = false, at, CommitNumber(c.commitCount.Load())
	return rows
}

// Clear removes the rows, so that more can be loaded from the same view.
func (l *Rows) Clear() {
	l.keys, l.versionEnds, l.versions, l.buffer = l.keys[:0], l.versionEnds[:0], l.versions[:0], l.buffer[:0]
}

// Release ends the use of the rows.
func (l *Rows) Release() {
	if wire.IsWorthReusing(l.buffer) {
		l.Clear()
		rowsPool.Put(l)
	}
}

// GetSizeBytes returns the size of the keys and values.
func (l *Rows) GetSizeBytes() int { return len(l.buffer) }

// ListKeys returns the keys, which are valid until Clear or Release.
func (l *Rows) ListKeys() [][]byte { return l.keys }

// AddKey starts a row, which needs at least one version.
func (l *Rows) AddKey(key []byte) {
	l.keys, l.versionEnds = append(l.keys, l.copyBytes(key)), append(l.versionEnds, len(l.versions))
}

// AddVersion adds the next older version of the last key, and returns its copy. A tombstone at timestamp zero says that there is none.
func (l *Rows) AddVersion(v history.Version) history.Version {
	v.Value = l.copyBytes(v.Value)
	l.versions = append(l.versions, v)
	l.versionEnds[len(l.keys)-1]++
	return v
}

func (l *Rows) copyBytes(data []byte) []byte {
	l.buffer = append(l.buffer, data...)
	return l.buffer[len(l.buffer)-len(data):]
}

func (l *Rows) getVersions(index int) []history.Version {
	if index == 0 {
		return l.versions[:l.versionEnds[0]]
	}
	return l.versions[l.versionEnds[index-1]:l.versionEnds[index]]
}

// TryFillRows adds rows, unless it would have to wait: a few rows are not worth that, or delaying a commit.
// A full cache adds the row of a new key only if that has been offered recently.
func (c *Cache) TryFillRows(rows *Rows) {
	if c.mutex.TryLock() {
		defer c.publishAndUnlock()
		c.fillRowsLocked(rows, !rows.IsPopular && !c.hasCapacity.Load())
	}
}

func (c *Cache) fillRowsLocked(rows *Rows, needsAdmission bool) {
	var hashes [prefetch.GroupSize]keyHash
	for start := 0; start < len(rows.keys) && rows.viewedAfter >= c.lastFence; start += len(hashes) {
		keys := rows.keys[start:min(start+len(hashes), len(rows.keys))]
		c.table.prefetchRows(keys, &hashes)
		for offset, key := range keys {
			if needsAdmission && c.table.findNewest(hashes[offset], key) == nil && !c.admission.admitKey(hashes[offset], c.segments.rowCount) {
				continue
			}
			if c.lastChanges[hashes[offset]%changeStripeCount] <= rows.viewedAfter && !c.fences.containsKey(key) && !c.vacancies.containsKey(key) {
				c.fillRowLocked(hashes[offset], key, rows.getVersions(start+offset), rows.at)
				c.maintainSegmentsLocked()
			}
		}
	}
}

// fillRowLocked adds a row from its newest versions, newest first. It replaces one only to reach back to the timestamp at.
func (c *Cache) fillRowLocked(hash keyHash, key []byte, versions []history.Version, at hlc.Timestamp) {
	slot, address := c.table.findRow(hash, key)
	oldest := versions[len(versions)-1]
	if slot == nil {
		slot = c.table.findFreeSlot(hash)
	} else if oldest.Timestamp > at || c.findVisible(getRecord(c.memory, address), at).IsCached {
		return
	}
	older := linkUnknown
	if oldest.Timestamp == 0 && len(versions) > 1 {
		older, versions = linkNone, versions[:len(versions)-1]
	}
	var added arena.Address
	for _, v := range slices.Backward(versions) {
		added = c.appendVersionLocked(headFills, key, v, older)
		older = link(added) // linkUnknown after a failure, which starts a shorter row
	}
	if added != 0 {
		c.setRowLocked(slot, hash, added)
	}
}

// RunFill is a run that is being loaded. Commits change it, under the cache's mutex.
type RunFill struct {
	span meta.Span
	// validUntil is the first write that may have created a key.
	validUntil  hlc.Timestamp
	isDiscarded bool
}

// truncateSpan ends the span at end, which it contains.
func (f *RunFill) truncateSpan(end []byte) {
	f.isDiscarded = f.isDiscarded || bytes.Equal(end, f.span.Start)
	f.span.End = append([]byte{}, end...)
}

// GetMaxListBytes bounds the keys of a run, each with ListedKeyBytes.
func (c *Cache) GetMaxListBytes() int { return c.segments.segmentBytes / 2 }

// StartRunFill registers a fill for reads at the timestamp at, and returns it with the part of span that precedes the next run.
// It returns nil if other fills have made this one unnecessary or too many. The caller opens its view of storage afterwards.
func (c *Cache) StartRunFill(span meta.Span, at hlc.Timestamp) (*RunFill, meta.Span) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	if found, isFound := c.runs.findRun(c.runs.current, span.Start); isFound && at >= found.getValidUntil() {
		c.removeRunLocked(found.address)
	}
	fill := &RunFill{span: span, validUntil: hlc.MaxTimestamp}
	if c.excludeRunsLocked(fill); fill.isDiscarded || len(c.runFills) == maxRunFillCount {
		return nil, span
	}
	c.runFills = append(c.runFills, fill)
	return fill, fill.span
}

func (c *Cache) excludeRunsLocked(fill *RunFill) {
	if _, isCovered := c.runs.findRun(c.runs.current, fill.span.Start); isCovered {
		fill.isDiscarded = true
	} else if next, isFound := c.runs.findNextRun(fill.span.Start); isFound && fill.span.EndsAfter(next.getStart()) {
		fill.truncateSpan(next.getStart())
	}
}

// FinishRunFill adds rows and their run, or only ends the fill if rows is nil. They are all the keys of the fill's span
// before nextKey, if that is not nil, except for those that were deleted at or before validFrom.
func (c *Cache) FinishRunFill(fill *RunFill, rows *Rows, nextKey []byte, validFrom hlc.Timestamp) {
	c.mutex.Lock()
	defer c.publishAndUnlock()
	c.runFills = slices.DeleteFunc(c.runFills, func(other *RunFill) bool { return other == fill })
	if rows == nil {
		return
	}
	c.fillRowsLocked(rows, false)
	if nextKey != nil && fill.span.ContainsKey(nextKey) {
		fill.truncateSpan(nextKey)
	}
	if c.excludeRunsLocked(fill); fill.isDiscarded {
		return
	}
	keyCount, rowBytes, firstWrite := 0, 0, hlc.MaxTimestamp
	for ; keyCount < len(rows.keys) && fill.span.EndsAfter(rows.keys[keyCount]); keyCount++ {
		versions := rows.getVersions(keyCount)
		rowBytes += recordHeaderBytes + len(rows.keys[keyCount]) + len(versions[0].Value)
		if len(versions) > 1 && versions[len(versions)-1].Timestamp == 0 {
			firstWrite = min(firstWrite, versions[len(versions)-2].Timestamp)
		} else {
			firstWrite = 0
		}
	}
	if added := c.appendRunLocked(fill.span, rows.keys[:keyCount], validFrom, fill.validUntil); added.runHeader != nil {
		added.firstWrite, added.meanRowBytes = firstWrite, uint32(rowBytes/max(keyCount, 1))
		c.segments.activateRecord(added.address)
		c.runs.addRun(added.address)
	}
	c.maintainSegmentsLocked()
}
