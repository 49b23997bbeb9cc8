package history

import (
	"bytes"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// A restore or a sorted import fills the write buffer with long series of keys between which no older layer has anything.
// A flush writes those to the base, in tables that overlap no other, so that no join, merge or compaction rewrites them.

const (
	// A series has at least a maxSeriesCount-th of a full write buffer, because each gets its own tables.
	maxSeriesCount = 64
	// searchesPerSeries bounds the searches among keys that form no series.
	searchesPerSeries = 4
	// One writer of tables is slower than the store's thread, and each can delay a sync of the log.
	maxSeriesWriterCount = 3
)

// baseFlush is the part of a Flush that writes to the base.
type baseFlush struct {
	// minSeriesBytes is zero if the flush writes nothing to the base.
	minSeriesBytes int64
	// A version that expires at or below sweepLimit stays above the base. No sweep passes that until the flush is published.
	sweepLimit hlc.Timestamp
	index      indexBatch
	lastExpiry hlc.Timestamp
	// tables has the versions of each table, and bounds one element per series.
	tables      [][]position
	bounds      seriesBounds
	blockWriter timestampBlockWriter
	// sizeBytes is that of the versions in tables.
	sizeBytes int64
}

func (f *Flush) planBaseFlush() {
	s := f.store
	if s.config.CanFlushToBase != nil && s.config.CanFlushToBase() {
		f.base.minSeriesBytes = s.config.BufferBytes/maxSeriesCount + 1
		f.base.sweepLimit = max(f.sealed.versions.newest.Add(s.config.MinBaseTTL), s.sweptThrough)
		s.sweepLimits.Store(f, f.base.sweepLimit)
	}
}

// selectSeries takes all positions of versions in order, and returns those that do not go to the base.
// older has the layers below versions.
func (f *Flush) selectSeries(older *view, versions *bufferLayer, run []position) (remaining []position) {
	if f.base.minSeriesBytes == 0 || len(run) == 0 {
		return run
	}
	minCount := int(int64(len(run))*f.base.minSeriesBytes/versions.sizeBytes) + 1
	for remaining = run[:0]; len(run) >= minCount; {
		count := countVacantKeys(older, versions, run, minCount)
		if count >= minCount {
			remaining = f.addSeries(versions, run[:count], remaining)
		} else {
			count = versions.findKeyEnd(run, max(count-1, minCount/searchesPerSeries))
			remaining = append(remaining, run[:count]...)
		}
		run = run[count:]
	}
	return append(remaining, run...)
}

// findKeyEnd returns the index after the last version of the key of run[index].
func (b *buffer) findKeyEnd(run []position, index int) int {
	key := b.getRecord(run[index]).getKey()
	for index++; index < len(run) && bytes.Equal(b.getRecord(run[index]).getKey(), key); {
		index++
	}
	return index
}

// countKeysBefore returns the number of positions in run whose keys are below key.
func (b *buffer) countKeysBefore(run []position, key []byte) int {
	return sort.Search(len(run), func(index int) bool { return bytes.Compare(b.getRecord(run[index]).getKey(), key) >= 0 })
}

// countVacantKeys returns the length of the longest prefix of run whose span has no version in older,
// and no fence or range tombstone there or in versions. Below minCount, the result is only an upper bound.
func countVacantKeys(older *view, versions *bufferLayer, run []position, minCount int) int {
	defer older.closeClones()
	// The base comes first, because it usually ends the search.
	for _, l := range slices.Backward(append([]layer{skippedLayer{versions}}, older.layers...)) {
		if len(run) < minCount {
			break
		}
		span := meta.Span{Start: versions.getRecord(run[0]).getKey(), End: getNextKey(versions.getRecord(run[len(run)-1]).getKey())}
		for found := range l.getFences().listOverlapping(span) {
			run = run[:versions.countKeysBefore(run, found.Start)]
			break
		}
		for found := range l.getTombstones().listClipped(span) {
			run = run[:versions.countKeysBefore(run, found.Start)]
			break
		}
		if stored := l.openSource(older, span); stored != nil {
			if found := stored.seek(span.Start, hlc.MaxTimestamp); found != nil {
				run = run[:versions.countKeysBefore(run, found.key)]
			}
		}
	}
	return len(run)
}

// addSeries takes the keys of series that have one lasting value, and appends the other positions to remaining.
func (f *Flush) addSeries(versions *bufferLayer, series, remaining []position) []position {
	b, taken := &f.base, make([]position, 0, len(series))
	bound := RangeTombstone{Span: meta.Span{
		Start: bytes.Clone(versions.getRecord(series[0]).getKey()), End: getNextKey(versions.getRecord(series[len(series)-1]).getKey()),
	}}
	var sizeBytes int64
	for len(series) > 0 {
		r, count := versions.getRecord(series[0]), versions.findKeyEnd(series, 0)
		if v := r.getVersion(); count > 1 || v.IsAbsentAt(b.sweepLimit) || v.ExpiresAt != 0 && b.index.isFull(&f.store.config) {
			remaining = append(remaining, series[:count]...)
		} else {
			if len(taken) > 0 && b.endsTable(versions, sizeBytes, taken[len(taken)-1], series[0]) {
				b.tables, taken, sizeBytes = append(b.tables, taken), taken[len(taken):], 0
			}
			if taken = append(taken, series[0]); v.ExpiresAt != 0 {
				b.index.addChange(indexChange{engineKey: encodeIndexKey(v.ExpiresAt, r.getKey())})
			}
			sizeBytes += GetVersionSize(r.getKey(), v.Value)
			b.sizeBytes += GetVersionSize(r.getKey(), v.Value)
			b.blockWriter.addVersion(r.getKey(), v.Timestamp, true)
			bound.Timestamp, b.lastExpiry = max(bound.Timestamp, v.Timestamp), max(b.lastExpiry, v.ExpiresAt)
		}
		series = series[count:]
	}
	if bound.Timestamp != 0 {
		b.bounds, b.tables = append(b.bounds, bound), append(b.tables, taken)
		b.blockWriter.endSeries(bound.End)
	}
	return remaining
}

// endsTable is also true if next arrived half of the buffer before last. Two loads then meet, and the first is about to add keys between them.
// Those tables would overlap this one, and cause a compaction.
func (b *baseFlush) endsTable(versions *bufferLayer, sizeBytes int64, last, next position) bool {
	maxReorderedChunkCount := versions.cut.end.getChunk() / 2
	return sizeBytes >= engine.MaxTableBytes || sizeBytes >= b.minSeriesBytes/2 && last.getChunk()-next.getChunk() > maxReorderedChunkCount
}

// writeSeries adds the tables of selectSeries to ingestion. Only a buffer of several full tables has concurrent writers.
func (f *Flush) writeSeries(ingestion engine.Ingestion, versions *bufferLayer) error {
	var writers errgroup.Group
	writers.SetLimit(min(int(versions.sizeBytes/engine.MaxTableBytes)+1, maxSeriesWriterCount))
	outputs := make([]engine.Ingestion, len(f.base.tables))
	for index, positions := range f.base.tables {
		writers.Go(func() error {
			processors.StartLongTask()
			defer processors.EndLongTask()
			outputs[index] = f.store.storage.NewIngestion()
			table := newTableWriter(outputs[index], baseFormat{}, fenceSet{})
			for c := versions.openRun(positions); c.IsValid; c.MoveToNextVersion() {
				table.addVersion(c.Key, c.Version)
			}
			return outputs[index].MakeRequired()
		})
	}
	err := writers.Wait()
	for _, output := range outputs {
		ingestion.AddTables(output.TakeTables())
	}
	return err
}
