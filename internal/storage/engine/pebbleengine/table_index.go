package pebbleengine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidemark-db/tidemark/internal/base/keytree"
)

// indexShareDivisor is the size of a table over that of its end, which holds the index unless the keys are long.
const indexShareDivisor = 64

var errUnsupportedTable = errors.New("the table has a layout that the engine no longer writes")

// tableIndex locates the data blocks of one file, in about 9 bytes each. It is immutable.
type tableIndex struct {
	checksumType block.ChecksumType
	// offsets has the start of each block, and the end of the last.
	offsets []uint32
	// Each block but the last has a separator, which is at or above its keys and below those of the next block.
	separators keytree.Tree
	// deletions is ordered, and its ranges are disjoint.
	deletions    []rangeDeletion
	filterHandle block.Handle
	// These are means. compressionRatio is the size of the keys and values over that of their blocks, and at least 1.
	entriesPerBlock, compressionRatio float32
}

// rangeDeletion hides the entries of older tables, and those of its own table that have a lower sequence number.
type rangeDeletion struct {
	pebble.KeyRange
	sequence pebble.SeqNum
}

// borrowedFile outlives the reader that uses it.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func openTableReader(file vfs.File, options sstable.ReaderOptions) (_ *sstable.Reader, fileBytes int64, err error) {
	if err := checkTableFormat(file); err != nil {
		return nil, 0, err
	}
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return nil, 0, err
	}
	reader, err := sstable.NewReader(context.Background(), readable, options)
	return reader, readable.Size(), err
}

func loadTableIndex(file vfs.File, options sstable.ReaderOptions) (_ *tableIndex, err error) {
	reader, fileBytes, err := openTableReader(file, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, reader.Close()) }()
	// Otherwise each index block would be a disk read of its own.
	_ = file.Prefetch(fileBytes-fileBytes/indexShareDivisor, fileBytes/indexShareDivisor)
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	if layout.Format != sstable.TableFormatPebblev4 || len(layout.ValueBlock) > 0 || fileBytes > math.MaxUint32 {
		return nil, errUnsupportedTable
	}
	x := &tableIndex{checksumType: reader.BlockReader().ChecksumType(), offsets: make([]uint32, len(layout.Data)+1)}
	for index, handle := range layout.Data {
		if handle.Offset != uint64(x.offsets[index]) {
			return nil, errUnsupportedTable
		}
		x.offsets[index+1] = uint32(handle.Offset + handle.Length + block.TrailerLen)
	}
	properties, err := reader.ReadPropertiesBlock(context.Background(), nil)
	if err != nil {
		return nil, err
	}
	x.entriesPerBlock = float32(max(properties.NumEntries, 1)) / float32(max(len(layout.Data), 1))
	x.compressionRatio = max(float32(properties.RawKeySize+properties.RawValueSize)/float32(max(x.offsets[len(layout.Data)], 1)), 1)
	if len(layout.Filter) > 0 {
		x.filterHandle = layout.Filter[0].Handle
	}
	return x, cmp.Or(x.loadSeparators(file, layout.Index), x.loadDeletions(reader))
}

func (x *tableIndex) loadSeparators(file vfs.File, indexBlocks []block.Handle) error {
	var buffer blockBuffer
	var entries rowblk.IndexIter
	var separators []byte
	offsets := make([]uint32, 1, len(x.offsets))
	for _, handle := range indexBlocks {
		content, err := buffer.readBlock(descriptor{file: file}, handle, x.checksumType)
		if err == nil {
			err = entries.Init(comparer, content, block.NoTransforms)
		}
		if err != nil {
			return err
		}
		for isValid := entries.First(); isValid; isValid = entries.Next() {
			separators = append(separators, entries.Separator()...)
			offsets = append(offsets, uint32(len(separators)))
		}
	}
	x.separators = keytree.Build(max(len(offsets)-2, 0), func(index int) []byte { return separators[offsets[index]:offsets[index+1]] })
	return nil
}

func (x *tableIndex) loadDeletions(reader *sstable.Reader) error {
	spans, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil || err != nil {
		return err
	}
	defer spans.Close()
	span, err := spans.First()
	for ; span != nil; span, err = spans.Next() {
		x.deletions = append(x.deletions, rangeDeletion{pebble.KeyRange{Start: slices.Clone(span.Start), End: slices.Clone(span.End)}, span.LargestSeqNum()})
	}
	return err
}

func (x *tableIndex) getSizeBytes() int64 {
	const fixedBytes, deletionBytes, offsetBytes = 512, 64, 4
	sizeBytes := fixedBytes + x.separators.GetSizeBytes() + offsetBytes*len(x.offsets)
	for _, deletion := range x.deletions {
		sizeBytes += deletionBytes + len(deletion.Start) + len(deletion.End)
	}
	return int64(sizeBytes)
}

func (x *tableIndex) getBlockCount() int { return len(x.offsets) - 1 }

func (x *tableIndex) getBlockHandle(index int) block.Handle {
	return block.Handle{Offset: uint64(x.offsets[index]), Length: uint64(x.offsets[index+1] - x.offsets[index] - block.TrailerLen)}
}

// findBlock returns the index of the first block that may have an entry at or after key.
func (x *tableIndex) findBlock(key []byte) int { return x.separators.FindKey(key, x.offsets) }

// findDeletion returns the deletion that contains key, or nil.
func (x *tableIndex) findDeletion(key []byte) *rangeDeletion {
	index := sort.Search(len(x.deletions), func(index int) bool { return bytes.Compare(x.deletions[index].End, key) > 0 })
	if index == len(x.deletions) || bytes.Compare(x.deletions[index].Start, key) > 0 {
		return nil
	}
	return &x.deletions[index]
}
