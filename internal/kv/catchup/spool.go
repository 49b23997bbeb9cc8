package catchup

import (
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidemark-db/tidemark/internal/base/fifo"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/raftutil"
	"github.com/tidemark-db/tidemark/internal/storage/engine"
)

const (
	// blockBytes is the size of one write or read.
	blockBytes = 1 << 20
	// A file is removed once it is read. It takes minFileBytes, or 1/fileShareDivisor of a larger spool, so few are open.
	minFileBytes     = 64 << 20
	fileShareDivisor = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Disk is the part of engine.Engine that holds the queues. It is safe for concurrent use.
type Disk interface {
	CreateScratchFile() (engine.ScratchFile, error)
	GetFreeBytes() int64
}

// plainBatch is a batch that has not been encoded.
type plainBatch struct {
	Batch
	entries []raftpb.Entry
}

// spool is a first-in, first-out queue of batches on disk. Its methods block, and one goroutine at a time may call them.
// It does not survive the process: the entries are committed, and a snapshot can replace them.
type spool struct {
	disk   Disk
	blocks fifo.Queue[block]
	// sizeBytes is the sum over blocks.
	sizeBytes int64
	// file takes the next block at fileBytes, unless it is nil.
	file      engine.ScratchFile
	fileBytes int64
}

// block locates a sequence of encoded batches.
type block struct {
	file      engine.ScratchFile
	offset    int64
	sizeBytes int
	checksum  uint32
}

// appendBatches leaves the spool unusable after an error, except for removeFiles.
func (s *spool) appendBatches(batches []plainBatch) error {
	var data []byte
	var encoded encodedBatch
	for index, batch := range batches {
		encoded = encodedBatch{Batch: batch.Batch, entries: raftutil.AppendEntries(encoded.entries[:0], batch.entries)}
		if data = encoded.appendTo(data); len(data) >= blockBytes || index == len(batches)-1 {
			if err := s.appendBlock(data); err != nil {
				return err
			}
			data = data[:0]
		}
	}
	return nil
}

func (s *spool) appendBlock(data []byte) error {
	if s.file == nil || s.fileBytes >= max(minFileBytes, s.sizeBytes/fileShareDivisor) {
		file, err := s.disk.CreateScratchFile()
		if err != nil {
			return err
		}
		s.file, s.fileBytes = file, 0
	}
	s.blocks.Append(block{file: s.file, offset: s.fileBytes, sizeBytes: len(data), checksum: crc32.Checksum(data, checksumTable)})
	s.fileBytes += int64(len(data))
	s.sizeBytes += int64(len(data))
	return s.file.Append(data)
}

// takeBatches removes the first blocks, until they have minBytes or none is left.
func (s *spool) takeBatches(minBytes int) (batches []encodedBatch, _ error) {
	for minBytes > 0 && s.blocks.GetLength() > 0 {
		first := s.blocks.GetAll()[0]
		data := make([]byte, first.sizeBytes)
		if _, err := first.file.ReadAt(data, first.offset); err != nil {
			return nil, err
		}
		if crc32.Checksum(data, checksumTable) != first.checksum {
			return nil, fmt.Errorf("the block of %d bytes at offset %d has a wrong checksum", first.sizeBytes, first.offset)
		}
		for decoder := wire.NewDecoder(data); decoder.HasMore(); {
			batches = append(batches, decodeBatch(decoder))
		}
		if err := s.removeFirstBlock(); err != nil {
			return nil, err
		}
		minBytes -= first.sizeBytes
	}
	return batches, nil
}

// removeFirstBlock removes the file with its last block.
func (s *spool) removeFirstBlock() error {
	first := s.blocks.GetAll()[0]
	s.blocks.RemoveFirst(1)
	if s.sizeBytes -= int64(first.sizeBytes); s.blocks.GetLength() == 0 {
		s.file = nil
	} else if s.blocks.GetAll()[0].file == first.file {
		return nil
	}
	return first.file.Remove()
}

func (s *spool) removeFiles() (err error) {
	for s.blocks.GetLength() > 0 {
		err = errors.Join(err, s.removeFirstBlock())
	}
	return err
}
