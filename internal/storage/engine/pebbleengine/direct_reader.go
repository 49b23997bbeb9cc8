package pebbleengine

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/blockio"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// After maxDirectBlockCount consecutive blocks, Pebble continues a scan, because it reads ahead and seeks over deleted ranges.
	maxDirectBlockCount = 16
	// A sorted run has no deleted ranges, so its scan instead continues in reads of readAheadBytes. That keeps merges out of the block cache.
	readAheadBytes = 128 << 10
	// maxPooledBlockBytes keeps the blocks of large values out of the pool.
	maxPooledBlockBytes = 320 << 10
)

var directReaders = sync.Pool{New: func() any { return new(directReader) }}

// directReader serves lookups and short scans from resident indexes, with one read per block and without the block cache.
// After an error, the caller repeats the move with Pebble's iterator.
type directReader struct {
	// key is empty at the end. It and value are valid until the next move.
	key, value []byte
	levels     []level
	blocks     *blockio.Set
	// cursors starts with one for each element of levelIndexes. The rest is unused.
	cursors      []*levelCursor
	levelIndexes []int
	// remainingTables has an element for each level that the last seek has searched. It omits only tables that end before key.
	remainingTables [][]table
	prefixEnd       []byte
	origin          []byte
	// mayMeetDeletions is false if no range deletion of a newer level can contain a key of the cursors.
	mayMeetDeletions bool
}

func acquireDirectReader(levels []level, blocks *blockio.Set) *directReader {
	r := directReaders.Get().(*directReader)
	r.levels, r.blocks = levels, blocks
	return r
}

func (r *directReader) releaseReader() {
	r.cursors = slices.DeleteFunc(r.cursors, func(c *levelCursor) bool {
		c.tables, c.buffer.blocks = nil, nil
		return cap(c.buffer.memory)+cap(c.buffer.decompressed) > maxPooledBlockBytes
	})
	clear(r.remainingTables[:cap(r.remainingTables)])
	r.levels, r.blocks = nil, nil
	directReaders.Put(r)
}

// saveOrigin returns a copy of the key at which a move starts. It is valid until the next call.
func (r *directReader) saveOrigin(key []byte) []byte {
	r.origin = append(r.origin[:0], key...)
	return r.origin
}

func (r *directReader) addCursor(levelIndex int) *levelCursor {
	if r.levelIndexes = append(r.levelIndexes, levelIndex); len(r.levelIndexes) > len(r.cursors) {
		r.cursors = append(r.cursors, new(levelCursor))
	}
	c := r.cursors[len(r.levelIndexes)-1]
	c.buffer.blocks, c.expectedRowCount = r.blocks, 0
	return c
}

// searchLevel is level.skipTo. A seek calls it for each level in order.
func (r *directReader) searchLevel(levelIndex int, key []byte) []table {
	r.remainingTables = append(r.remainingTables[:levelIndex], r.levels[levelIndex].skipTo(key))
	return r.remainingTables[levelIndex]
}

// seekKey moves to the first key in [key, upper).
func (r *directReader) seekKey(key, upper []byte) error {
	r.levelIndexes = r.levelIndexes[:0]
	for levelIndex := range r.levels {
		if tables := r.searchLevel(levelIndex, key); len(tables) > 0 && bytes.Compare(tables[0].start, upper) < 0 {
			r.addCursor(levelIndex).tables = tables
		}
	}
	cursors := r.cursors[:len(r.levelIndexes)]
	// A level without a cursor has no table in [key, upper). A sorted run has one cursor, and so saves a search of each level per entry.
	r.mayMeetDeletions = len(cursors) > 1
	if r.blocks != nil && len(key) > 0 && key[0] == engine.PrefixBase {
		for _, c := range cursors {
			c.expectedRowCount = r.blocks.ExpectedRowCount
		}
	}
	var blockedErr error
	for _, c := range cursors {
		// The other levels request their blocks too, so that all are loaded together.
		if err := c.seekEntry(c.tables, key, upper); errors.Is(err, blockio.ErrWouldBlock) {
			blockedErr = err
		} else if err != nil {
			return err
		}
	}
	if blockedErr != nil {
		return blockedErr
	}
	return r.findVisibleKey()
}

