package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	filterBitsPerKey = 10
	filterPolicy     = bloom.FilterPolicy(filterBitsPerKey)
	// summaryShareDivisor bounds a generation's filter, and separately its intervals, to a share of a write buffer.
	summaryShareDivisor = 64
	// intervalOverheadBytes is the memory of a keyInterval.
	intervalOverheadBytes = 48
)

// generationID names the tables of a generation.
type generationID uint64

// getFormat spells the ID in hexadecimal, because a zero byte could be taken for engine.KeyTerminator.
func (id generationID) getFormat() versionFormat {
	return versionFormat(fmt.Sprintf("%c%012x", engine.PrefixHistory, uint64(id)))
}

func (id generationID) getSummaryKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{engine.PrefixSummary}, uint64(id))
}

// generation is the immutable summary of the versions of one or more consecutive flushes.
// A generation exists if, and only if, the engine has its summary.
type generation struct {
	tableLayer
	id generationID
	// lastFlushID is the ID of the newest flush that the generation includes. It orders the generations.
	lastFlushID generationID
	// oldest and newest bound the timestamps.
	oldest, newest hlc.Timestamp
	sizeBytes      int64
	// intervals cover all keys, in order. Each range has its own, so the reads of unwritten ranges skip the generation.
	intervals []keyInterval
	// filter is a Bloom filter of the keys, or empty if they are too many.
	filter []byte
	fences fenceSet
}

type keyInterval struct{ first, last []byte }

func (g *generation) getFences() fenceSet { return g.fences }

// findInterval returns the first interval that does not end before key, or nil.
func (g *generation) findInterval(key []byte) *keyInterval {
	index := sort.Search(len(g.intervals), func(index int) bool { return bytes.Compare(g.intervals[index].last, key) >= 0 })
	if index == len(g.intervals) {
		return nil
	}
	return &g.intervals[index]
}

func (g *generation) findVersion(v *view, key []byte, at hlc.Timestamp) Version {
	if g.oldest > at || len(g.filter) > 0 && !filterPolicy.MayContain(sstable.TableFilter, g.filter, key) {
		return Version{}
	}
	if interval := g.findInterval(key); interval == nil || bytes.Compare(interval.first, key) > 0 {
		return Version{}
	}
	return v.lookup.findVersion(g.format, key, at, len(g.filter) == 0)
}

func (g *generation) openSource(v *view, span meta.Span) source {
	if interval := g.findInterval(span.Start); interval == nil || !span.EndsAfter(interval.first) {
		return nil
	}
	// A partial expiry removes the versions before the first interval only after it is published.
	if first := g.intervals[0].first; bytes.Compare(span.Start, first) < 0 {
		span.Start = first
	}
	return g.tableLayer.openSource(v, span)
}

// cutBefore returns the part of g from key on, which g holds. The part before has removedBytes.
func (g *generation) cutBefore(key []byte, removedBytes int64) *generation {
	rest := *g
	rest.sizeBytes, rest.fences = max(g.sizeBytes-removedBytes, 0), fenceSet{}
	rest.intervals = slices.DeleteFunc(slices.Clone(g.intervals), func(interval keyInterval) bool { return bytes.Compare(interval.last, key) < 0 })
	key = bytes.Clone(key)
	rest.intervals[0].first = key
	for f := range g.fences.listOverlapping(meta.Span{Start: key}) {
		if f.ContainsKey(key) {
			f.Start = key
		}
		rest.fences = rest.fences.withFence(f)
	}
	return &rest
}

func (g *generation) encodeSummary() []byte {
	buffer := wire.AppendInt(wire.AppendInt(wire.AppendInt(nil, g.lastFlushID), g.oldest), g.newest)
	buffer = wire.AppendInt(wire.AppendBytes(wire.AppendInt(buffer, g.sizeBytes), g.filter), len(g.intervals))
	for _, interval := range g.intervals {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, interval.first), interval.last)
	}
	for f := range g.fences.listAll() {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, f.Start), f.End)
	}
	return buffer
}

