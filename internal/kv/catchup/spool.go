package catchup

import (
	"encoding/binary"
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
	// blockBytes is the size of one write or read. A block ends with the batch that reaches it, and so stays far below maxBlockBytes.
	blockBytes, maxBlockBytes = 1 << 20, 64 << 20
	blockHeaderBytes          = 8
	// A file is removed once it is read. It takes minFileBytes, or 1/fileShareDivisor of a larger spool, so few are open.
	minFileBytes     = 64 << 20
	fileShareDivisor = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Disk is the part of engine.Engine that holds the queues. It is safe for concurrent use.
type Disk interface {
	engine.ScratchSpace
	GetFreeBytes() int64
}

// plainBatch is a batch that has not been encoded.
type plainBatch struct {
	Batch
	entries []raftpb.Entry
}

// spool is a first-in, first-out queue of batches on disk. Its methods block, and one goroutine at a time may call them.
// Nothing syncs it: the entries are committed, and a snapshot can replace them.
//
// A file is a sequence of blocks. A block is the length and the checksum of its encoded batches, and then those.
type spool struct {
	createFile func() (engine.ScratchFile, error)
	files      fifo.Queue[engine.ScratchFile]
	// checksumSeed is the initial value of each checksum.
	checksumSeed uint32
	// The first recoveredCount files are those of earlier processes.
	recoveredCount int
	// readOffset is that of the next block in the first file, and sizeBytes covers all that follows it.
	readOffset, sizeBytes int64
}

// errDamagedBlock is expected at the end of a file after a crash.
var errDamagedBlock = errors.New("the block is truncated, or has a wrong checksum")

func (s *spool) addRecoveredFile(file engine.ScratchFile) {
	s.files.Append(file)
	s.recoveredCount, s.sizeBytes = s.recoveredCount+1, s.sizeBytes+file.GetSizeBytes()
}

// appendBatches leaves the spool unusable after an error, except for removeFiles and closeFiles.
func (s *spool) appendBatches(batches []plainBatch) error {
	block := make([]byte, blockHeaderBytes)
	var encoded encodedBatch
	for index, batch := range batches {
		encoded = encodedBatch{Batch: batch.Batch, entries: raftutil.AppendEntries(encoded.entries[:0], batch.entries)}
		if block = encoded.appendTo(block); len(block) >= blockBytes || index == len(batches)-1 {
			if err := s.appendBlock(block); err != nil {
				return err
			}
			block = block[:blockHeaderBytes]
		}
	}
	return nil
}

// appendBlock fills in the header.
func (s *spool) appendBlock(block []byte) error {
	files := s.files.GetAll()
	if len(files) == s.recoveredCount || files[len(files)-1].GetSizeBytes() >= max(minFileBytes, s.sizeBytes/fileShareDivisor) {
		file, err := s.createFile()
		if err != nil {
			return err
		}
		s.files.Append(file)
		files = s.files.GetAll()
	}
	data := block[blockHeaderBytes:]
	binary.LittleEndian.PutUint32(block, uint32(len(data)))
	binary.LittleEndian.PutUint32(block[4:], crc32.Update(s.checksumSeed, checksumTable, data))
	s.sizeBytes += int64(len(block))
	return files[len(files)-1].Append(block)
}

// takeBatches removes the first blocks, until they have minBytes or none is left. It skips the rest of a recovered file after a damaged block.
func (s *spool) takeBatches(minBytes int) (batches []encodedBatch, _ error) {
	for minBytes > 0 && s.files.GetLength() > 0 {
		file := s.files.GetAll()[0]
		data, err := readBlock(file, s.readOffset, s.checksumSeed)
		takenBytes := int64(blockHeaderBytes + len(data))
		if errors.Is(err, errDamagedBlock) && s.recoveredCount > 0 {
			takenBytes = file.GetSizeBytes() - s.readOffset
		} else if err != nil {
			return nil, fmt.Errorf("reading the block at offset %d: %w", s.readOffset, err)
		}
		for decoder := wire.NewDecoder(data); decoder.HasMore(); {
			batches = append(batches, decodeBatch(decoder))
		}
		s.readOffset, s.sizeBytes, minBytes = s.readOffset+takenBytes, s.sizeBytes-takenBytes, minBytes-len(data)
		if s.readOffset == file.GetSizeBytes() {
			if err := s.removeFirstFile(); err != nil {
				return nil, err
			}
		}
	}
	return batches, nil
}

// readBlock returns the encoded batches of the block at offset.
func readBlock(file engine.ScratchFile, offset int64, checksumSeed uint32) ([]byte, error) {
	var header [blockHeaderBytes]byte
	maxBytes := min(file.GetSizeBytes()-offset-blockHeaderBytes, maxBlockBytes)
	if maxBytes <= 0 {
		return nil, errDamagedBlock
	}
	if _, err := file.ReadAt(header[:], offset); err != nil {
		return nil, err
	}
	sizeBytes := int64(binary.LittleEndian.Uint32(header[:]))
	if sizeBytes == 0 || sizeBytes > maxBytes {
		return nil, errDamagedBlock
	}
	data := make([]byte, sizeBytes)
	if _, err := file.ReadAt(data, offset+blockHeaderBytes); err != nil {
		return nil, err
	}
	if crc32.Update(checksumSeed, checksumTable, data) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, errDamagedBlock
	}
	return data, nil
}

func (s *spool) removeFirstFile() error {
	file := s.files.GetAll()[0]
	s.files.RemoveFirst(1)
	s.readOffset, s.recoveredCount = 0, max(s.recoveredCount-1, 0)
	return file.Remove()
}

func (s *spool) removeFiles() (err error) {
	for s.sizeBytes = 0; s.files.GetLength() > 0; {
		err = errors.Join(err, s.removeFirstFile())
	}
	return err
}

func (s *spool) closeFiles() (err error) {
	for _, file := range s.files.GetAll() {
		err = errors.Join(err, file.Close())
	}
	return err
}
