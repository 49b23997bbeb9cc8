package pebbleengine

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

// A deletion knows only the size of its key's newest value, Pebble's estimate for a deleted range omits level 0, and an
// overwrite reads nothing. So the engine also samples each table that newer ones overlap. A row is hidden if its key is now
// absent, or has less than half of its size. The result decides only when a span is rewritten, and never what that keeps.

const (
	samplesPerTable = 32
	// maxSampledTableCount bounds the reads of one check, to about 1,000 blocks.
	maxSampledTableCount = 16
	// A table probably has no hidden rows if the newer ones delete nothing, and their mean entry has minSimilarPercent of its own size.
	// A check samples only one such table, because steady overwrites keep all samples outdated.
	minSimilarPercent = 80
)

// tableSample is the last measurement of a table's hidden rows.
type tableSample struct {
	// overlapSequence is the highest sequence number that an overlapping table had then.
	overlapSequence pebble.SeqNum
	hiddenBytes     uint64
	// toleratedEntryCount newer entries hide at most the share of one sample, at the size of the largest sampled row.
	toleratedEntryCount uint64
	// ingestedEntryCount is that of the engine before the measurement.
	ingestedEntryCount uint64
}

func (e *Engine) getHiddenBytes(table tableSpan) uint64 {
	return e.samples[table.info.FileNum].hiddenBytes
}

// updateSamples renews the oldest of the outdated samples. isComplete is false if some are left.
// A sample outlasts a few newer entries, because light writes would otherwise cause reads in proportion to the data.
func (e *Engine) updateSamples(tables []tableSpan) (isComplete bool, err error) {
	overlapSequences := make([]pebble.SeqNum, len(tables))
	newEntryCounts := make([]uint64, len(tables))
	hasNewRangeDeletions, mayHaveHiddenRows := make([]bool, len(tables)), make([]bool, len(tables))
	ingestedEntryCount := e.ingestedEntryCount.Load()
	for index, otherIndex := range listOverlaps(tables) {
		table, other := tables[index].info, tables[otherIndex].info
		if index == otherIndex || other.LargestSeqNum <= table.SmallestSeqNum {
			continue
		}
		overlapSequences[index] = max(overlapSequences[index], other.LargestSeqNum)
		if other.LargestSeqNum > e.samples[table.FileNum].overlapSequence {
			// The statistics of a new table may still be zero.
			newEntryCounts[index] += max(other.TableStats.NumEntries, 1)
			hasNewRangeDeletions[index] = hasNewRangeDeletions[index] || e.properties[other.FileNum].hasRangeDeletions
			mayHaveHiddenRows[index] = mayHaveHiddenRows[index] || hasNewRangeDeletions[index] || tables[otherIndex].mayShrinkRowsOf(tables[index])
		}
	}
	var outdated []int
	samples := map[pebble.TableNum]tableSample{}
	for index, table := range tables {
		if overlapSequences[index] == 0 {
			continue
		}
		sample := e.samples[table.info.FileNum]
		if sample.overlapSequence != 0 {
			// The output of a compaction also has the entries that the sample has seen.
			newEntryCounts[index] = min(newEntryCounts[index], ingestedEntryCount-sample.ingestedEntryCount)
		}
		if samples[table.info.FileNum] = sample; hasNewRangeDeletions[index] || newEntryCounts[index] > sample.toleratedEntryCount {
			outdated = append(outdated, index)
		}
	}
	e.samples = samples
	slices.SortStableFunc(outdated, func(a, b int) int {
		return cmp.Compare(samples[tables[a].info.FileNum].overlapSequence, samples[tables[b].info.FileNum].overlapSequence)
	})
	defer e.pacer.chargeWork(time.Now(), priorityDeferrable)
	sampledCount := 0
	for _, index := range outdated {
		if sampledCount == maxSampledTableCount || sampledCount > 0 && !mayHaveHiddenRows[index] {
			continue
		}
		sampledCount++
		sample, err := e.measureHiddenBytes(tables[index])
		// A compaction may have removed the file since.
		if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, errUnsupportedTable) {
			return false, err
		}
		sample.overlapSequence, sample.ingestedEntryCount = overlapSequences[index], ingestedEntryCount
		samples[tables[index].info.FileNum] = sample
	}
	return sampledCount == len(outdated), nil
}

