package history

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// summaryShareDivisor bounds a generation's filter, and separately its intervals, to a share of a write buffer.
	summaryShareDivisor = 64
	// intervalOverheadBytes is the memory of a keyInterval.
	intervalOverheadBytes = 48
)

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

func (s *Store) newGenerationWriter(id generationID) *generationWriter {
	return &generationWriter{generation: generation{id: id, oldest: hlc.MaxTimestamp}, config: &s.config, keys: filterPolicy.NewWriter(sstable.TableFilter)}
}

// startTables directs the next versions to ingestion.
func (w *generationWriter) startTables(ingestion engine.Ingestion) {
	w.tables = newTableWriter(ingestion, w.id.getFormat(), fenceSet{})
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

// finishGeneration is saveSummary after the last version. Only this summary has a filter.
func (w *generationWriter) finishGeneration(summaries engine.TableWriter, r rank) (*generation, error) {
	if w.keys != nil {
		w.filter = w.keys.Finish(nil)
	}
	return w.saveSummary(summaries, r)
}

// saveSummary adds the summary of the versions so far to summaries, and returns nil instead if the generation holds nothing.
func (w *generationWriter) saveSummary(summaries engine.TableWriter, r rank) (*generation, error) {
	if w.isEmpty() {
		return nil, nil
	}
	w.rank = r
	encoded := w.encodeSummary()
	summaries.Set(w.id.getSummaryKey(), encoded)
	return decodeSummary(w.id, encoded)
}
