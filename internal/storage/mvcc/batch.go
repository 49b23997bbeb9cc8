package mvcc

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/eventloop"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/history"
	"github.com/tidemark-db/tidemark/internal/storage/rowcache"
)

// A batch with more than minOverlappedWrites passes its writes to the cache on another thread, in groups of overlappedGroupWrites.
const (
	minOverlappedWrites   = 512
	overlappedGroupWrites = 128
)

// Batch collects mutations, which take effect in order, and atomically at Commit. It copies its arguments.
type Batch struct {
	store *Store
	// writes holds the uncommitted puts and deletes that were not cleared. Their keys and values are in the write buffer.
	writes []rowcache.Write
	// replaced holds the spans of the uncommitted calls of ClearSpan, DeleteRange and Import. Both lists stay empty without a cache.
	replaced []replacedSpan

	// StartWorker, if it is set, runs a task on another thread at once. A large batch then overlaps the update of the cache
	// with its caller's work, and the puts and deletes that precede any ClearSpan or Import may take effect before Commit.
	StartWorker func(task func())
	cacheStage  eventloop.Stage
	// submittedCount is the prefix of writes that cacheStage has been given.
	submittedCount int
	// absenceCount counts the calls of sampleAbsence.
	absenceCount int
}

// NewBatch returns the store's only batch, which can be reused after each Commit.
func (s *Store) NewBatch() *Batch { return &Batch{store: s} }

// Put adds a version of key, above all that it has.
func (b *Batch) Put(key, value []byte, at hlc.Timestamp) {
	b.addWrite(key, &history.Version{Timestamp: at, Value: value})
}

// PutExpiring is Put for a value that is absent from expiresAt on, unless that is zero.
func (b *Batch) PutExpiring(key, value []byte, at, expiresAt hlc.Timestamp) {
	if v := (history.Version{Timestamp: at, Value: value, ExpiresAt: expiresAt}); v.IsAbsentAt(at) {
		b.Delete(key, at)
	} else {
		b.addWrite(key, &v)
	}
}

// DeleteRange adds a range tombstone, above all versions in span and below all later ones. It reads nothing.
func (b *Batch) DeleteRange(span meta.Span, at hlc.Timestamp) {
	if !span.EndsAfter(span.Start) {
		return
	}
	if b.store.versions.AddRangeTombstone(history.RangeTombstone{Span: span, Timestamp: at}); b.store.cache != nil {
		b.replaced = append(b.replaced, replacedSpan{span: cloneSpan(span), deletedAt: at})
	}
}

// Delete adds a tombstone of key, above all its versions.
func (b *Batch) Delete(key []byte, at hlc.Timestamp) {
	b.addWrite(key, &history.Version{Timestamp: at, IsTombstone: true})
}

func (b *Batch) addWrite(key []byte, v *history.Version) {
	if v.IsTombstone || v.ExpiresAt != 0 {
		b.sampleAbsence(key, v)
	}
	if key, value := b.store.versions.AddVersion(key, *v); b.store.cache != nil {
		b.writes = append(b.writes, rowcache.Write{})
		added := &b.writes[len(b.writes)-1]
		added.Key, added.Value, added.Timestamp, added.ExpiresAt, added.IsTombstone = key, value, v.Timestamp, v.ExpiresAt, v.IsTombstone
	}
	if count := len(b.writes); count >= max(minOverlappedWrites, b.submittedCount+overlappedGroupWrites) && b.StartWorker != nil && len(b.replaced) == 0 {
		group := b.writes[b.submittedCount:]
		b.submittedCount = count
		b.store.versions.Commit()
		b.cacheStage.Submit(b.StartWorker, func() { b.store.cache.ApplyCommit(group, nil) })
	}
}

// finishCacheStage removes the writes that took effect early, once the cache has them.
func (b *Batch) finishCacheStage() {
	if b.submittedCount > 0 {
		b.cacheStage.Finish()
		b.writes, b.submittedCount = slices.Delete(b.writes, 0, b.submittedCount), 0
	}
}

// ClearSpan removes all versions in span: the committed ones, and those added earlier to this batch. It reads nothing.
func (b *Batch) ClearSpan(span meta.Span) error {
	if !span.EndsAfter(span.Start) {
		return nil
	}
	b.store.versions.ClearSpan(span)
	return b.InvalidateSpan(span)
}

// InvalidateSpan lets the caller change the versions in span in the history.Store itself, until Commit.
func (b *Batch) InvalidateSpan(span meta.Span) error {
	if b.store.cache == nil {
		return nil
	}
	b.finishCacheStage()
	b.writes = slices.DeleteFunc(b.writes, func(w rowcache.Write) bool { return span.ContainsKey(w.Key) })
	span = cloneSpan(span)
	former, err := b.store.reader.OpenStoredCursor(span)
	b.replaced = append(b.replaced, replacedSpan{span: span, former: former})
	return err
}

// Import adds the versions of a block from an Exporter, which are newer than those that span holds.
// If the block is not valid for span, it adds none.
func (b *Batch) Import(span meta.Span, block []byte) error {
	if err := ValidateBlock(span, block); err != nil || len(block) == 0 {
		return err
	}
	if count := len(b.replaced); b.store.cache != nil && (count == 0 || b.replaced[count-1].deletedAt != 0 || !b.replaced[count-1].span.ContainsSpan(span)) {
		b.replaced = append(b.replaced, replacedSpan{span: cloneSpan(span)})
	}
	return VisitBlock(span, block, func(key []byte, v history.Version) { b.store.versions.AddVersion(key, v) }, b.store.versions.AddRangeTombstone)
}

// ImportIncrement is Import for all versions that have followed those in span. Unless they include a range tombstone,
// it treats them as ordinary writes, so the cache keeps the span's rows and nothing is read. The blocks must be valid.
func (b *Batch) ImportIncrement(span meta.Span, blocks [][]byte) (err error) {
	var writes []rowcache.Write
	hasRangeTombstone := false
	for _, block := range blocks {
		err = errors.Join(err, VisitBlock(span, block,
			func(key []byte, v history.Version) { writes = append(writes, rowcache.Write{Key: key, Version: v}) },
			func(history.RangeTombstone) { hasRangeTombstone = true }))
	}
	if hasRangeTombstone {
		for _, block := range blocks {
			err = errors.Join(err, b.Import(span, block))
		}
		return err
	}
	slices.SortStableFunc(writes, func(a, b rowcache.Write) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for i := range writes {
		b.addWrite(writes[i].Key, &writes[i].Version)
	}
	return err
}

func cloneSpan(span meta.Span) meta.Span {
	return meta.Span{Start: cloneKey(span.Start), End: cloneKey(span.End)}
}

// Commit applies the mutations, and those of the unversioned keys, and empties the batch.
// Reads that start after it returns see all of them. It must precede each history.Store.Seal.
func (b *Batch) Commit() {
	b.store.versions.Commit()
	b.finishCacheStage()
	if len(b.writes)+len(b.replaced) == 0 {
		return
	}
	var spans []meta.Span
	for index, replaced := range b.replaced {
		spans, b.replaced[index].isVacant = append(spans, replaced.span), b.store.cache.IsVacant(replaced.span)
	}
	if b.store.cache.ApplyCommit(b.writes, spans); len(spans) > 0 {
		b.store.queueInvalidations(b.replaced)
	}
	clear(b.writes)
	b.writes, b.replaced = b.writes[:0], nil
}