// mayShrinkRowsOf compares mean sizes. It is true while the statistics of t are unknown.
func (t tableSpan) mayShrinkRowsOf(older tableSpan) bool {
	stats := &t.info.TableStats
	meanBytes, olderMeanBytes := t.getRawBytes()/max(stats.NumEntries, 1), older.getRawBytes()/max(older.info.TableStats.NumEntries, 1)
	return stats.NumEntries == 0 || stats.NumDeletions > 0 || 100*meanBytes < minSimilarPercent*olderMeanBytes
}

// measureHiddenBytes samples evenly spaced bytes, so that it finds a few large values among many small ones.
// It uses Pebble's iterator and its own copy of the index, which leaves the resident indexes to the tables that clients read.
func (e *Engine) measureHiddenBytes(table tableSpan) (result tableSample, err error) {
	path := e.files.getPath(uint64(table.info.BackingSSTNum))
	file, err := e.config.FS.Open(path)
	if err != nil {
		return result, err
	}
	defer file.Close()
	index, err := loadTableIndex(file, e.files.options)
	if err != nil {
		return result, newCorruptionError(path, err)
	}
	if index.getBlockCount() == 0 {
		return result, nil
	}
	// The state must include the ingestion whose tables have been listed.
	e.visibility.changeMutex.Lock()
	state := e.visibility.acquireState()
	e.visibility.changeMutex.Unlock()
	defer func() { err = cmp.Or(err, state.releaseReference()) }()
	visible, err := state.root.Clone(pebble.CloneOptions{})
	if err != nil {
		return result, err
	}
	defer func() { err = cmp.Or(visible.Close(), err) }()

	start := uint64(index.offsets[index.findBlock(table.Start)])
	sizeBytes := uint64(index.offsets[index.findBlock(table.End)+1]) - start
	var buffer blockBuffer
	var hiddenCount uint64
	maxRowBytes := 1
	for sample := range uint64(samplesPerTable) {
		key, rowBytes, err := index.findEntryAt(descriptor{file: file}, &buffer, start+sizeBytes*(2*sample+1)/(2*samplesPerTable))
		if err != nil {
			return result, newCorruptionError(path, err)
		}
		maxRowBytes = max(maxRowBytes, rowBytes)
		if !table.Contains(bytes.Compare, pebble.MakeInternalKey(key, 0, 0)) {
			continue
		}
		if !visible.SeekPrefixGE(key) || 2*(len(key)+len(visible.Value())) < rowBytes {
			hiddenCount++
		}
		if err := visible.Error(); err != nil {
			return result, err
		}
	}
	// One sample may be chance.
	result.hiddenBytes = sizeBytes * (max(hiddenCount, 1) - 1) / (samplesPerTable - 1)
	result.toleratedEntryCount = sizeBytes / samplesPerTable / uint64(maxRowBytes)
	return result, nil
}

// findEntryAt returns the key and the uncompressed size of the entry at about offset in the file. The key is nil in an empty block.
func (x *tableIndex) findEntryAt(file blockSource, buffer *blockBuffer, offset uint64) (key []byte, sizeBytes int, err error) {
	nextIndex, _ := slices.BinarySearch(x.offsets, uint32(offset)+1)
	handle := x.getBlockHandle(nextIndex - 1)
	var entries rowblk.Iter
	content, err := buffer.readBlock(file, handle, x.checksumType)
	if err == nil {
		err = entries.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, content, block.NoTransforms)
	}
	if err != nil {
		return nil, 0, err
	}
	entries.SetHasValuePrefix(true)
	var totalBytes uint64
	for entry := entries.First(); entry != nil; entry = entries.Next() {
		totalBytes += uint64(len(entry.K.UserKey) + entry.V.Len())
	}
	remainingBytes := int(totalBytes * (offset - handle.Offset) / (handle.Length + block.TrailerLen))
	for entry := entries.First(); entry != nil; entry = entries.Next() {
		sizeBytes = len(entry.K.UserKey) + entry.V.Len()
		if remainingBytes -= sizeBytes; remainingBytes < 0 {
			return bytes.Clone(entry.K.UserKey), sizeBytes, nil
		}
	}
	return nil, 0, nil
}
