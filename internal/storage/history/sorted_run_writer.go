package history

import (
	"bytes"
	"math"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/blockfile"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// summaryShareDivisor bounds a sorted run's filter, and separately its intervals, to a share of a write buffer.
	summaryShareDivisor = 64
	// intervalOverheadBytes is the memory of a keyInterval.
	intervalOverheadBytes = 48
	// A block of a file has blockBytes. A tiny write buffer, as in tests, lowers that to its minBlocksPerBuffer-th.
	blockBytes, minBlocksPerBuffer = 4 << 10, 256
)

// sortedRunWriter builds a sorted run from versions in order.
type sortedRunWriter struct {
	sortedRun
	config *Config
	// The versions go to fileWriter if usesFiles is true, and otherwise to tables. Both are nil outside startOutput and finishOutput.
	usesFiles  bool
	fileWriter *blockfile.Writer
	tables     *tableWriter
	// keys is nil once there are too many for a filter.
	keys     sstable.FilterWriter
	keyCount int
	// rangeEnd is the end of the range of the last interval, and intervalBytes the memory of all intervals.
	rangeEnd      []byte
	intervalBytes int64
}

func (s *Store) newSortedRunWriter(id sortedRunID) *sortedRunWriter {
	return &sortedRunWriter{
		sortedRun: sortedRun{id: id, oldest: hlc.MaxTimestamp, samples: new(versionSamples)},
		config:    &s.config, keys: filterPolicy.NewWriter(sstable.TableFilter),
		usesFiles: s.config.MustWriteTables == nil || !s.config.MustWriteTables(),
	}
}

// unknownKeyCount is more keys than the filter of any sorted run holds.
const unknownKeyCount = math.MaxInt32

// startOutput directs the next versions to ingestion. maxKeyCount bounds the keys of the whole sorted run.
func (w *sortedRunWriter) startOutput(ingestion engine.Ingestion, maxKeyCount int) {
	if !w.usesFiles {
		w.tables = newTableWriter(ingestion, w.id.getFormat(), fenceSet{})
		return
	}
	w.fileWriter = blockfile.NewWriter(ingestion, blockfile.Options{
		BlockBytes: int(min(blockBytes, w.config.BufferBytes/minBlocksPerBuffer+1)), FileBytes: w.config.BufferBytes,
		HasFilters: !w.fitsIntoFilter(maxKeyCount),
	})
}

// finishOutput completes the files, and frees the buffers, which hold the largest value.
func (w *sortedRunWriter) finishOutput() {
	if w.fileWriter != nil {
		w.files = append(w.files, w.fileWriter.Finish()...)
	}
	w.fileWriter, w.tables = nil, nil
}

func (w *sortedRunWriter) fitsIntoFilter(keyCount int) bool {
	return int64(keyCount)*blockfile.FilterBitsPerKey/8 <= w.config.BufferBytes/summaryShareDivisor
}

func (w *sortedRunWriter) addVersion(key []byte, v Version) {
	w.oldest, w.newest = min(w.oldest, v.Timestamp), max(w.newest, v.Timestamp)
	w.expiries.addExpiry(v.ExpiresAt)
	w.samples.addVersion(key, v)
	w.sizeBytes += GetVersionSize(key, v.Value)
	isNewKey := len(w.intervals) == 0 || !bytes.Equal(key, w.intervals[len(w.intervals)-1].last)
	if isNewKey {
		w.addKey(key)
	}
	switch {
	case !w.usesFiles:
		w.tables.addVersion(key, v)
	case isNewKey:
		w.fileWriter.AddKey(key, (*blockfile.Version)(&v))
	default:
		w.fileWriter.AddOverwritten((*blockfile.Version)(&v))
	}
}

func (w *sortedRunWriter) addKey(key []byte) {
	maxSummaryBytes := w.config.BufferBytes / summaryShareDivisor
	if w.keyCount++; !w.fitsIntoFilter(w.keyCount) {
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

// finishSortedRun is saveSummary after the last version. Only this sorted run has a filter and samples.
func (w *sortedRunWriter) finishSortedRun(summaries engine.TableWriter, r rank) (*sortedRun, error) {
	if w.keys != nil {
		w.filter = w.keys.Finish(nil)
	}
	finished, err := w.saveSummary(summaries, r)
	if finished != nil {
		finished.samples, finished.isBulkLoad = w.samples, w.isBulkLoad
	}
	return finished, err
}

// saveSummary adds the summary of the versions so far to summaries, and returns nil instead if the sorted run holds nothing.
func (w *sortedRunWriter) saveSummary(summaries engine.TableWriter, r rank) (*sortedRun, error) {
	if w.finishOutput(); w.isEmpty() {
		return nil, nil
	}
	if w.rank = r; w.tombstones != nil {
		w.oldest, w.newest = min(w.oldest, w.tombstones.oldest), max(w.newest, w.tombstones.newest)
	}
	encoded := w.encodeSummary()
	summaries.Set(w.id.getSummaryKey(), encoded)
	return decodeSummary(w.id, encoded)
}