// seekPrefix is seekKey within key's prefix. It uses the filters of the oldest level only if expectsAbsence is true.
func (r *directReader) seekPrefix(key []byte, expectsAbsence bool) error {
	prefix := key[:engine.GetPrefixLength(key)]
	r.levelIndexes, r.prefixEnd = r.levelIndexes[:0], appendNextPrefix(r.prefixEnd[:0], prefix)
	r.mayMeetDeletions = engine.HasVersions(key[0]) // Other versions can be in other tables.
	for levelIndex := range r.levels {
		tables := r.searchLevel(levelIndex, key)
		if len(tables) == 0 || bytes.Compare(tables[0].start, r.prefixEnd) >= 0 {
			continue
		}
		file := tables[0].file
		index := file.getIndex(r.blocks.MayWait())
		if index == nil {
			return errNotDirect
		}
		r.mayMeetDeletions = r.mayMeetDeletions || len(index.deletions) > 0
		usesFilter := expectsAbsence || levelIndex < len(r.levels)-1
		if usesFilter && !r.blocks.MayWait() && file.needsFilterLoad(index) {
			return blockio.ErrWouldBlock
		}
		if usesFilter && !file.mayContain(index, prefix, r.blocks.MayWait()) {
			if !engine.HasVersions(key[0]) {
				continue
			}
			tables = tables[1:]
		}
		c := r.addCursor(levelIndex)
		if err := c.seekEntry(tables, key, r.prefixEnd); err != nil {
			return err
		}
		if c.key == nil {
			r.levelIndexes = r.levelIndexes[:len(r.levelIndexes)-1]
		} else if !engine.HasVersions(key[0]) {
			break // The entry hides those of the older levels, and the prefix has no other key.
		}
	}
	return r.findVisibleKey()
}

// moveToNextKey must follow a move that has found a key.
func (r *directReader) moveToNextKey() error {
	if err := r.skipEntries(); err != nil {
		return err
	}
	return r.findVisibleKey()
}

// skipEntries moves all cursors past key.
func (r *directReader) skipEntries() error {
	for _, c := range r.cursors[:len(r.levelIndexes)] {
		for bytes.Equal(c.key, r.key) {
			if err := c.moveToNextEntry(); err != nil {
				return err
			}
		}
	}
	return nil
}

// findVisibleKey moves to the lowest key of the cursors whose newest entry is not deleted.
func (r *directReader) findVisibleKey() error {
	for {
		var lowest *levelCursor
		newerLevelCount := 0
		for index, c := range r.cursors[:len(r.levelIndexes)] {
			if c.key != nil && (lowest == nil || bytes.Compare(c.key, lowest.key) < 0) {
				lowest, newerLevelCount = c, r.levelIndexes[index]
			}
		}
		if r.key = r.key[:0]; lowest == nil {
			return nil
		}
		if !r.mayMeetDeletions {
			newerLevelCount = 0
		}
		if r.key, r.value = append(r.key, lowest.key...), lowest.value; !lowest.isDeleted {
			if isDeleted, err := r.hasRangeDeletion(newerLevelCount); err != nil || !isDeleted {
				return err
			}
		}
		if err := r.skipEntries(); err != nil {
			return err
		}
	}
}

// hasRangeDeletion reports whether one of the first levelCount levels deletes key.
func (r *directReader) hasRangeDeletion(levelCount int) (bool, error) {
	for levelIndex, tables := range r.remainingTables[:levelCount] {
		if len(tables) > 0 && tables[0].endsBefore(r.key) {
			tables = r.levels[levelIndex].skipTo(r.key)
			r.remainingTables[levelIndex] = tables
		}
		if len(tables) > 0 && bytes.Compare(tables[0].start, r.key) <= 0 {
			index := tables[0].file.getIndex(r.blocks.MayWait())
			if index == nil {
				return false, errNotDirect
			}
			if index.findDeletion(r.key) != nil {
				return true, nil
			}
		}
	}
	return false, nil
}
