package history

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// Limit says which versions of a span may be collected.
type Limit struct {
	Span meta.Span
	// Threshold is the lowest timestamp at which the span is read, also after a crash.
	Threshold hlc.Timestamp
	// The merge sets these. Each version that it has moved to the base may have replaced another, which it did not read.
	DroppedBytes, MovedBytes int64
	HasDeletions             bool
	// DeletedKeyCount is the number of keys that the merge has removed from the base without reading their rows.
	DeletedKeyCount int64
	// SweptBytes is the part of DroppedBytes that a Sweep has removed from the base.
	SweptBytes int64
	// HasRangeDeletions means that a range tombstone has removed a part of the base, which DroppedBytes omits.
	HasRangeDeletions bool
}

// Merge replaces consecutive sorted runs by at most one. If they are the oldest and have expired, it moves each key's
// newest version at or below its Limit into the base, and drops the older ones.
//
// It proceeds in slices of the key space. The steps of each are WriteNext until that is done, Publish and RemoveInputs.
// A slice is one atomic ingestion that cuts its keys out of the inputs, so the merge needs the scratch space
// of one slice, and can be abandoned at any step. It runs beside flushes, and beside no merge but an interposed join.
type Merge struct {
	store *Store
	// inputs holds what no published slice has merged, from the newest to the oldest.
	inputs []*sortedRun
	// published is the merge's part of the layers: the output so far, if there is any, and inputs.
	published          []*sortedRun
	space              scratchSpace
	isExpiry, isUrgent bool
	// isFallback is true for a result of newFallbackJoin.
	isFallback bool
	// hasOmittedInputs is true if further sorted runs have expired.
	hasOmittedInputs bool
	// hasProgressed is true if the merge joins sorted runs, or has collected a version.
	hasProgressed bool
	// limits holds those that the cursor has not passed.
	limits []Limit
	output *sortedRunWriter
	// rank, fences and tombstones are those of the complete output. The first slice sets both kinds of tombstones, which can take seconds.
	rank       rank
	fences     fenceSet
	tombstones *tombstoneTree
	// collectedTombstones holds the range tombstones that an expiry drops, with all that they have deleted.
	collectedTombstones *tombstoneTree
	// hidden is empty, except in a purge. It holds the fences of newer sorted runs, which outlast the inputs.
	hidden fenceSet
	// clearedBase is empty, except in the first purge of a pass. It holds the fences of all sorted runs.
	clearedBase fenceSet

	mergeSlice
}

// mergeSlice is the state of one slice.
type mergeSlice struct {
	cursor    *Cursor // nil outside WriteNext's steps
	ingestion engine.Ingestion
	base      *tableWriter
	index     indexBatch
	// isShadowed is true once the base has a version of the cursor's key.
	isShadowed bool
	readBytes  int64
	// orphanBytes is an upper estimate of the entries of the expiry index whose versions the slice removes unread.
	orphanBytes int64

	// end is the first key of the next slice, or nil. merged holds the inputs before the cut at end, and remainders those after it.
	end                []byte
	merged, remainders []*sortedRun
	written            *sortedRun
}

func (s *Store) newMerge(inputs []*sortedRun, space scratchSpace) *Merge {
	s.lastID++
	m := &Merge{store: s, inputs: inputs, published: inputs, space: space, rank: inputs[0].rank, output: s.newSortedRunWriter(s.lastID)}
	m.hasProgressed = len(inputs) > 1
	for _, input := range inputs {
		m.fences = m.fences.withFences(input.fences)
	}
	return m
}

// divideTombstones moves the parts of the range tombstones that no limit keeps to collectedTombstones.
func (m *Merge) divideTombstones() {
	all, limits := m.tombstones, m.limits
	m.tombstones = nil
	for t := range all.listClipped(meta.Span{}) {
		var kept fenceSet
		limits, _ = findLimit(limits, t.Start)
		for i := 0; i < len(limits) && t.EndsAfter(limits[i].Span.Start); i++ {
			if t.Timestamp <= limits[i].Threshold {
				limits[i].HasRangeDeletions = true
				continue
			}
			part := clipSpan(t.Span, limits[i].Span)
			kept, m.tombstones = kept.withFence(fence{Span: part}), m.tombstones.withTombstone(RangeTombstone{part, t.Timestamp})
		}
		m.collectedTombstones = m.collectedTombstones.withUnfenced(t, []fenceSet{kept})
	}
	m.hasProgressed = m.hasProgressed || m.collectedTombstones != nil
}

// MakeUrgent ends the pauses with which the merge leaves the disk and the processors to other work.
func (m *Merge) MakeUrgent() { m.isUrgent = true }

func (m *Merge) getPurpose() engine.Purpose {
	if m.isExpiry {
		return engine.PurposeMerge
	}
	return engine.PurposeJoin
}

