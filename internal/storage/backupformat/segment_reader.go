package backupformat

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"io/fs"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/storage/objectstore"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

// chunkBytes is the most that a reader keeps of a segment at a time. It exceeds any record, and a usual segment.
// A segment has no limit, because earlier releases put any number of deleted intervals into one.
const chunkBytes = 2 * targetSegmentBytes

// storedReader reads the stored bytes of a segment. The read of the last ones fails if the checksum differs.
type storedReader struct {
	readRange func(offset int64, buffer []byte) error
	segment   *controlv1.BackupSegment
	digest    hash.Hash
	doneBytes int64
	err       error
}

func (a Archive) openSegment(ctx context.Context, segment *controlv1.BackupSegment) *storedReader {
	name, storedBytes, recordBytes := segment.GetPartName(), segment.GetStoredBytes(), segment.GetRecordBytes()
	r := &storedReader{segment: segment, digest: sha256.New(), readRange: func(offset int64, buffer []byte) error {
		return a.store.ReadRange(ctx, name, offset, buffer)
	}}
	if min(storedBytes, recordBytes) <= 0 {
		r.err = newDamageError("a segment of %s has %d stored bytes and %d bytes of records, expected at least 1", name, storedBytes, recordBytes)
	}
	return r
}

func (r *storedReader) Read(buffer []byte) (int, error) {
	segment, name := r.segment, r.segment.GetPartName()
	if r.err != nil {
		return 0, r.err
	} else if r.doneBytes == segment.GetStoredBytes() {
		return 0, io.EOF
	}
	buffer = buffer[:min(int64(len(buffer)), segment.GetStoredBytes()-r.doneBytes)]
	err := r.readRange(segment.GetOffset()+r.doneBytes, buffer)
	r.digest.Write(buffer)
	switch r.doneBytes += int64(len(buffer)); {
	case errors.Is(err, fs.ErrNotExist):
		r.err = newDamageError("%s is missing", name)
	case errors.Is(err, objectstore.ErrTruncated):
		r.err = newDamageError("%s is truncated", name)
	case err != nil:
		r.err = err
	case r.doneBytes == segment.GetStoredBytes() && !bytes.Equal(r.digest.Sum(nil), segment.GetSha256()):
		r.err = newDamageError("the checksum of %s differs at offset %d", name, segment.GetOffset())
	default:
		return len(buffer), nil
	}
	return 0, r.err
}

// readToEnd verifies the checksum. It returns the last chunk, which is all of a usual segment.
func (r *storedReader) readToEnd() ([]byte, error) {
	buffer := make([]byte, min(max(r.segment.GetStoredBytes(), 0), chunkBytes))
	for r.err == nil && r.doneBytes < r.segment.GetStoredBytes() {
		size, _ := r.Read(buffer) // It sets r.err.
		buffer = buffer[:size]
	}
	return buffer, r.err
}

func newDecompressionError(segment *controlv1.BackupSegment) error {
	return newDamageError("the segment of %s at offset %d does not decompress to %d bytes", segment.GetPartName(), segment.GetOffset(), segment.GetRecordBytes())
}

// visitSegment passes visit the decompressed records of segment, in chunks of whole records. An error invalidates all of them.
func (a Archive) visitSegment(ctx context.Context, segment *controlv1.BackupSegment, visit func(records []byte) error) error {
	reader := a.openSegment(ctx, segment)
	if max(segment.GetStoredBytes(), segment.GetRecordBytes()) > chunkBytes {
		return reader.streamRecords(visit)
	}
	stored, err := reader.readToEnd()
	if err != nil {
		return err
	}
	decoder, err := getDecoder()
	if err != nil {
		return err
	}
	records, err := decoder.DecodeAll(stored, make([]byte, 0, segment.GetRecordBytes()))
	if err != nil || int64(len(records)) != segment.GetRecordBytes() {
		return newDecompressionError(segment)
	}
	return visit(records)
}

func (r *storedReader) streamRecords(visit func(records []byte) error) error {
	decoder, err := zstd.NewReader(bufio.NewReaderSize(r, targetSegmentBytes), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(chunkBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var incomplete []byte
	missingBytes := r.segment.GetRecordBytes()
	for missingBytes > 0 && len(incomplete) < targetSegmentBytes {
		chunk := make([]byte, int64(len(incomplete))+min(missingBytes, targetSegmentBytes))
		size, err := io.ReadFull(decoder, chunk[copy(chunk, incomplete):])
		if err != nil {
			break
		}
		completeBytes := measureCompleteRecords(chunk)
		if err := visit(chunk[:completeBytes]); err != nil {
			return err
		}
		incomplete, missingBytes = chunk[completeBytes:], missingBytes-int64(size)
	}
	_, endErr := io.ReadFull(decoder, make([]byte, 1))
	if _, err := r.readToEnd(); err != nil {
		return err
	}
	if missingBytes > 0 || len(incomplete) > 0 || !errors.Is(endErr, io.EOF) {
		return newDecompressionError(r.segment)
	}
	return nil
}
