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
)

// tableSample is the last measurement of a table's hidden rows.
type tableSample struct {
	// overlapSequence is the highest sequence number that an overlapping table had then.
	overlapSequence pebble.SeqNum
	hiddenBytes     uint64
}

func (e *Engine) getHiddenBytes(table tableSpan) uint64 {
	return e.samples[table.info.FileNum].hiddenBytes
}

// updateSamples renews the oldest of the outdated samples. isComplete is false if some are left.
func (e *Engine) updateSamples(tables []tableSpan) (isComplete bool, err error) {
	overlapSequences := make([]pebble.SeqNum, len(tables))
	for index, otherIndex := range listOverlaps(tables) {
		if sequence := tables[otherIndex].info.LargestSeqNum; index != otherIndex && sequence > tables[index].info.SmallestSeqNum {
			overlapSequences[index] = max(overlapSequences[index], sequence)
		}
	}
	var outdated []int
	samples := map[pebble.TableNum]tableSample{}
	for index, table := range tables {
		if overlapSequences[index] == 0 {
			continue
		}
		sample := e.samples[table.info.FileNum]
		if samples[table.info.FileNum] = sample; sample.overlapSequence < overlapSequences[index] {
			outdated = append(outdated, index)
		}
	}
	e.samples = samples
	slices.SortStableFunc(outdated, func(a, b int) int {
		return cmp.Compare(samples[tables[a].info.FileNum].overlapSequence, samples[tables[b].info.FileNum].overlapSequence)
	})
	defer e.pacer.chargeWork(time.Now())
	for _, index := range outdated[:min(len(outdated), maxSampledTableCount)] {
		hiddenBytes, err := e.measureHiddenBytes(tables[index])
		// A compaction may have removed the file since.
		if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, errUnsupportedTable) {
			return false, err
		}
		samples[tables[index].info.FileNum] = tableSample{overlapSequences[index], hiddenBytes}
	}
	return len(outdated) <= maxSampledTableCount, nil
}

// measureHiddenBytes samples evenly spaced bytes, so that it finds a few large values among many small ones.
// It uses Pebble's iterator and its own copy of the index, which leaves the resident indexes to the tables that clients read.
func (e *Engine) measureHiddenBytes(table tableSpan) (hiddenBytes uint64, err error) {
	path := e.files.getPath(uint64(table.info.BackingSSTNum))
	file, err := e.config.FS.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	index, err := loadTableIndex(file, e.files.options)
	if err != nil {
		return 0, newCorruptionError(path, err)
	}
	if index.getBlockCount() == 0 {
		return 0, nil
	}
	// The state must include the ingestion whose tables have been listed.
	e.visibility.changeMutex.Lock()
	state := e.visibility.acquireState()
	e.visibility.changeMutex.Unlock()
	defer func() { err = cmp.Or(err, state.releaseReference()) }()
	visible, err := state.root.Clone(pebble.CloneOptions{})
	if err != nil {
		return 0, err
	}
	defer func() { err = cmp.Or(visible.Close(), err) }()

	start := uint64(index.offsets[index.findBlock(table.Start)])
	sizeBytes := uint64(index.offsets[index.findBlock(table.End)+1]) - start
	var buffer blockBuffer
	var hiddenCount uint64
	for sample := range uint64(samplesPerTable) {
		key, rowBytes, err := index.findEntryAt(descriptor{file: file}, &buffer, start+sizeBytes*(2*sample+1)/(2*samplesPerTable))
		if err != nil {
			return 0, newCorruptionError(path, err)
		}
		if !table.Contains(bytes.Compare, pebble.MakeInternalKey(key, 0, 0)) {
			continue
		}
		if !visible.SeekPrefixGE(key) || 2*(len(key)+len(visible.Value())) < rowBytes {
			hiddenCount++
		}
		if err := visible.Error(); err != nil {
			return 0, err
		}
	}
	// One sample may be chance.
	return sizeBytes * (max(hiddenCount, 1) - 1) / (samplesPerTable - 1), nil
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
