package blockfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/s2"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/keytree"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// FilterBitsPerKey makes false matches rare, because a lookup passes the filters of about 30 sorted runs.
	FilterBitsPerKey = 14
	// FilterPolicy is the format of Bloom filters.
	FilterPolicy = bloom.FilterPolicy(FilterBitsPerKey)

	// A stream is written in chunks of blocksPerChunk times Options.BlockBytes, within which a scan can read ahead.
	blocksPerChunk = 64
	// A value is large from blocksPerLargeValue times Options.BlockBytes. Reading it alone is then as fast as reading ahead.
	blocksPerLargeValue = 32
	// A separator can be as long as a key, so a block has at least minKeysPerBlock times that length.
	minKeysPerBlock = 8
	// A block is compressed if that saves a savedShareDivisor-th. Otherwise the next skippedBlockCount are not tried.
	savedShareDivisor, skippedBlockCount = 4, 63
)

// Options holds a Writer's settings.
type Options struct {
	// BlockBytes and FileBytes are the sizes from which a block and a file end. The engine may choose smaller files.
	BlockBytes int
	FileBytes  int64
	// HasFilters adds a Bloom filter to each file.
	HasFilters bool
}

// Writer adds files to an ingestion, which keeps its errors. It allocates nothing before its first version.
type Writer struct {
	ingestion engine.Ingestion
	options   Options
	files     []File

	// output is nil between files.
	output                    engine.FileWriter
	writtenBytes, targetBytes int64
	keys, overwritten         streamWriter
	// largeValues writes each block at once, and keeps no handle.
	largeValues streamWriter
	filter      sstable.FilterWriter
	// separators has one after the other, each up to an element of separatorEnds.
	separators    []byte
	separatorEnds []int

	// The last key has its flags at flagsOffset in keys.chunk, and its overwritten versions in series.
	lastKey     []byte
	flagsOffset int
	series      overwrittenSeries

	compressed []byte
}

// streamWriter collects the blocks of one stream.
type streamWriter struct {
	// chunk has the blocks that are not written yet. The last starts at blockStart, and is incomplete.
	chunk      []byte
	blockStart int
	// timestamp is that of the incomplete block's handle.
	timestamp hlc.Timestamp
	// The handles from the index writtenCount on have offsets in chunk.
	handles      handles
	writtenCount int
	// uncompressedCount is the number of further blocks that are not compressed.
	uncompressedCount int
}

func (s *streamWriter) getBlockBytes() int { return len(s.chunk) - s.blockStart }

// NewWriter returns a writer without files.
func NewWriter(ingestion engine.Ingestion, options Options) *Writer {
	return &Writer{ingestion: ingestion, options: options}
}

// AddKey adds a key above all earlier ones, with its newest version.
func (w *Writer) AddKey(key []byte, v *Version) {
	if w.output != nil {
		w.finishKey()
		if w.writtenBytes+int64(len(w.keys.chunk)+len(w.overwritten.chunk)) >= w.targetBytes {
			w.finishFile()
		} else if w.keys.getBlockBytes() >= max(w.options.BlockBytes, minKeysPerBlock*len(key)) {
			w.finishBlock(&w.keys)
			w.separators = appendSeparator(w.separators, w.lastKey, key)
			w.separatorEnds = append(w.separatorEnds, len(w.separators))
		}
	}
	if w.output == nil {
		w.startFile()
	}
	s := &w.keys
	if s.getBlockBytes() == 0 || v.Timestamp < s.timestamp {
		s.timestamp = v.Timestamp
	}
	s.chunk = append(binary.AppendUvarint(s.chunk, uint64(len(key))), key...)
	w.lastKey, w.flagsOffset = append(w.lastKey[:0], key...), len(s.chunk)
	if w.addVersion(s, v); w.filter != nil {
		w.filter.AddKey(key)
	}
}

// AddOverwritten adds a version of the last key that is older than all its earlier ones.
func (w *Writer) AddOverwritten(v *Version) {
	s := &w.overwritten
	if s.getBlockBytes() >= w.options.BlockBytes {
		w.finishBlock(s)
	}
	if s.getBlockBytes() == 0 {
		s.timestamp = v.Timestamp
	}
	if w.series.lastBlock = s.handles.getCount(); w.series.oldest == 0 {
		w.series.firstBlock, w.series.firstOffset = w.series.lastBlock, s.getBlockBytes()
	}
	w.series.oldest = v.Timestamp
	w.addVersion(s, v)
}

func (w *Writer) addVersion(s *streamWriter, v *Version) {
	if len(v.Value) < blocksPerLargeValue*w.options.BlockBytes {
		s.chunk = appendVersion(s.chunk, v)
		return
	}
	large, located, flagsOffset := &w.largeValues, *v, len(s.chunk)
	large.chunk, large.handles, large.writtenCount = append(large.chunk, v.Value...), large.handles[:0], 0
	if w.finishBlock(large); len(large.chunk) > 0 {
		w.writeChunk(large)
	}
	location := LargeValue{SizeBytes: len(v.Value)}
	location.block.Start, location.block.End = large.handles.getBounds(0)
	located.Value = location.appendTo(nil)
	s.chunk = appendVersion(s.chunk, &located)
	s.chunk[flagsOffset] |= flagLargeValue
}

