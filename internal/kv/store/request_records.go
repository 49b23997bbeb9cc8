package store

import (
	"cmp"
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/storage/mvcc"
)

// A range's data is its versions and its request records. This file has the operations that cover both.

func (b *applyBatch) FindRequest(key replica.RequestKey) (replica.RequestRecord, bool, error) {
	b.Commit()
	return b.requests.FindRecord(key)
}

func (b *applyBatch) WriteRequest(key replica.RequestKey, record replica.RequestRecord) {
	b.requests.WriteRecord(key, record)
}

func (b *applyBatch) DeleteRequest(key replica.RequestKey) { b.requests.DeleteRecord(key) }

// clearData removes the data in span.
func (b *applyBatch) clearData(span meta.Span) error {
	b.requests.ClearSpan(span)
	return b.ClearSpan(span)
}

// measureData returns the size of the data in span, and a key that divides the larger of its two parts, or else the other.
func measureData(versions *mvcc.Store, requests requeststore.Store, span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	versionBytes, middleKey, versionErr := versions.MeasureSpan(span)
	requestBytes, requestMiddleKey, requestErr := requests.MeasureSpan(span)
	if middleKey == nil || requestMiddleKey != nil && requestBytes > versionBytes {
		middleKey = requestMiddleKey
	}
	return versionBytes + requestBytes, middleKey, cmp.Or(versionErr, requestErr)
}

// dataExporter reads the chunks of a snapshot: those of the versions, an empty one, and those of the request records.
type dataExporter struct {
	versions *mvcc.Exporter
	requests *requeststore.Cursor
	// hasReadVersions is true after the empty chunk.
	hasReadVersions bool
}

// newDataExporter opens a view of span. No batch may commit during the call.
func newDataExporter(versions *mvcc.Store, requests requeststore.Store, span meta.Span) (*dataExporter, error) {
	exporter, err := versions.NewExporter(span)
	if err != nil {
		return nil, err
	}
	cursor, err := requests.OpenCursor(span)
	if err != nil {
		return nil, errors.Join(err, exporter.Close())
	}
	return &dataExporter{versions: exporter, requests: cursor}, nil
}

// readChunks returns the next chunks of about maxBytes, each after its length, and whether they are the last.
func (e *dataExporter) readChunks(maxBytes int) (buffer []byte, isLast bool, err error) {
	var chunk []byte
	if !e.hasReadVersions {
		if chunk, e.hasReadVersions, err = e.versions.ReadChunk(maxBytes); len(chunk) > 0 {
			buffer = wire.AppendBytes(buffer, chunk)
		}
		if err != nil || !e.hasReadVersions {
			return buffer, false, err
		}
		buffer = wire.AppendBytes(buffer, "")
	}
	chunk, isLast, err = e.requests.ReadChunk(maxBytes)
	return wire.AppendBytes(buffer, chunk), isLast, err
}

func (e *dataExporter) Close() error { return errors.Join(e.versions.Close(), e.requests.Close()) }
