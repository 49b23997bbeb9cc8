package history

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// Sweep removes the expired versions from the base. It reads only the entries of the expiry index that are due, and their versions.
// Each step is one atomic ingestion, so it can be abandoned after any. It runs beside flushes, and beside no merge.
type Sweep struct {
	store     *Store
	threshold hlc.Timestamp
	limits    []Limit
	// nextEntry is the engine key at which the next step starts.
	nextEntry []byte
	// UnlimitedKeys has at least one key of each range that keeps an expired version because it has no Limit.
	UnlimitedKeys [][]byte
}

// newSweep returns a sweep of the versions that have expired both at threshold and at that of their Limit,
// or nil if there are none. limits is in key order.
func (s *Store) newSweep(threshold hlc.Timestamp, limits []Limit) *Sweep {
	if threshold = s.limitSweep(threshold); s.getNextExpiry() > threshold {
		return nil
	}
	return &Sweep{store: s, threshold: threshold, limits: limits, nextEntry: encodeIndexKey(s.getNextExpiry(), nil)}
}

// WriteNext runs one step. It blocks, and may run on any goroutine. It can fail with engine.ErrNoSpace.
func (w *Sweep) WriteNext() (isDone bool, err error) {
	var due indexBatch
	err = w.store.visitIndex(w.nextEntry, func(entry indexChange) bool {
		if entry.getExpiresAt() > w.threshold {
			return false
		}
		due.addChange(indexChange{engineKey: bytes.Clone(entry.engineKey)})
		return !due.isFull(&w.store.config)
	})
	if err == nil && len(due.changes) > 0 {
		err = w.removeVersions(due.changes)
	}
	// Joins wait for the sweep, so in their backlog it leaves the rest to the next one.
	if err != nil || due.isFull(&w.store.config) && !w.store.hasMergeBacklog() {
		return false, err
	}
	w.store.pruner.needsCheck.Store(true) // The orphans may now be a larger share of the index.
	return true, w.store.loadNextExpiry()
}

// removeVersions takes all entries from nextEntry through the last of entries.
func (w *Sweep) removeVersions(entries []indexChange) (err error) {
	c, err := w.store.openBaseCursor()
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, c.Close()) }()
	ingestion := w.store.storage.NewOptionalIngestion()
	defer ingestion.Discard()
	ingestion.SetDeferrable(w.store.hasMergeBacklog)
	base, index := newTableWriter(ingestion, baseFormat{}, fenceSet{}), ingestion.NewTableWriter()
	end := slices.Concat(entries[len(entries)-1].engineKey, []byte{0})
	index.DeleteRange(w.nextEntry, end)
	w.nextEntry = end

	sortByUserKey(entries)
	var kept indexBatch
	var limit *Limit
	var reportedRange *meta.Span
	limits := w.limits
	for _, entry := range entries {
		key := entry.getKey()
		if !c.seekIndexedVersion(entry) {
			continue
		}
		if limits, limit = findLimit(limits, key); limit != nil && c.ExpiresAt <= limit.Threshold {
			sizeBytes := GetVersionSize(key, c.Value)
			limit.DroppedBytes, limit.SweptBytes, limit.HasDeletions = limit.DroppedBytes+sizeBytes, limit.SweptBytes+sizeBytes, true
			base.replaceKey(key, Version{IsTombstone: true})
			continue
		}
		kept.addChange(entry)
		if limit == nil && (reportedRange == nil || !reportedRange.EndsAfter(key)) {
			w.UnlimitedKeys, reportedRange = append(w.UnlimitedKeys, key), &meta.Span{End: w.store.config.FindRangeEnd(key)}
		}
	}
	if kept.writeChanges(index); c.err != nil {
		return c.err
	}
	return ingestion.Commit()
}

// Publish follows each step, on the writer's thread. It shows the removals to Config.Observer.
func (w *Sweep) Publish() {
	layers := w.store.layers.Load()
	w.store.publishLayers(layers.buffers, layers.sortedRuns)
}