// decodeSummary returns a generation that aliases encoded.
func decodeSummary(id generationID, encoded []byte) (*generation, error) {
	decoder := wire.NewDecoder(encoded)
	g := &generation{
		tableLayer: tableLayer{id.getFormat()}, id: id, lastFlushID: wire.ReadInt[generationID](decoder),
		oldest: wire.ReadInt[hlc.Timestamp](decoder), newest: wire.ReadInt[hlc.Timestamp](decoder),
		sizeBytes: wire.ReadInt[int64](decoder), filter: decoder.ReadBytes(),
	}
	g.intervals = make([]keyInterval, decoder.ReadCount())
	for i := range g.intervals {
		g.intervals[i] = keyInterval{first: decoder.ReadBytes(), last: decoder.ReadBytes()}
	}
	for decoder.HasMore() {
		g.fences = g.fences.withFence(fence{Span: meta.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}})
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: the summary of generation %d: %w", ErrCorrupt, id, err)
	}
	return g, nil
}

// generationWriter builds a generation from versions in order.
type generationWriter struct {
	generation
	config *Config
	tables *tableWriter
	// keys is nil once there are too many for a filter.
	keys     sstable.FilterWriter
	keyCount int
	// rangeEnd is the end of the range of the last interval, and intervalBytes the memory of all intervals.
	rangeEnd      []byte
	intervalBytes int64
}

func (s *Store) newGenerationWriter(ingestion engine.Ingestion, id, lastFlushID generationID, fences fenceSet) *generationWriter {
	return &generationWriter{
		generation: generation{id: id, lastFlushID: lastFlushID, oldest: hlc.MaxTimestamp, fences: fences},
		config:     &s.config,
		tables:     newTableWriter(ingestion, id.getFormat(), fenceSet{}),
		keys:       filterPolicy.NewWriter(sstable.TableFilter),
	}
}

func (w *generationWriter) addVersion(key []byte, v Version) {
	w.tables.addVersion(key, v)
	w.oldest, w.newest = min(w.oldest, v.Timestamp), max(w.newest, v.Timestamp)
	w.sizeBytes += GetVersionSize(key, v.Value)
	if len(w.intervals) == 0 || !bytes.Equal(key, w.intervals[len(w.intervals)-1].last) {
		w.addKey(key)
	}
}

func (w *generationWriter) addKey(key []byte) {
	maxSummaryBytes := w.config.BufferBytes / summaryShareDivisor
	if w.keyCount++; int64(w.keyCount*filterBitsPerKey/8) > maxSummaryBytes {
		w.keys = nil
	} else {
		w.keys.AddKey(key)
	}
	if len(w.intervals) == 0 || !(meta.Span{End: w.rangeEnd}).EndsAfter(key) {
		if w.intervalBytes > maxSummaryBytes {
			w.joinIntervals()
		}
		w.intervals, w.rangeEnd = append(w.intervals, keyInterval{first: bytes.Clone(key)}), w.config.FindRangeEnd(key)
		w.intervalBytes += int64(intervalOverheadBytes + 2*len(key))
	}
	last := &w.intervals[len(w.intervals)-1]
	last.last = append(last.last[:0], key...)
}

// joinIntervals halves their number.
func (w *generationWriter) joinIntervals() {
	count := len(w.intervals)
	for index := 0; index < count; index += 2 {
		w.intervals[index/2] = keyInterval{first: w.intervals[index].first, last: w.intervals[min(index+1, count-1)].last}
	}
	w.intervals, w.intervalBytes = w.intervals[:(count+1)/2], w.intervalBytes/2
}

// finishGeneration adds the summary to summaries, and returns nil instead if the generation holds nothing.
func (w *generationWriter) finishGeneration(summaries engine.TableWriter) (*generation, error) {
	if len(w.intervals) == 0 && w.fences.tree == nil {
		return nil, nil
	}
	if w.keys != nil {
		w.filter = w.keys.Finish(nil)
	}
	encoded := w.encodeSummary()
	summaries.Set(w.id.getSummaryKey(), encoded)
	return decodeSummary(w.id, encoded)
}
