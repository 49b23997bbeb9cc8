package store

import (
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/meta"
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
