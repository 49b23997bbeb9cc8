package blockfile

import (
	"bytes"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

// maxStepCount is the number of keys that SkipTo passes before it seeks.
const maxStepCount = 4

var cursorPool = sync.Pool{New: func() any { return new(Cursor) }}

// Cursor reads the versions of a sorted run: keys ascending, each key's newest version first.
// Its moves return false at the end, and after an error. Only a seek may follow that.
type Cursor struct {
	// Key and Version are valid until the next move.
	Key []byte
	Version
	// LargeValue is nil, or else replaces Value.
	LargeValue *LargeValue
	// Span bounds the keys. It is set before the first move, and never for FindVersion.
	Span meta.Span
	// MaxTimestamp, unless it is zero, lets the moves omit the blocks whose versions are all above it.
	// HasOmittedVersions is true once they have.
	MaxTimestamp       hlc.Timestamp
	HasOmittedVersions bool
	// Err is the first error.
	Err error

	view  engine.Iterator
	files []File
	// index is that of the file at fileIndex, unless that is negative. Its blocks of keys after lastBlockIndex are beyond Span.
	fileIndex, lastBlockIndex      int
	index                          index
	keys, overwritten, largeValues streamReader
	// entryOffset is where Key starts in its block. series has its overwritten versions, and isOverwritten is true at one of them.
	entryOffset   int
	series        overwrittenSeries
	isOverwritten bool
}

// OpenCursor returns a cursor over files, which view sees. It reads nothing yet, and must be closed before view.
func OpenCursor(view engine.Iterator, files []File) *Cursor {
	c := cursorPool.Get().(*Cursor)
	c.view, c.keys.reader = view, view.NewFileReader()
	c.SetFiles(files)
	return c
}

// ExpectRows precedes the first move of a scan that is repeated after each read from the disk. Its reads then
// continue for a guess of what this sorted run has of rowCount rows, but not beyond Span.
func (c *Cursor) ExpectRows(rowCount int) {
	const bytesPerRow, maxBytes = 768, 32 << 10
	c.keys.minReadBytes = uint64(min(rowCount*bytesPerRow, maxBytes))
}

// SetFiles directs the next seek to other files of the same view.
func (c *Cursor) SetFiles(files []File) { c.files, c.fileIndex = files, -1 }

// Close ends all use of the cursor, and of its Key and Version.
func (c *Cursor) Close() {
	c.keys.closeStream()
	c.overwritten.closeStream()
	c.largeValues.closeStream()
	*c = Cursor{keys: c.keys, overwritten: c.overwritten}
	cursorPool.Put(c)
}

// FindVersion moves to key's newest version at or below at, if there is one. It reads at most one block of each stream,
// unless that version starts a block. Only a seek may follow it.
func (c *Cursor) FindVersion(key []byte, at hlc.Timestamp, usesFilter bool) bool {
	if !c.enterFile(c.findFile(key)) {
		return false
	}
	if usesFilter && len(c.index.filter) > 0 && !FilterPolicy.MayContain(sstable.TableFilter, c.index.filter, key) {
		return false
	}
	blockIndex := c.index.separators.FindKey(key, nil)
	if c.index.keyBlocks.getTimestamp(blockIndex) > at || !c.checkError(c.keys.loadBlock(blockIndex)) {
		return false
	}
	return c.findInBlock(key) && bytes.Equal(c.Key, key) && c.seekTimestamp(at)
}

// Seek moves to key's newest version at or below at, or else to the next key. key must not alias Key.
func (c *Cursor) Seek(key []byte, at hlc.Timestamp) bool {
	if bytes.Compare(key, c.Span.Start) < 0 {
		key, at = c.Span.Start, hlc.MaxTimestamp
	}
	if !c.Span.EndsAfter(key) || !c.enterFile(c.findFile(key)) {
		return false
	}
	for blockIndex := c.index.separators.FindKey(key, nil); c.enterBlock(blockIndex); blockIndex = c.keys.blockIndex + 1 {
		if c.findInBlock(key) {
			return c.Span.EndsAfter(c.Key) && (!bytes.Equal(c.Key, key) || c.seekTimestamp(at) || c.moveToNextKey())
		}
	}
	return false
}

// SkipTo is Seek for a target beyond the current version.
func (c *Cursor) SkipTo(key []byte, at hlc.Timestamp) bool {
	for range maxStepCount {
		order := bytes.Compare(c.Key, key)
		if order > 0 {
			return true
		}
		if order == 0 {
			return c.seekTimestamp(at) || c.moveToNextKey()
		}
		if !c.moveToNextKey() {
			return false
		}
	}
	return c.Seek(key, at)
}

// MoveToNext moves to the next older version, or else to the next key.
func (c *Cursor) MoveToNext() bool {
	switch {
	case c.series.oldest == 0 || c.Timestamp == c.series.oldest:
		return c.moveToNextKey()
	case c.isOverwritten:
		return c.readOverwritten()
	}
	return c.enterOverwritten(c.series.firstBlock) && c.readOverwritten()
}

// SeekBefore moves to the newest version of the last key below end. An empty end is the end of the key space.
func (c *Cursor) SeekBefore(end []byte) bool {
	if len(end) == 0 || !c.Span.EndsAfter(end) {
		end = c.Span.End
	}
	fileIndex := len(c.files)
	if len(end) > 0 {
		fileIndex = c.findFile(end)
	}
	if fileIndex == len(c.files) {
		return c.enterFile(fileIndex-1) && c.moveToLastKey(c.index.keyBlocks.getCount()-1)
	}
	if !c.enterFile(fileIndex) || !c.checkError(c.keys.loadBlock(c.index.separators.FindKey(end, nil))) {
		return false
	}
	if c.findInBlock(end) {
		return c.MoveToPreviousKey()
	}
	return c.findEntryBefore(len(c.keys.block))
}

// MoveToPreviousKey moves to the newest version of the previous key.
func (c *Cursor) MoveToPreviousKey() bool {
	if c.entryOffset == 0 {
		return c.moveToLastKey(c.keys.blockIndex - 1)
	}
	return c.findEntryBefore(c.entryOffset)
}

// GetOldestTimestamp returns that of the oldest version of Key.
func (c *Cursor) GetOldestTimestamp() hlc.Timestamp {
	if c.series.oldest != 0 {
		return c.series.oldest
	}
	return c.Timestamp
}

// ReadLargeValue takes that of any cursor of the same view. The result is valid until the next call, and nil after an error.
func (c *Cursor) ReadLargeValue(v *LargeValue) []byte {
	s := &c.largeValues
	if s.reader == nil {
		s.reader = c.view.NewFileReader()
	}
	if !c.checkError(s.readBlock(v.block)) {
		return nil
	}
	return s.block
}

// finishEntry follows the decoding of a version from s.
func (c *Cursor) finishEntry(s *streamReader, flags byte) bool {
	var err error
	if c.LargeValue = nil; flags&flagLargeValue != 0 {
		c.LargeValue, err = decodeLargeValue(s.file, c.Value)
		c.Value = nil
	}
	if err != nil || s.nextOffset > len(s.block) {
		return c.checkError(s.reportInvalidBlock())
	}
	return true
}

func (c *Cursor) checkError(err error) (isValid bool) {
	if c.Err == nil {
		c.Err = err
	}
	return c.Err == nil
}

// findFile returns the index of the first file that does not end before key, or their number.
func (c *Cursor) findFile(key []byte) int {
	return sort.Search(len(c.files), func(index int) bool { return bytes.Compare(c.files[index].LastKey, key) >= 0 })
}

// enterFile returns false if there is no file at fileIndex.
func (c *Cursor) enterFile(fileIndex int) bool {
	if fileIndex < 0 || fileIndex >= len(c.files) || c.Err != nil {
		return false
	}
	if fileIndex == c.fileIndex {
		return true
	}
	if fileIndex != c.fileIndex+1 || fileIndex == 0 {
		c.keys.seriesBytes, c.overwritten.seriesBytes = 0, 0
	}
	extent := c.files[fileIndex].Index
	stored, err := c.keys.reader.ReadIndex(extent, verifyIndex)
	if !c.checkError(err) || !c.checkError(c.index.decodeIndex(stored)) {
		return false
	}
	if c.fileIndex, c.lastBlockIndex = fileIndex, c.index.keyBlocks.getCount()-1; len(c.Span.End) > 0 {
		c.lastBlockIndex = c.index.separators.FindKey(c.Span.End, nil)
	}
	c.keys.enterFile(extent.File, c.index.keyBlocks[:(c.lastBlockIndex+1)*handleBytes])
	c.overwritten.enterFile(extent.File, c.index.overwrittenBlocks)
	return true
}

// omitsBlock reports whether MaxTimestamp lets the cursor pass a block of keys.
func (c *Cursor) omitsBlock(blockIndex int) bool {
	isNewer := c.MaxTimestamp != 0 && c.index.keyBlocks.getTimestamp(blockIndex) > c.MaxTimestamp
	c.HasOmittedVersions = c.HasOmittedVersions || isNewer
	return isNewer
}

// enterBlock loads the first block of keys from blockIndex on that is not omitted, which may be in a later file.
func (c *Cursor) enterBlock(blockIndex int) bool {
	for ; c.Err == nil; blockIndex++ {
		if blockIndex == c.index.keyBlocks.getCount() {
			if blockIndex = 0; !c.Span.EndsAfter(c.files[c.fileIndex].LastKey) || !c.enterFile(c.fileIndex+1) {
				return false
			}
		}
		if blockIndex > c.lastBlockIndex {
			return false
		}
		if !c.omitsBlock(blockIndex) {
			return c.checkError(c.keys.loadBlock(blockIndex))
		}
	}
	return false
}

// moveToLastKey moves to the end of the last block up to blockIndex that is not omitted, which may be in an earlier file.
func (c *Cursor) moveToLastKey(blockIndex int) bool {
	for ; c.Err == nil; blockIndex-- {
		if blockIndex < 0 {
			if !c.enterFile(c.fileIndex-1) || bytes.Compare(c.files[c.fileIndex].LastKey, c.Span.Start) < 0 {
				return false
			}
			blockIndex = c.index.keyBlocks.getCount() - 1
		}
		if blockIndex < c.index.separators.FindKey(c.Span.Start, nil) {
			return false
		}
		if !c.omitsBlock(blockIndex) {
			return c.checkError(c.keys.loadBlock(blockIndex)) && c.findEntryBefore(len(c.keys.block))
		}
	}
	return false
}

// findEntryBefore moves to the key that ends at endOffset in the current block.
func (c *Cursor) findEntryBefore(endOffset int) bool {
	for c.keys.nextOffset = 0; c.keys.nextOffset < endOffset && c.Err == nil; {
		c.readKey()
	}
	return c.Err == nil && bytes.Compare(c.Key, c.Span.Start) >= 0
}

// findInBlock moves to the next key of the current block that is not below key. Without one, it ends at the last.
func (c *Cursor) findInBlock(key []byte) bool {
	for c.keys.nextOffset < len(c.keys.block) && c.readKey() {
		if bytes.Compare(c.Key, key) >= 0 {
			return true
		}
	}
	return false
}

func (c *Cursor) moveToNextKey() bool {
	hasKey := c.Err == nil && (c.keys.nextOffset < len(c.keys.block) || c.enterBlock(c.keys.blockIndex+1))
	return hasKey && c.readKey() && c.Span.EndsAfter(c.Key)
}

func (c *Cursor) readKey() bool {
	s := &c.keys
	c.entryOffset, c.series.oldest, c.isOverwritten = s.nextOffset, 0, false
	key, offset := decodeBytes(s.block, s.nextOffset)
	flags, offset := c.decodeVersion(s.block, offset)
	if flags&flagOverwrites != 0 {
		offset = c.series.decodeSeries(s.block, offset)
	}
	c.Key, s.nextOffset = key, offset
	return c.finishEntry(s, flags)
}

// seekTimestamp moves on to the newest version of Key at or below at, if there is one.
func (c *Cursor) seekTimestamp(at hlc.Timestamp) bool {
	if c.Timestamp <= at {
		return true
	}
	if c.series.oldest == 0 || c.series.oldest > at {
		return false
	}
	// Each block of the series after its first starts with a version of this key.
	first, blocks := c.series.firstBlock, c.index.overwrittenBlocks
	laterCount := min(c.series.lastBlock, blocks.getCount()-1) - first
	blockIndex := first + sort.Search(laterCount, func(index int) bool { return blocks.getTimestamp(first+index+1) < at })
	if (!c.isOverwritten || blockIndex != c.overwritten.blockIndex) && !c.enterOverwritten(blockIndex) {
		return false
	}
	for c.readOverwritten() {
		if c.Timestamp <= at {
			return true
		}
	}
	return false
}

// enterOverwritten moves before the first version of Key in a block of its series.
func (c *Cursor) enterOverwritten(blockIndex int) bool {
	s := &c.overwritten
	if s.reader == nil {
		s.reader = c.view.NewFileReader()
	}
	if c.isOverwritten = c.checkError(s.loadBlock(blockIndex)); blockIndex == c.series.firstBlock {
		s.nextOffset = c.series.firstOffset
	}
	return c.isOverwritten
}

func (c *Cursor) readOverwritten() bool {
	s := &c.overwritten
	if s.nextOffset == len(s.block) && !c.checkError(s.loadBlock(s.blockIndex+1)) {
		return false
	}
	var flags byte
	flags, s.nextOffset = c.decodeVersion(s.block, s.nextOffset)
	return c.finishEntry(s, flags)
}
