package blockfile

import (
	"github.com/klauspost/compress/s2"

	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// A read of the block that follows the last one continues for readAheadFactor times the bytes of the series so far,
	// up to maxReadAheadBytes.
	readAheadFactor, maxReadAheadBytes = 3, 128 << 10
	// maxPooledBytes keeps the blocks of large values out of the pool.
	maxPooledBytes = 64 << 10
)

// streamReader holds one block of a stream.
type streamReader struct {
	// reader is nil until it is needed.
	reader  engine.FileReader
	file    engine.FileID
	handles handles
	// block is the content of the block at blockIndex, or nil. nextOffset is where its next entry starts.
	block                  []byte
	blockIndex, nextOffset int
	// seriesBytes is the size of the consecutive blocks that were read last. The last read has ended at readEnd.
	seriesBytes, readEnd uint64
	// minReadBytes is how far even the first read continues.
	minReadBytes uint64
	decompressed []byte
}

// enterFile keeps seriesBytes, so that a long scan continues with large reads.
func (s *streamReader) enterFile(file engine.FileID, blocks handles) {
	s.file, s.handles, s.block, s.blockIndex, s.readEnd = file, blocks, nil, -1, 0
}

func (s *streamReader) closeStream() {
	if s.reader != nil {
		s.reader.Close()
	}
	if *s = (streamReader{decompressed: s.decompressed}); cap(s.decompressed) > maxPooledBytes {
		s.decompressed = nil
	}
}

// loadBlock moves to the start of a block.
func (s *streamReader) loadBlock(index int) error {
	if s.nextOffset = 0; s.block != nil && index == s.blockIndex {
		return nil
	}
	if s.block = nil; index >= s.handles.getCount() {
		return s.reportInvalidBlock()
	}
	extent := engine.Extent{File: s.file}
	if extent.Start, extent.End = s.handles.getBounds(index); index != s.blockIndex+1 {
		s.seriesBytes, s.readEnd = 0, 0
	}
	if extent.End > s.readEnd {
		s.readEnd = s.findReadAheadEnd(index, extent.Start+min(max(readAheadFactor*s.seriesBytes, s.minReadBytes), maxReadAheadBytes))
	}
	s.blockIndex, s.seriesBytes = index, s.seriesBytes+extent.End-extent.Start
	return s.readBlock(extent)
}

// readBlock sets block to the verified content of extent.
func (s *streamReader) readBlock(extent engine.Extent) error {
	stored, err := s.reader.ReadBytes(extent, s.readEnd)
	if err != nil {
		return err
	}
	if err = verifyChecksum(extent, stored); err == nil {
		s.block, err = s.decompressBlock(stored)
	}
	if err != nil {
		return s.reader.ReportCorruption(extent.File, err)
	}
	return nil
}

// findReadAheadEnd returns the end of the block at index, or of the last adjacent one that does not exceed limit.
func (s *streamReader) findReadAheadEnd(index int, limit uint64) uint64 {
	_, end := s.handles.getBounds(index)
	for index++; index < s.handles.getCount(); index++ {
		nextStart, nextEnd := s.handles.getBounds(index)
		if nextStart != end || nextEnd > limit {
			break
		}
		end = nextEnd
	}
	return end
}

func (s *streamReader) decompressBlock(stored []byte) (content []byte, err error) {
	switch end := len(stored) - blockTrailerBytes; {
	case end > 0 && stored[end] == compressionNone:
		return stored[:end], nil
	case end > 0 && stored[end] == compressionS2:
		s.decompressed, err = s2.Decode(s.decompressed[:cap(s.decompressed)], stored[:end])
		return s.decompressed, err
	}
	return nil, errInvalidBlock
}

func (s *streamReader) reportInvalidBlock() error {
	return s.reader.ReportCorruption(s.file, errInvalidBlock)
}