// Finish returns all files, which are synced. No call may follow it.
func (w *Writer) Finish() []File {
	if w.output != nil {
		w.finishKey()
		w.finishFile()
	}
	return w.files
}

// appendSeparator appends a short key in [last, next).
func appendSeparator(buffer, last, next []byte) []byte {
	sharedLength := 0
	for sharedLength < len(last) && last[sharedLength] == next[sharedLength] {
		sharedLength++
	}
	if sharedLength+1 < min(len(last), len(next)) {
		return append(buffer, next[:sharedLength+1]...)
	}
	return append(buffer, last...)
}

func (w *Writer) startFile() {
	w.output, w.writtenBytes = w.ingestion.CreateFile(), 0
	if w.targetBytes = min(w.options.FileBytes, w.output.GetTargetBytes()); w.options.HasFilters {
		w.filter = FilterPolicy.NewWriter(sstable.TableFilter)
	}
}

func (w *Writer) finishKey() {
	if s := &w.keys; w.series.oldest != 0 {
		s.chunk[w.flagsOffset] |= flagOverwrites
		s.chunk, s.timestamp = w.series.appendTo(s.chunk), min(s.timestamp, w.series.oldest)
		w.series = overwrittenSeries{}
	}
}

// finishBlock leaves the checksum to writeChunk, which knows the offset.
func (w *Writer) finishBlock(s *streamWriter) {
	compression := w.compressBlock(s)
	s.chunk = binary.LittleEndian.AppendUint32(append(s.chunk, compression), 0)
	if s.getBlockBytes() >= 1<<lengthBitCount {
		panic(fmt.Sprintf("blockfile: a block has %d bytes, expected fewer than %d", s.getBlockBytes(), 1<<lengthBitCount))
	}
	s.handles = binary.LittleEndian.AppendUint64(s.handles, uint64(s.blockStart)<<lengthBitCount|uint64(s.getBlockBytes()))
	s.handles = binary.LittleEndian.AppendUint64(s.handles, uint64(s.timestamp))
	if s.blockStart = len(s.chunk); len(s.chunk) >= blocksPerChunk*w.options.BlockBytes {
		w.writeChunk(s)
	}
}

func (w *Writer) compressBlock(s *streamWriter) (compression byte) {
	if s.uncompressedCount > 0 {
		s.uncompressedCount--
		return compressionNone
	}
	content := s.chunk[s.blockStart:]
	if w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], content); len(w.compressed) > len(content)-len(content)/savedShareDivisor {
		s.uncompressedCount = skippedBlockCount
		return compressionNone
	}
	s.chunk = append(s.chunk[:s.blockStart], w.compressed...)
	return compressionS2
}

// writeChunk follows finishBlock.
func (w *Writer) writeChunk(s *streamWriter) {
	chunkOffset := uint64(w.writtenBytes)
	for ; s.writtenCount < s.handles.getCount(); s.writtenCount++ {
		start, end := s.handles.getBounds(s.writtenCount)
		checksum := computeChecksum(w.output.GetID(), chunkOffset+start, s.chunk[start:end-checksumBytes])
		binary.LittleEndian.PutUint32(s.chunk[end-checksumBytes:], checksum)
		binary.LittleEndian.PutUint64(s.handles[s.writtenCount*handleBytes:], (chunkOffset+start)<<lengthBitCount|(end-start))
	}
	w.output.Append(s.chunk)
	w.writtenBytes, s.chunk, s.blockStart = w.writtenBytes+int64(len(s.chunk)), s.chunk[:0], 0
}

func (w *Writer) finishFile() {
	streams := [...]*streamWriter{&w.keys, &w.overwritten}
	for _, s := range streams {
		if s.getBlockBytes() > 0 {
			w.finishBlock(s)
		}
		if len(s.chunk) > 0 {
			w.writeChunk(s)
		}
	}
	x := index{keyBlocks: w.keys.handles, overwrittenBlocks: w.overwritten.handles}
	if w.filter != nil {
		x.filter = w.filter.Finish(nil)
	}
	bounds := slices.Insert(w.separatorEnds, 0, 0)
	x.separators = keytree.Build(len(bounds)-1, func(index int) []byte { return w.separators[bounds[index]:bounds[index+1]] })
	extent, stored := engine.Extent{File: w.output.GetID(), Start: uint64(w.writtenBytes)}, x.appendTo(w.keys.chunk)
	stored = binary.LittleEndian.AppendUint32(stored, computeChecksum(extent.File, extent.Start, stored))
	extent.End = extent.Start + uint64(len(stored))
	w.output.Append(stored)
	w.output.Close()
	w.files, w.output = append(w.files, File{Index: extent, LastKey: bytes.Clone(w.lastKey)}), nil
	w.separators, w.separatorEnds = w.separators[:0], bounds[:0]
	for _, s := range streams {
		s.handles, s.writtenCount = s.handles[:0], 0
	}
}
