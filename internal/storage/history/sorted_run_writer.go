package history

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// summaryShareDivisor bounds a sorted run's filter, and separately its intervals and its timestamp blocks, to a share of a write buffer.
	summaryShareDivisor = 64
	// intervalOverheadBytes is the memory of a keyInterval.
	intervalOverheadBytes = 48
)

// sortedRunWriter builds a sorted run from versions in order.
type sortedRunWriter struct {
	sortedRun
	config *Config
	tables *tableWriter
	// keys is nil once there are too many for a filter.
	keys     sstable.FilterWriter
	keyCount int
	// rangeEnd is the end of the range of the last interval, and intervalBytes the memory of all intervals.
	rangeEnd      []byte
	intervalBytes int64
	blockWriter   timestampBlockWriter
}

func (s *Store) newSortedRunWriter(id sortedRunID) *sortedRunWriter {
	return &sortedRunWriter{sortedRun: sortedRun{id: id, oldest: hlc.MaxTimestamp, samples: new(versionSamples)}, config: &s.config, keys: filterPolicy.NewWriter(sstable.TableFilter)}
}

// startTables directs the next versions to ingestion.
func (w *sortedRunWriter) startTables(ingestion engine.Ingestion) {
	w.tables = newTableWriter(ingestion, w.id.getFormat(), fenceSet{})
}

func (w *sortedRunWriter) addVersion(key []byte, v Version) {
	w.tables.addVersion(key, v)
	w.oldest, w.newest = min(w.oldest, v.Timestamp), max(w.newest, v.Timestamp)
	w.expiries.addExpiry(v.ExpiresAt)
	w.samples.addVersion(key, v)
	w.sizeBytes += GetVersionSize(key, v.Value)
	isNewKey := len(w.intervals) == 0 || !bytes.Equal(key, w.intervals[len(w.intervals)-1].last)
	if isNewKey {
		w.addKey(key)
	}
	w.blockWriter.addVersion(key, v.Timestamp, isNewKey)
	if len(w.blockWriter.blocks) > 1 && w.blockWriter.sizeBytes > w.config.BufferBytes/summaryShareDivisor {
		w.blockWriter.joinBlocks()
	}
}

func (w *sortedRunWriter) addKey(key []byte) {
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
func (w *sortedRunWriter) joinIntervals() {
	count := len(w.intervals)
	for index := 0; index < count; index += 2 {
		w.intervals[index/2] = keyInterval{first: w.intervals[index].first, last: w.intervals[min(index+1, count-1)].last}
	}
	w.intervals, w.intervalBytes = w.intervals[:(count+1)/2], w.intervalBytes/2
}

// finishSortedRun is saveSummary after the last version. Only this sorted run has a filter, timestamp blocks and samples.
func (w *sortedRunWriter) finishSortedRun(summaries engine.TableWriter, r rank) (*sortedRun, error) {
	if w.keys != nil {
		w.filter = w.keys.Finish(nil)
	}
	finished, err := w.saveSummary(summaries, r)
	if finished != nil {
		finished.timestampBlocks, finished.samples = w.blockWriter.blocks, w.samples
	}
	return finished, err
}

// saveSummary adds the summary of the versions so far to summaries, and returns nil instead if the sorted run holds nothing.
func (w *sortedRunWriter) saveSummary(summaries engine.TableWriter, r rank) (*sortedRun, error) {
	if w.isEmpty() {
		return nil, nil
	}
	if w.rank = r; w.tombstones != nil {
		w.oldest, w.newest = min(w.oldest, w.tombstones.oldest), max(w.newest, w.tombstones.newest)
	}
	encoded := w.encodeSummary()
	summaries.Set(w.id.getSummaryKey(), encoded)
	return decodeSummary(w.id, encoded)
}
