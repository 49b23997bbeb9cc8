package pebbleengine

import (
	"bytes"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

var errNotDirect = errors.New("the read needs Pebble's iterator")

// levelCursor reads the point entries of one level below an upper bound: keys ascending, each key's newest entry first.
// It reads a block only when it needs an entry from it.
type levelCursor struct {
	// key is nil at the end. It and value are valid until the next move.
	key, value []byte
	// isDeleted is true for a deletion, and for an entry that a range deletion of its own table hides.
	isDeleted bool

	// tables starts with the table of the entry, whose file has index.
	tables []table
	index  *tableIndex
	upper  []byte
	// entries reads the block of loadedIndex at blockIndex, unless loadedIndex is nil.
	loadedIndex *tableIndex
	blockIndex  int
	entries     rowblk.Iter
	buffer      blockBuffer
	// readCount counts the blocks that were read since the last seek.
	readCount int
	// lastBlockIndex is the block of upper in index, or negative until it is needed.
	lastBlockIndex int
	// expectedRowCount is how many entries will probably follow a seek, or zero.
	expectedRowCount int
}

// seekEntry moves to the first entry in [key, upper). tables is a result of level.skipTo.
func (c *levelCursor) seekEntry(tables []table, key, upper []byte) error {
	c.tables, c.upper, c.readCount = tables, upper, 0
	return c.enterTable(key)
}

// enterTable moves to the first entry of tables that is at or after key.
func (c *levelCursor) enterTable(key []byte) error {
	if len(c.tables) == 0 || bytes.Compare(c.tables[0].start, c.upper) >= 0 {
		c.key = nil
		return nil
	}
	if c.index = c.tables[0].file.getIndex(c.buffer.blocks.MayWait()); c.index == nil {
		return errNotDirect
	}
	if c.lastBlockIndex = -1; c.index.getBlockCount() == 0 {
		return c.leaveTable()
	}
	if bytes.Compare(key, c.tables[0].start) < 0 {
		key = c.tables[0].start
	}
	if err := c.loadBlock(c.index.findBlock(key)); err != nil {
		return err
	}
	return c.finishMove(c.entries.SeekGE(key, 0) != nil)
}

func (c *levelCursor) leaveTable() error {
	c.tables = c.tables[1:]
	return c.enterTable(nil)
}

func (c *levelCursor) moveToNextEntry() error { return c.finishMove(c.entries.Next() != nil) }

func (c *levelCursor) finishMove(isInBlock bool) error {
	for ; !isInBlock; isInBlock = c.entries.First() != nil {
		if c.getLastBlockIndex() <= c.blockIndex {
			return c.leaveTable()
		}
		if err := c.loadBlock(c.blockIndex + 1); err != nil {
			return err
		}
	}
	entry := c.entries.KV()
	if c.key = entry.K.UserKey; c.tables[0].endsBefore(c.key) || bytes.Compare(c.key, c.upper) >= 0 {
		return c.leaveTable()
	}
	switch entry.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		deletion := c.index.findDeletion(c.key)
		c.value, c.isDeleted = entry.InPlaceValue(), deletion != nil && deletion.sequence > entry.SeqNum()
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		c.isDeleted = true
	default:
		return errNotDirect
	}
	return nil
}

func (c *levelCursor) getLastBlockIndex() int {
	if c.lastBlockIndex < 0 {
		c.lastBlockIndex = c.index.findBlock(c.upper)
	}
	return c.lastBlockIndex
}

// guessScanEnd returns the offset up to which a short scan will probably read. It covers the expected rows that are left,
// or else as many blocks again as the scan has read, since each further read repeats the scan.
func (c *levelCursor) guessScanEnd(blockIndex int) uint64 {
	laterCount := c.readCount - 1
	if expectedCount := int(math.Ceil(float64(float32(c.expectedRowCount) / c.index.entriesPerBlock))); expectedCount >= laterCount {
		laterCount = expectedCount - laterCount
	}
	offsets := c.index.offsets
	return min(uint64(offsets[min(blockIndex+laterCount, c.getLastBlockIndex())+1]), uint64(offsets[blockIndex])+maxEstimatedBytes)
}

func (c *levelCursor) loadBlock(blockIndex int) error {
	if c.loadedIndex == c.index && c.blockIndex == blockIndex {
		return nil
	}
	if c.loadedIndex != c.index {
		c.buffer.stored = c.buffer.stored[:0]
	}
	handle := c.index.getBlockHandle(blockIndex)
	c.buffer.readAheadEnd = 0
	if c.readCount++; c.readCount > maxDirectBlockCount+c.expectedRowCount {
		if c.tables[0].start[0] != engine.PrefixHistory {
			return errNotDirect
		}
		c.buffer.readAheadEnd = min(uint64(c.index.offsets[blockIndex])+readAheadBytes, uint64(c.index.offsets[c.index.getBlockCount()]))
	} else if c.buffer.blocks != nil && c.buffer.blocks.ExpectedRowCount > 0 && !c.buffer.hasBytes(handle.Offset, handle.Offset+handle.Length+block.TrailerLen) {
		c.buffer.readAheadEnd = c.guessScanEnd(blockIndex)
	}
	c.loadedIndex = nil
	content, err := c.buffer.readBlock(c.tables[0].file, handle, c.index.checksumType)
	if err == nil {
		err = c.entries.Init(comparer.Compare, comparer.ComparePointSuffixes, comparer.Split, content, block.NoTransforms)
	}
	if err == nil {
		c.entries.SetHasValuePrefix(true)
		c.loadedIndex, c.blockIndex = c.index, blockIndex
	}
	return err
}
