package store

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/replica"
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

// dataPart is the versions or the request records.
type dataPart interface {
	MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error)
	FindFirstKey(span meta.Span) ([]byte, error)
}

// versionPart is the dataPart of the versions. historyBytes is the highest that it has measured, and so that of the whole span.
type versionPart struct {
	*mvcc.Store
	isExact      bool
	historyBytes int64
}

func (p *versionPart) MeasureSpan(span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	measureSpan := p.EstimateSpan
	if p.isExact {
		measureSpan = p.Store.MeasureSpan
	}
	size, err := measureSpan(span)
	p.historyBytes = max(p.historyBytes, size.HistoryBytes)
	return size.TotalBytes, size.MiddleKey, err
}

// measureData returns the size of the data in span, and a key that divides the larger of its two parts.
// If that part has a single key, middleKey separates it from the other part's keys.
func measureData(versions, requests dataPart, span meta.Span) (sizeBytes int64, middleKey []byte, err error) {
	versionBytes, middleKey, versionErr := versions.MeasureSpan(span)
	requestBytes, otherMiddleKey, requestErr := requests.MeasureSpan(span)
	larger := versions
	if requestBytes > versionBytes {
		larger, middleKey, otherMiddleKey = requests, otherMiddleKey, middleKey
	}
	if middleKey == nil && otherMiddleKey != nil {
		if middleKey, err = larger.FindFirstKey(span); bytes.Compare(middleKey, otherMiddleKey) < 0 {
			middleKey = otherMiddleKey
		}
	}
	if middleKey != nil && err == nil {
		middleKey, err = chooseBoundary(larger, max(versionBytes, requestBytes), meta.Span{Start: span.Start, End: middleKey})
	}
	return versionBytes + requestBytes, middleKey, cmp.Or(versionErr, requestErr, err)
}

// chooseBoundary gives the gap between a single key in left and left.End to the smaller half of part.
func chooseBoundary(part dataPart, partBytes int64, left meta.Span) ([]byte, error) {
	end, err := findEndOfLeftHalf(left, part.FindFirstKey)
	if err != nil || bytes.Equal(end, left.End) {
		return end, err
	}
	leftBytes, _, err := part.MeasureSpan(left)
	if 2*leftBytes < partBytes {
		end = left.End
	}
	return end, err
}

// findEndOfLeftHalf returns left.End, or a boundary directly after the only key in left. That key can exceed the split size
// by itself, and each row that is inserted after it would then be split off as another range.
func findEndOfLeftHalf(left meta.Span, findFirstKey func(meta.Span) ([]byte, error)) ([]byte, error) {
	first, err := findFirstKey(left)
	if first == nil {
		return left.End, err
	}
	// The end of the prefix is easier to print than a zero byte.
	successor := meta.NewPrefixSpan(first).End
	if len(first) < meta.MaxKeyBytes && (bytes.HasPrefix(left.End, first) || !utf8.Valid(successor)) {
		successor = slices.Concat(first, []byte{0})
	}
	if len(successor) == 0 || !left.ContainsKey(successor) {
		return left.End, err
	}
	second, secondErr := findFirstKey(meta.Span{Start: successor, End: left.End})
	if second == nil {
		left.End = successor
	}
	return left.End, cmp.Or(err, secondErr)
}
