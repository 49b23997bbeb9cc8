package history

import (
	"cmp"
	"errors"
	"math"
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
}

// Merge replaces consecutive generations by at most one. If they are the oldest and have expired, it moves each key's
// newest version at or below its Limit into the base, and drops the older ones.
//
// Its steps are WriteNext until that is done, Publish and RemoveInputs. One merge runs at a time, beside flushes.
// Its result is one atomic ingestion, so a crash at any step loses nothing.
//
// A merge frees its inputs only at its end, so it takes no more of them than the disk has space for.
// The expiry of one larger generation stops at a key, and leaves the rest of that generation to the next.
type Merge struct {
	store *Store
	// inputs is ordered from the newest to the oldest.
	inputs   []*generation
	outputID generationID
	isExpiry bool
	// limits holds those that the cursor has not passed.
	limits []Limit

	cursor    *Cursor // nil before the first step and after the last
	ingestion engine.Ingestion
	base      *tableWriter
	output    *generationWriter
	// isShadowed is true once the base has a version of the cursor's key.
	isShadowed bool
	written    *generation

	// scratchBytes is what the merge may still write, if isLimited is true.
	scratchBytes, readBytes int64
	isLimited               bool
	// remainder is nil, or the part of the only input that is left.
	remainder *generation
	// hasOmittedInputs is true if further generations have expired.
	hasOmittedInputs bool
}

// IsPartial reports whether a lack of space has left versions that have expired.
func (m *Merge) IsPartial() bool { return m.hasOmittedInputs || m.remainder != nil }

// getScratchBytes returns what a merge may write. The ballast of a full disk has space for the minimum.
func (s *Store) getScratchBytes() int64 { return max(s.storage.GetFreeBytes()/2, s.config.BufferBytes) }

// GetTimestampBounds covers the versions above the base. Without any, oldest is hlc.MaxTimestamp.
func (s *Store) GetTimestampBounds() (oldest, newest hlc.Timestamp) {
	oldest, layers := hlc.MaxTimestamp, s.layers.Load()
	for _, pair := range layers.buffers {
		oldest, newest = min(oldest, pair.versions.oldest), max(newest, pair.versions.newest)
	}
	for _, g := range layers.generations {
		oldest, newest = min(oldest, g.oldest), max(newest, g.newest)
	}
	return oldest, newest
}

// NewExpiry returns the merge of the generations that have expired at threshold, or nil.
// limits is in key order. A key outside them is read only at or above its newest version.
func (s *Store) NewExpiry(threshold hlc.Timestamp, limits []Limit) *Merge {
	generations := s.layers.Load().generations
	start := len(generations)
	for start > 0 && generations[start-1].newest <= threshold {
		start--
	}
	// Under light load a generation spans a whole retention period, and would otherwise stay for another.
	if start > 0 && generations[start-1].oldest <= threshold {
		start--
	}
	if start == len(generations) {
		return nil
	}
	inputs, scratchBytes := generations[start:], s.getScratchBytes()
	if s.hasLackedSpace.Swap(false) {
		// Together with the deletions in newer generations, the oldest may need no space at all.
		scratchBytes = math.MaxInt64
	}
	for sizeBytes := sumSizes(inputs); len(inputs) > 1 && sizeBytes > scratchBytes; inputs = inputs[1:] {
		sizeBytes -= inputs[0].sizeBytes
	}
	merge := s.newMerge(inputs)
	merge.isExpiry, merge.limits, merge.scratchBytes = true, limits, scratchBytes
	merge.isLimited = scratchBytes < math.MaxInt64
	merge.hasOmittedInputs = len(inputs) < len(generations)-start
	return merge
}

// NewJoin returns a merge that reduces the number of generations, or nil if that is within its limit.
// Only a long retention, a history hold or a bulk load leaves so many.
//
// It joins those whose largest is the smallest share of their sum. A version's generation then grows by
// the highest factor each time, so the version is rewritten a logarithmic number of times.
func (s *Store) NewJoin() *Merge {
	generations := s.layers.Load().generations
	if len(generations) <= s.config.MaxGenerationCount {
		return nil
	}
	var best []*generation
	lowestShare, scratchBytes := 1.0, s.getScratchBytes()
	for start := range generations {
		var largestBytes, totalBytes int64
		for index, g := range generations[start:min(start+max(s.config.MaxGenerationCount/2, 2), len(generations))] {
			largestBytes, totalBytes = max(largestBytes, g.sizeBytes+1), totalBytes+g.sizeBytes+1
			if share := float64(largestBytes) / float64(totalBytes); share < lowestShare && totalBytes <= scratchBytes {
				best, lowestShare = generations[start:start+index+1], share
			}
		}
	}
	if best == nil {
		return nil
	}
	return s.newMerge(best)
}

// isMergeUrgent reports whether merges have fallen a quarter of the way to an overload. It is safe for concurrent use.
func (s *Store) isMergeUrgent() bool {
	return len(s.layers.Load().generations) > s.config.MaxGenerationCount*5/4
}