// IsComplete reports whether the last slice has been published.
func (m *Merge) IsComplete() bool { return len(m.inputs) == 0 }

// IsPartial reports whether a lack of space has left sorted runs that have expired, and another expiry would get further.
func (m *Merge) IsPartial() bool {
	return m.hasOmittedInputs && (m.hasProgressed || m.output.isEmpty())
}

// WriteNext merges about maxBytes, and at the end of a slice stores the result durably.
// It blocks, and may run on any goroutine. After an error, such as engine.ErrNoSpace, the caller calls Discard.
func (m *Merge) WriteNext(maxBytes int64) (isSliceDone bool, err error) {
	defer func() {
		lacksSpace := errors.Is(err, engine.ErrNoSpace)
		if m.isExpiry {
			m.store.hasLackedSpace.Store(m.space != unlimitedScratchSpace && lacksSpace)
		}
		if lacksSpace || isSliceDone && !m.isFallback {
			m.store.areMergesBlocked.Store(lacksSpace)
		}
	}()
	if m.cursor == nil {
		if err := m.startSlice(appendSortedRuns(nil, m.inputs)); err != nil {
			return false, err
		}
	}
	c := m.cursor
	for ; c.IsValid && maxBytes > 0; c.MoveToNextVersion() {
		if c.IsNewKey && (m.readBytes > m.space.sliceBytes || m.index.isFull(&m.store.config)) {
			m.end = bytes.Clone(c.Key)
			return true, m.finishSlice()
		}
		sizeBytes := GetVersionSize(c.Key, c.Value)
		maxBytes, m.readBytes = maxBytes-sizeBytes, m.readBytes+sizeBytes
		m.addVersion(c)
	}
	if c.IsValid || c.err != nil {
		return false, cmp.Or(c.err, m.ingestion.Err())
	}
	return true, m.finishSlice()
}

func (m *Merge) startSlice(inputs []layer) error {
	c, err := m.store.openBaseCursor()
	if err != nil {
		return err
	}
	var baseFences fenceSet
	if m.isExpiry {
		baseFences = m.fences.clipTo(meta.Span{Start: m.end})
	}
	if m.end == nil {
		if m.tombstones = collectTombstones(inputs, meta.Span{}); m.isExpiry {
			m.divideTombstones()
		}
		cleared := m.clearedBase
		for t := range m.collectedTombstones.listClipped(meta.Span{}) {
			cleared = cleared.withFence(fence{Span: t.Span})
		}
		baseFences = baseFences.withFences(c.selectHidingFences(cleared))
	}
	c.layers = inputs
	c.SeekKey(nil)

	ingestion := m.store.storage.NewOptionalIngestion()
	ingestion.SetPurpose(m.getPurpose())
	ingestion.SetDeferrable(func() bool { return m.isUrgent || m.store.hasMergeBacklog() })
	m.mergeSlice = mergeSlice{cursor: c, ingestion: ingestion, base: newTableWriter(ingestion, baseFormat{}, baseFences)}
	m.output.startOutput(ingestion, unknownKeyCount)
	m.orphanBytes, err = m.store.estimateOrphanBytes(baseFences)
	return err
}

func (m *Merge) addVersion(c *Cursor) {
	if _, isHidden := m.hidden.findFence(c.Key); isHidden {
		return
	}
	if c.IsNewKey {
		m.isShadowed = false
	}
	var limit *Limit
	if m.limits, limit = findLimit(m.limits, c.Key); !m.isExpiry || limit != nil && c.Timestamp > limit.Threshold {
		m.output.addVersion(c.Key, c.Version)
		return
	}
	m.hasProgressed = true
	m.isShadowed = m.isShadowed || m.collectedTombstones.findNewest(c.Key, c.Timestamp, hlc.MaxTimestamp) > c.Timestamp
	isAbsent := c.IsTombstone || limit != nil && c.IsAbsentAt(limit.Threshold)
	if limit != nil && (m.isShadowed || isAbsent) {
		limit.DroppedBytes += GetVersionSize(c.Key, c.Value)
	}
	if limit != nil && !m.isShadowed {
		limit.MovedBytes += GetVersionSize(c.Key, c.Value)
		if isAbsent {
			limit.HasDeletions = true
			limit.DeletedKeyCount++
		}
	}
	if !m.isShadowed && isAbsent {
		m.replaceInBase(c.Key, Version{IsTombstone: true})
	} else if !m.isShadowed {
		m.replaceInBase(c.Key, c.Version)
	}
	m.isShadowed = true
}

