package backupformat

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
)

const (
	// targetSegmentBytes of records end a segment.
	targetSegmentBytes = 4 << 20
	windowBytes        = 256 << 10
)

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(8), zstd.WithDecoderMaxMemory(chunkBytes))
})

// PartWriter builds one part in memory. It is not safe for concurrent use.
type PartWriter struct {
	name     string
	content  bytes.Buffer
	encoder  *zstd.Encoder
	segments []*controlv1.BackupSegment
	// open is the segment that takes the next records, or nil.
	open *controlv1.BackupSegment
}

// NewPartWriter chooses a random name, so that no attempt overwrites the part of another.
func NewPartWriter(sequence uint64) (*PartWriter, error) {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowBytes))
	return &PartWriter{name: fmt.Sprintf("parts/%010d/%s", sequence, rand.Text()), encoder: encoder}, err
}

// AddRecords adds records that lie in span, and keeps span. Within a segment, the bounds of successive spans must not decrease.
func (w *PartWriter) AddRecords(span meta.Span, records []byte, recordCount int) error {
	if recordCount == 0 {
		return nil
	}
	if w.open == nil {
		w.open = &controlv1.BackupSegment{PartName: w.name, Offset: int64(w.content.Len()), Span: ConvertSpan(span)}
		w.encoder.Reset(&w.content)
	}
	w.open.Span.End = span.End
	w.open.RecordBytes += int64(len(records))
	w.open.RecordCount += int64(recordCount)
	if _, err := w.encoder.Write(records); err != nil || w.open.GetRecordBytes() < targetSegmentBytes {
		return err
	}
	return w.EndSegment()
}

// EndSegment makes the next records start a segment, which a restore can read without the earlier ones.
func (w *PartWriter) EndSegment() error {
	if w.open == nil {
		return nil
	}
	err := w.encoder.Close()
	stored := w.content.Bytes()[w.open.GetOffset():]
	digest := sha256.Sum256(stored)
	w.open.StoredBytes, w.open.Sha256 = int64(len(stored)), digest[:]
	w.segments, w.open = append(w.segments, w.open), nil
	return err
}

// GetSizeBytes returns the compressed size so far.
func (w *PartWriter) GetSizeBytes() int { return w.content.Len() }

// CreatePart stores the part of w, unless it is empty, and returns its segments.
func (a Archive) CreatePart(ctx context.Context, w *PartWriter) ([]*controlv1.BackupSegment, error) {
	if err := w.EndSegment(); err != nil || len(w.segments) == 0 {
		return nil, err
	}
	// Only an attempt whose reply was lost can have used the name.
	if err := a.store.CreateObject(ctx, w.name, w.content.Bytes()); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return w.segments, nil
}
