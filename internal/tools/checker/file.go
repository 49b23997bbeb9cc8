package checker

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
)

// A history file is fileMagic and a sequence of blocks: partition (1 byte), payload length (4),
// payload checksum (4), payload. The last block is the trailer, in JSON.
const (
	fileMagic                    = "tidemark history 1\n"
	blockHeaderBytes             = 9
	trailerPartition partitionID = partitionCount
	// A block is written once it reaches targetBlockBytes. At most maxQueuedBlocks wait for the disk.
	targetBlockBytes = 8 << 10
	maxQueuedBlocks  = 16 << 10
)

// Assumptions is what a history's check may assume about the cluster.
type Assumptions struct {
	Shape  sample.KeyShape `json:"shape"`
	Writer sample.WriterID `json:"writer"`
	// Fence is above the timestamp of every write to these keys that is in none of the checked histories.
	Fence hlc.Timestamp `json:"fence"`
	// LoadedKeyCount is the number of keys, from index zero, that held an intact value before the run.
	// If it is zero, a key's initial state is whatever all its reads agree on.
	LoadedKeyCount int `json:"loaded_keys"`
}

type trailer struct {
	Assumptions Assumptions `json:"assumptions"`
	// Result holds the violations that the recorders found.
	Result     Result          `json:"result"`
	Attachment json.RawMessage `json:"attachment,omitempty"`
}

// HistoryWriter writes one generator's history file.
type HistoryWriter struct {
	assumptions Assumptions
	recorders   []*Recorder
	blocks      chan []byte
	// done receives the first write error, or nil, after blocks is closed.
	done chan error
}

// NewHistoryWriter returns a writer that appends to output from a goroutine of its own, until Finish.
func NewHistoryWriter(output io.Writer, assumptions Assumptions) *HistoryWriter {
	w := &HistoryWriter{assumptions: assumptions, blocks: make(chan []byte, maxQueuedBlocks), done: make(chan error, 1)}
	go func() {
		_, err := io.WriteString(output, fileMagic)
		for block := range w.blocks {
			if err == nil {
				payload := block[blockHeaderBytes:]
				binary.LittleEndian.PutUint32(block[1:], uint32(len(payload)))
				binary.LittleEndian.PutUint32(block[5:], crc32.ChecksumIEEE(payload))
				_, err = output.Write(block)
			}
		}
		w.done <- err
	}()
	return w
}

// NewRecorder returns a recorder that appends to this history. It is not safe for concurrent use.
func (w *HistoryWriter) NewRecorder() *Recorder {
	recorder := &Recorder{assumptions: w.assumptions, output: w.blocks}
	w.recorders = append(w.recorders, recorder)
	return recorder
}

// Finish completes the history once all recorders are idle, and returns the violations that they
// found. History.GetAttachment returns attachment.
func (w *HistoryWriter) Finish(attachment json.RawMessage) (Result, error) {
	last := trailer{Assumptions: w.assumptions, Attachment: attachment}
	for _, recorder := range w.recorders {
		recorder.flushBlocks()
		last.Result.mergeResult(recorder.result)
	}
	payload, err := json.Marshal(last)
	w.blocks <- append(startBlock(trailerPartition), payload...)
	close(w.blocks)
	if err = errors.Join(err, <-w.done); err != nil {
		return Result{}, fmt.Errorf("writing the history: %w", err)
	}
	return last.Result, nil
}

func startBlock(partition partitionID) []byte {
	const maxEventBytes = 64
	block := make([]byte, blockHeaderBytes, targetBlockBytes+maxEventBytes)
	block[0] = byte(partition)
	return block
}

type blockLocation struct {
	offset         int64
	size, checksum uint32
}

// History is a complete history, indexed by partition.
type History struct {
	input   io.ReaderAt
	blocks  [partitionCount + 1][]blockLocation
	trailer trailer
}

// OpenHistory indexes a history file, which must stay open while the result is in use.
func OpenHistory(file *os.File) (*History, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	history, err := indexHistory(file, info.Size())
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", file.Name(), err)
	}
	return history, nil
}

func indexHistory(input io.ReaderAt, size int64) (*History, error) {
	magic := make([]byte, len(fileMagic))
	if _, err := input.ReadAt(magic, 0); err != nil || string(magic) != fileMagic {
		return nil, errors.New("the file was not written by tidemark bench --history")
	}
	history := &History{input: input}
	var header [blockHeaderBytes]byte
	for offset := int64(len(fileMagic)); header[0] != byte(trailerPartition); {
		_, err := input.ReadAt(header[:], offset)
		block := blockLocation{offset + blockHeaderBytes, binary.LittleEndian.Uint32(header[1:]), binary.LittleEndian.Uint32(header[5:])}
		offset = block.offset + int64(block.size)
		if err != nil || offset > size || header[0] > byte(trailerPartition) {
			return nil, fmt.Errorf("no complete block at offset %d: the file is truncated, or its run did not finish", block.offset-blockHeaderBytes)
		}
		history.blocks[header[0]] = append(history.blocks[header[0]], block)
	}
	payload, err := history.readBlock(history.blocks[trailerPartition][0], nil)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(payload, &history.trailer); err != nil {
		return nil, err
	}
	assumptions := history.trailer.Assumptions
	return history, assumptions.Shape.Validate(assumptions.LoadedKeyCount)
}

// GetAttachment returns the argument of HistoryWriter.Finish.
func (h *History) GetAttachment() json.RawMessage { return h.trailer.Attachment }

func (h *History) readBlock(block blockLocation, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(block.size))[:block.size]
	if _, err := h.input.ReadAt(buffer, block.offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(buffer) != block.checksum {
		return nil, fmt.Errorf("the history block at offset %d fails its checksum", block.offset)
	}
	return buffer, nil
}

// appendEvents appends the events of one partition.
func (h *History) appendEvents(events []event, partition partitionID) ([]event, error) {
	var payload []byte
	for _, block := range h.blocks[partition] {
		var err error
		if payload, err = h.readBlock(block, payload); err != nil {
			return nil, err
		}
		var codec eventCodec
		decoder := wire.NewDecoder(payload)
		for decoder.HasMore() {
			events = append(events, codec.decodeEvent(decoder, partition, h.trailer.Assumptions.Writer))
		}
		if err := decoder.Finish(); err != nil {
			return nil, fmt.Errorf("the history block at offset %d: %w", block.offset, err)
		}
	}
	return events, nil
}
