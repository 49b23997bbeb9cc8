package mvcc

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/engine"
	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// maxPointDeleteCount is the most versions that ClearSpan deletes one by one. Range tombstones slow
// down every later read of the memtable, so they are kept for large spans.
const maxPointDeleteCount = 2048

// Batch collects mutations, which take effect in order and atomically at Commit. It copies its arguments.
type Batch struct {
	store *Store
	inner engine.Batch
	// writes holds the uncommitted puts and deletes that were not cleared. Their keys and values point into writeBuffer.
	writes      []write
	writeBuffer []byte
	// replacedSpans holds the spans of the uncommitted calls of ClearSpan and Import.
	replacedSpans          []meta.Span
	cacheChanges           cacheChanges
	keyBuffer, valueBuffer []byte
}

// write is a version with its key.
type write struct {
	key []byte
	version
	// isNewest is true if the key is known to have no version at or above this one.
	isNewest bool
}

// NewBatch returns an empty batch, which can be reused after each Commit.
func (s *Store) NewBatch() *Batch { return &Batch{store: s, inner: s.storage.NewBatch()} }

// Put adds a version of key. Repeating it has no further effect.
func (b *Batch) Put(key, value []byte, at hlc.Timestamp) {
	b.addWrite(write{key: key, version: version{timestamp: at, value: value}})
}

// PutNewest is Put for a caller that knows key to have no version at or above at, in the engine or in this batch.
// That lets a cache with free memory hold the key without reading the engine.
func (b *Batch) PutNewest(key, value []byte, at hlc.Timestamp) {
	b.addWrite(write{key: key, version: version{timestamp: at, value: value}, isNewest: true})
}

// Delete adds a tombstone of key. Repeating it has no further effect.
func (b *Batch) Delete(key []byte, at hlc.Timestamp) {
	b.addWrite(write{key: key, version: version{timestamp: at, isTombstone: true}})
}

func (b *Batch) addWrite(w write) {
	if w.timestamp <= 0 {
		panic(fmt.Sprintf("mvcc: write to key %q at timestamp %d, which is not positive", w.key, w.timestamp))
	}
	b.setVersion(w.key, w.version)
	start := len(b.writeBuffer)
	b.writeBuffer = append(append(b.writeBuffer, w.key...), w.value...)
	w.key, w.value = b.writeBuffer[start:][:len(w.key)], b.writeBuffer[start+len(w.key):]
	b.writes = append(b.writes, w)
}

func (b *Batch) setVersion(key []byte, v version) {
	b.keyBuffer = appendVersionKey(b.keyBuffer[:0], key, v.timestamp)
	b.valueBuffer = appendVersionValue(b.valueBuffer[:0], v)
	b.inner.Set(b.keyBuffer, b.valueBuffer)
}

func (b *Batch) deleteVersion(key []byte, timestamp hlc.Timestamp) {
	b.keyBuffer = appendVersionKey(b.keyBuffer[:0], key, timestamp)
	b.inner.Delete(b.keyBuffer)
}

// RemoveNewerVersions removes the committed versions in span that are above last. It reads every key of the span.
func (b *Batch) RemoveNewerVersions(span meta.Span, last hlc.Timestamp) error {
	c, err := openCursor(b.store.storage, span)
	if err != nil {
		return err
	}
	for c.seekKey(span.Start); c.isValid; {
		if c.timestamp <= last {
			c.moveToNextKey()
			continue
		}
		b.deleteVersion(c.key, c.timestamp)
		b.addReplacedKey(c.key)
		b.addReplacedSpan(span)
		c.moveToNextVersion()
	}
	return c.closeIterator()
}

// ClearSpan removes all versions in span: the committed ones, and those added earlier to this batch.
// No other batch may commit a version in span before this one commits.
func (b *Batch) ClearSpan(span meta.Span) error {
	if !span.EndsAfter(span.Start) {
		return nil
	}
	c, err := openCursor(b.store.storage, span)
	if err != nil {
		return err
	}
	var versions []write
	for c.seekKey(span.Start); c.isValid; {
		if c.isNewKey {
			b.addReplacedKey(c.key)
		}
		if len(versions) > maxPointDeleteCount {
			c.moveToNextKey()
			continue
		}
		versions = append(versions, write{key: cloneKey(c.key), version: version{timestamp: c.timestamp}})
		c.moveToNextVersion()
	}
	if err := c.closeIterator(); err != nil {
		return err
	}
	writeCount := len(b.writes)
	b.writes = slices.DeleteFunc(b.writes, func(w write) bool { return span.ContainsKey(w.key) })
	mayHaveUncommitted := len(b.writes) < writeCount || slices.ContainsFunc(b.replacedSpans, span.Overlaps)
	if len(versions) > maxPointDeleteCount || mayHaveUncommitted {
		b.inner.DeleteRange(encodeSpan(span))
	} else {
		for _, v := range versions {
			b.deleteVersion(v.key, v.timestamp)
		}
	}
	b.addReplacedSpan(span)
	return nil
}

// Import adds the versions of a chunk from an Exporter. If the chunk is not valid for span, it adds none.
func (b *Batch) Import(span meta.Span, chunk []byte) error {
	if err := ValidateChunk(span, chunk); err != nil {
		return err
	}
	b.addReplacedSpan(span)
	return visitChunk(span, chunk, func(key []byte, v version) {
		b.setVersion(key, v)
		b.addReplacedKey(key)
	})
}

func (b *Batch) addReplacedKey(key []byte) {
	if b.store.cache != nil {
		b.cacheChanges.replacedKeys = append(b.cacheChanges.replacedKeys, hashKey(key))
	}
}

func (b *Batch) addReplacedSpan(span meta.Span) {
	if count := len(b.replacedSpans); count == 0 || !b.replacedSpans[count-1].ContainsSpan(span) {
		b.replacedSpans = append(b.replacedSpans, meta.Span{Start: cloneKey(span.Start), End: cloneKey(span.End)})
	}
}

// SetLocal sets an unversioned key of the store's own state.
func (b *Batch) SetLocal(key, value []byte) {
	b.keyBuffer = appendLocalKey(b.keyBuffer[:0], key)
	b.inner.Set(b.keyBuffer, value)
}

// DeleteLocal removes a key that SetLocal has set.
func (b *Batch) DeleteLocal(key []byte) {
	b.keyBuffer = appendLocalKey(b.keyBuffer[:0], key)
	b.inner.Delete(b.keyBuffer)
}

// Commit applies the mutations and empties the batch. Reads that start after it returns see all of them.
func (b *Batch) Commit() error {
	err := b.inner.Commit()
	b.store.replacements.addSpans(b.replacedSpans)
	if b.store.cache != nil && len(b.writes)+len(b.replacedSpans)+len(b.cacheChanges.collectedKeys) > 0 {
		if err != nil { // the engine's state is unknown
			b.writes, b.cacheChanges.isUnknown = nil, true
		}
		b.store.cache.applyCommit(b.writes, b.replacedSpans, &b.cacheChanges)
	}
	b.cacheChanges = cacheChanges{}
	clear(b.writes)
	if len(b.writeBuffer) > 0 && !wire.IsWorthReusing(b.writeBuffer) {
		b.writes, b.writeBuffer = nil, nil
	}
	b.writes, b.writeBuffer, b.replacedSpans = b.writes[:0], b.writeBuffer[:0], nil
	return err
}
