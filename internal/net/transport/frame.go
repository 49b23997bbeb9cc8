package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A frame is the payload's length and CRC-32C, both little-endian uint32, and then the payload.
// A version frame has the complement of that checksum. Its payload is the sender's new active version.
const (
	frameHeaderBytes = 8
	// maxPayloadBytes bounds what a corrupt length can make the receiver allocate.
	maxPayloadBytes = 256 << 20
	// maxCopiedBytes is the payload size up to which a copy is cheaper than a second system call.
	maxCopiedBytes = 64 << 10
)

var (
	errCorruptFrame = errors.New("corrupt frame")
	errVersionFrame = errors.New("version frame")
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
	frameBuffers    = sync.Pool{New: func() any { return new([]byte) }}
)

func writeFrame(writer io.Writer, payload []byte) error {
	return writeChecksummedFrame(writer, payload, crc32.Checksum(payload, checksumTable))
}

func writeVersionFrame(writer io.Writer, version clusterversion.Version) error {
	payload := wire.AppendInt(nil, version)
	return writeChecksummedFrame(writer, payload, ^crc32.Checksum(payload, checksumTable))
}

func writeChecksummedFrame(writer io.Writer, payload []byte, checksum uint32) error {
	buffer := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(buffer)
	copiedBytes := min(len(payload), maxCopiedBytes)
	*buffer = binary.LittleEndian.AppendUint32((*buffer)[:0], uint32(len(payload)))
	*buffer = binary.LittleEndian.AppendUint32(*buffer, checksum)
	*buffer = append(*buffer, payload[:copiedBytes]...)
	_, err := writer.Write(*buffer)
	if err == nil && copiedBytes < len(payload) {
		_, err = writer.Write(payload[copiedBytes:])
	}
	return err
}

// frameReader reads no byte beyond the frame that it returns.
type frameReader struct {
	reader     io.Reader
	limitBytes uint32
	// isPooled takes the payloads from bufferpool.
	isPooled bool
	// senderVersions is nil unless version frames may arrive, which set its Min.
	senderVersions *clusterversion.Range
	header         [frameHeaderBytes]byte
	// receivedBytes counts what has arrived of header and payload, which is nil until the header is complete.
	payload       []byte
	receivedBytes int
}

// fillBuffer reads the rest of buffer, which starts at offset in its frame.
func (r *frameReader) fillBuffer(buffer []byte, offset int) error {
	size, err := io.ReadFull(r.reader, buffer[min(r.receivedBytes-offset, len(buffer)):])
	r.receivedBytes += size
	return err
}

// readFrame returns the next payload in a buffer of its own. After errVersionFrame and socket.ErrNoInput, reading continues.
func (r *frameReader) readFrame() ([]byte, error) {
	if err := r.fillBuffer(r.header[:], 0); err != nil {
		return nil, err
	}
	size, expected := binary.LittleEndian.Uint32(r.header[:]), binary.LittleEndian.Uint32(r.header[4:])
	switch {
	case size > r.limitBytes:
		return nil, fmt.Errorf("%w: length %d exceeds %d bytes", errCorruptFrame, size, r.limitBytes)
	case r.payload != nil:
	case r.isPooled:
		r.payload = bufferpool.TakeBuffer(int(size))[:size]
	default:
		r.payload = make([]byte, size)
	}
	payload := r.payload
	if err := r.fillBuffer(payload, frameHeaderBytes); err != nil {
		return nil, err
	}
	r.payload, r.receivedBytes = nil, 0
	if actual := crc32.Checksum(payload, checksumTable); actual == ^expected && r.senderVersions != nil {
		r.senderVersions.Min = wire.ReadInt[clusterversion.Version](wire.NewDecoder(payload))
		return nil, errVersionFrame
	} else if actual != expected {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", errCorruptFrame, actual, expected)
	}
	return payload, nil
}