func sumSizes(generations []*generation) (sizeBytes int64) {
	for _, g := range generations {
		sizeBytes += g.sizeBytes
	}
	return sizeBytes
}

func (s *Store) newMerge(inputs []*generation) *Merge {
	s.lastID++
	return &Merge{store: s, inputs: inputs, outputID: s.lastID, scratchBytes: math.MaxInt64}
}

// WriteNext merges about maxBytes, and after the last of them stores the result durably.
// It blocks, and may run on any goroutine. After an error, such as engine.ErrNoSpace, the caller calls Discard.
func (m *Merge) WriteNext(maxBytes int64) (isDone bool, err error) {
	defer func() { m.store.hasLackedSpace.Store(m.isLimited && errors.Is(err, engine.ErrNoSpace)) }()
	if m.cursor == nil {
		if err := m.startMerge(appendGenerations(nil, m.inputs)); err != nil {
			return false, err
		}
	}
	c := m.cursor
	for ; c.IsValid && maxBytes > 0; c.MoveToNextVersion() {
		if m.scratchBytes <= 0 && c.IsNewKey && len(m.inputs) == 1 {
			m.remainder = m.inputs[0].cutBefore(c.Key, m.readBytes)
			return true, m.finishMerge()
		}
		sizeBytes := GetVersionSize(c.Key, c.Value)
		maxBytes, m.readBytes = maxBytes-sizeBytes, m.readBytes+sizeBytes
		m.addVersion(c)
	}
	if c.IsValid || c.err != nil {
		return false, cmp.Or(c.err, m.ingestion.Err())
	}
	return true, m.finishMerge()
}

func (m *Merge) startMerge(inputs []layer) (err error) {
	if m.cursor, _, err = m.store.openEngineView(meta.Span{}); err != nil {
		return err
	}
	// A merge reads no write buffer, and must not keep one in memory.
	releaseBuffers(m.cursor.buffers)
	m.cursor.layers, m.cursor.buffers = inputs, nil
	m.cursor.SeekKey(nil)

	var outputFences, baseFences fenceSet
	for _, input := range inputs {
		for f := range input.getFences().listAll() {
			outputFences = outputFences.withFence(f)
		}
	}
	if m.isExpiry {
		outputFences, baseFences = baseFences, outputFences
	}
	m.ingestion = m.store.storage.NewOptionalIngestion()
	m.ingestion.SetDeferrable(m.store.isMergeUrgent)
	m.base = newTableWriter(m.ingestion, baseFormat{}, baseFences)
	m.output = m.store.newGenerationWriter(m.ingestion, m.outputID, m.inputs[0].lastFlushID, outputFences)
	return nil
}

func (m *Merge) addVersion(c *Cursor) {
	if c.IsNewKey {
		m.isShadowed = false
	}
	var limit *Limit
	if m.limits, limit = findLimit(m.limits, c.Key); !m.isExpiry || limit != nil && c.Timestamp > limit.Threshold {
		m.output.addVersion(c.Key, c.Version)
		m.scratchBytes -= GetVersionSize(c.Key, c.Value)
		return
	}
	if limit != nil && (m.isShadowed || c.IsTombstone) {
		limit.DroppedBytes += GetVersionSize(c.Key, c.Value)
	}
	if limit != nil && !m.isShadowed {
		limit.MovedBytes += GetVersionSize(c.Key, c.Value)
	}
	if !m.isShadowed {
		m.isShadowed = true
		m.base.replaceKey(c.Key, c.Version)
		m.scratchBytes -= GetVersionSize(c.Key, c.Value)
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

func (m *Merge) finishMerge() (err error) {
	m.base.finishTables()
	summaries := m.ingestion.NewTableWriter()
	for _, input := range slices.SortedFunc(slices.Values(m.inputs), func(a, b *generation) int { return cmp.Compare(a.id, b.id) }) {
		if m.remainder != nil {
			summaries.Set(input.id.getSummaryKey(), m.remainder.encodeSummary())
		} else {
			summaries.Delete(input.id.getSummaryKey())
		}
	}
	if m.written, err = m.output.finishGeneration(summaries); err == nil {
		err = m.ingestion.Commit()
	}
	return cmp.Or(err, m.Discard())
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

// Publish makes readers use the result in place of the inputs.
func (m *Merge) Publish() {
	layers := m.store.layers.Load()
	generations := slices.Clone(layers.generations)
	start := slices.Index(generations, m.inputs[0])
	results := slices.DeleteFunc([]*generation{m.written, m.remainder}, func(g *generation) bool { return g == nil })
	m.store.publishLayers(layers.buffers, slices.Replace(generations, start, start+len(m.inputs), results...))
}

// RemoveInputs frees the space of the inputs. It blocks, and may run on any goroutine.
func (m *Merge) RemoveInputs() error {
	var merged meta.Span
	if m.remainder != nil {
		merged.End = m.remainder.intervals[0].first
	}
	for _, input := range m.inputs {
		if err := m.store.storage.Excise(input.format.encodeSpan(merged)); err != nil {
			return err
		}
	}
	return nil
}
