package pebbleengine

import (
	"bytes"
	"slices"
)

// maxEstimatedBytes bounds the blocks that an estimate passes in one level, and so the read that it sizes.
// A descending estimate counts their uncompressed size, because a reverse scan copies all their rows.
const maxEstimatedBytes = 248 << 10

// EstimateKeyAt implements engine.Iterator. It returns the nearest key at which one level has passed entryOffset entries.
// The densest level is usually the oldest, so starting there shortens the walks of the others.
func (i *iterator) EstimateKeyAt(key, limit []byte, entryOffset int) (estimate []byte, isKnown bool) {
	for _, l := range slices.Backward(i.state.levels) {
		walk := indexWalk{remainingEntryCount: float32(max(entryOffset, -entryOffset)), mayWait: i.blocks.MayWait()}
		if entryOffset < 0 {
			limit, isKnown = walk.findEarlierKey(&l, key, limit)
		} else {
			limit, isKnown = walk.findLaterKey(&l, key, limit)
		}
		if !isKnown {
			return nil, false
		}
	}
	return limit, true
}

// indexWalk passes the blocks of one level without reading them. It does not count the block at which it starts.
type indexWalk struct {
	remainingEntryCount, passedBytes float32
	mayWait                          bool
}

// passBlock returns true if the walk ends with the block, whose stored size counts sizeFactor times.
func (w *indexWalk) passBlock(index *tableIndex, blockIndex int, sizeFactor float32) (isFinished bool) {
	w.remainingEntryCount -= index.entriesPerBlock
	w.passedBytes += sizeFactor * float32(index.offsets[blockIndex+1]-index.offsets[blockIndex])
	return w.remainingEntryCount <= 0 || w.passedBytes >= maxEstimatedBytes
}

// findLaterKey returns the key at which the walk from key ends, or limit if that is lower.
func (w *indexWalk) findLaterKey(l *level, key, limit []byte) (estimate []byte, isKnown bool) {
	for _, t := range l.skipTo(key) {
		if bytes.Compare(t.start, limit) >= 0 {
			break
		}
		index := t.file.getIndex(w.mayWait)
		if index == nil {
			return nil, false
		}
		end := getLowerKey(t.end, limit)
		first, last := index.findBlock(getHigherKey(t.start, key)), min(index.findBlock(end), index.getBlockCount()-1)
		if bytes.Compare(t.start, key) <= 0 {
			first++
		}
		for blockIndex := first; blockIndex <= last; blockIndex++ {
			if !w.passBlock(index, blockIndex, 1) {
				continue
			}
			if blockIndex == last {
				return end, true
			}
			return index.separators.GetKey(blockIndex), true
		}
	}
	return limit, true
}

// findEarlierKey returns the key below key at which the descending walk ends, or limit if that is higher.
func (w *indexWalk) findEarlierKey(l *level, key, limit []byte) (estimate []byte, isKnown bool) {
	tableCount := min(len(l.tables)-len(l.skipTo(key))+1, len(l.tables))
	for _, t := range slices.Backward(l.tables[:tableCount]) {
		if t.endsBefore(limit) {
			break
		}
		if bytes.Compare(t.start, key) >= 0 {
			continue
		}
		index := t.file.getIndex(w.mayWait)
		if index == nil {
			return nil, false
		}
		start := getHigherKey(t.start, limit)
		first, last := index.findBlock(start), min(index.findBlock(getLowerKey(t.end, key)), index.getBlockCount()-1)
		if !t.endsBefore(key) {
			last--
		}
		for blockIndex := last; blockIndex >= first; blockIndex-- {
			if !w.passBlock(index, blockIndex, index.compressionRatio) {
				continue
			}
			if blockIndex == first {
				return start, true
			}
			return append(index.separators.GetKey(blockIndex-1), 0), true
		}
	}
	return limit, true
}

func getLowerKey(a, b []byte) []byte {
	if bytes.Compare(a, b) <= 0 {
		return a
	}
	return b
}

func getHigherKey(a, b []byte) []byte {
	if bytes.Compare(a, b) >= 0 {
		return a
	}
	return b
}
