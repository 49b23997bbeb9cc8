package mvcc

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
)

// Batch collects mutations, which take effect in order and atomically at Commit. It copies its arguments.
type Batch struct {
	store *Store
	// writes holds the uncommitted puts and deletes that were not cleared. Their keys and values are in the write buffer.
	writes []write
	// replacedSpans holds the spans of the uncommitted calls of ClearSpan and Import, and replacedKeys the keys that they touched.
	replacedSpans []meta.Span
	replacedKeys  []keyHash
}

// write is a version with its key.
type write struct {
	key []byte
	history.Version
}

// NewBatch returns the store's only batch, which can be reused after each Commit.
func (s *Store) NewBatch() *Batch { return &Batch{store: s} }

// Put adds a version of key, above all that it has.
func (b *Batch) Put(key, value []byte, at hlc.Timestamp) {
	b.addWrite(key, history.Version{Timestamp: at, Value: value})
}

// Delete adds a tombstone of key, above all its versions.
func (b *Batch) Delete(key []byte, at hlc.Timestamp) {
	b.addWrite(key, history.Version{Timestamp: at, IsTombstone: true})
}

func (b *Batch) addWrite(key []byte, v history.Version) {
	key, v = b.store.versions.AddVersion(key, v)
	b.writes = append(b.writes, write{key, v})
}

// ClearSpan removes all versions in span: the committed ones, and those added earlier to this batch.
func (b *Batch) ClearSpan(span meta.Span) error {
	if !span.EndsAfter(span.Start) {
		return nil
	}
	c, err := b.store.versions.OpenCursor(span)
	if err != nil {
		return err
	}
	for c.SeekKey(span.Start); c.IsValid; c.MoveToNextKey() {
		b.replacedKeys = append(b.replacedKeys, hashKey(c.Key))
	}
	b.writes = slices.DeleteFunc(b.writes, func(w write) bool { return span.ContainsKey(w.key) })
	b.store.versions.ClearSpan(span)
	b.addReplacedSpan(span)
	return c.Close()
}

// Import adds the versions of a chunk from an Exporter, after a ClearSpan of span in the same batch.
// If the chunk is not valid for span, it adds none.
func (b *Batch) Import(span meta.Span, chunk []byte) error {
	if err := ValidateChunk(span, chunk); err != nil {
		return err
	}
	b.addReplacedSpan(span)
	return visitChunk(span, chunk, func(key []byte, v history.Version) {
		b.store.versions.AddVersion(key, v)
		b.replacedKeys = append(b.replacedKeys, hashKey(key))
	})
}

func (b *Batch) addReplacedSpan(span meta.Span) {
	if count := len(b.replacedSpans); count == 0 || !b.replacedSpans[count-1].ContainsSpan(span) {
		b.replacedSpans = append(b.replacedSpans, meta.Span{Start: cloneKey(span.Start), End: cloneKey(span.End)})
	}
}

// Commit applies the mutations, and those of the unversioned keys, and empties the batch.
// Reads that start after it returns see all of them. It must precede each history.Store.Seal.
func (b *Batch) Commit() {
	b.store.versions.Commit()
	if b.store.cache != nil && len(b.writes)+len(b.replacedSpans) > 0 {
		b.store.cache.applyCommit(b.writes, b.replacedSpans, b.replacedKeys)
	}
	clear(b.writes)
	b.writes, b.replacedSpans, b.replacedKeys = b.writes[:0], nil, nil
}