// replaceInBase also updates the expiry index. A value without ExpiresAt reads nothing, and leaves the former entry as an orphan.
func (m *Merge) replaceInBase(key []byte, v Version) {
	m.base.replaceKey(key, v)
	var former Version
	switch {
	case m.store.getNextExpiry() == hlc.MaxTimestamp:
	case v.IsTombstone || v.ExpiresAt != 0:
		former = tableLayer{baseFormat{}}.findVersion(&m.cursor.view, key, hlc.MaxTimestamp)
	default:
		m.orphanBytes += int64(indexKeyOffset + len(key))
	}
	if former.ExpiresAt != 0 && former.ExpiresAt != v.ExpiresAt {
		m.index.addChange(indexChange{engineKey: encodeIndexKey(former.ExpiresAt, key), isRemoval: true})
	}
	if v.ExpiresAt != 0 {
		m.index.addChange(indexChange{engineKey: encodeIndexKey(v.ExpiresAt, key)})
	}
}

// findLimit returns the limits that do not end before key, and the one that contains it, or nil.
func findLimit(limits []Limit, key []byte) (remaining []Limit, found *Limit) {
	for len(limits) > 0 && !limits[0].Span.EndsAfter(key) {
		limits = limits[1:]
	}
	if len(limits) > 0 && limits[0].Span.ContainsKey(key) {
		found = &limits[0]
	}
	return limits, found
}

func (m *Merge) finishSlice() (err error) {
	m.base.finishTables()
	m.store.lowerNextExpiry(m.index.writeChanges(m.ingestion.NewTableWriter()))
	m.output.tombstones = m.tombstones.clipTo(meta.Span{End: m.end})
	summaries := m.ingestion.NewTableWriter()
	m.cutInputs(summaries)
	if !m.isExpiry {
		m.output.fences = m.fences.clipTo(meta.Span{End: m.end})
	}
	if m.end == nil {
		m.written, err = m.output.finishSortedRun(summaries, m.rank)
	} else {
		m.written, err = m.output.saveSummary(summaries, m.rank.makeNextRank(m.output.id))
	}
	if err == nil {
		err = m.ingestion.Commit()
	}
	if err == nil && m.orphanBytes > 0 {
		m.store.pruner.addOrphanBytes(m.orphanBytes)
	}
	return cmp.Or(err, m.Discard())
}

// cutInputs assumes that the slice has read the same share of each input.
func (m *Merge) cutInputs(summaries engine.TableWriter) {
	remainingShare := max(1-float64(m.readBytes)/float64(sumSizes(m.inputs)+1), 0)
	m.merged = slices.SortedFunc(slices.Values(m.inputs), func(a, b *sortedRun) int { return cmp.Compare(a.id, b.id) })
	for _, input := range m.merged {
		if rest := input.cutBefore(m.end, remainingShare); rest != nil {
			m.remainders = append(m.remainders, rest)
			summaries.Set(input.id.getSummaryKey(), rest.encodeSummary())
		} else if input.format == firstFormat {
			m.ingestion.NewTableWriter().DeleteRange(firstFormat.encodeSpan(meta.Span{End: m.end})) // It has no summary.
		} else {
			summaries.Delete(input.id.getSummaryKey())
		}
	}
	sortByRank(m.remainders)
}

// Discard releases the views and files of a merge that is not continued.
func (m *Merge) Discard() error {
	c := m.cursor
	if c == nil {
		return nil
	}
	m.cursor = nil
	m.ingestion.Discard()
	return c.Close()
}

// Publish makes readers use the result of the slice.
func (m *Merge) Publish() {
	m.store.lastBaseExpiry = m.store.GetLastExpiry() // The rows of the inputs may enter the base.
	layers, results := m.store.layers.Load(), m.remainders
	if m.written != nil {
		results = slices.Concat([]*sortedRun{m.written}, results)
	}
	start := slices.Index(layers.sortedRuns, m.published[0])
	m.store.publishLayers(layers.buffers, slices.Concat(layers.sortedRuns[:start], results, layers.sortedRuns[start+len(m.published):]))
	m.inputs, m.published = m.remainders, results
	m.store.hasAdoptedSinceMerge = m.store.hasAdoptedSinceMerge && !m.IsComplete()
	if m.clearedBase.tree != nil {
		m.store.purge.needsBaseCleared = false
	}
	if m.IsComplete() && m.hidden.tree != nil {
		m.store.purge.purgedRank = m.rank
	}
}

// RemoveInputs frees the space of what the slice has merged. It blocks, and may run on any goroutine.
func (m *Merge) RemoveInputs() error {
	var removed []engine.FileID
	for _, input := range m.merged {
		for _, file := range input.files[:input.countFilesBefore(m.end)] {
			removed = append(removed, file.Index.File)
		}
		if len(input.files) > 0 {
			continue
		}
		if err := m.store.storage.Excise(input.format.encodeSpan(meta.Span{End: m.end})); err != nil {
			return err
		}
	}
	return m.store.removeFiles(removed)
}
