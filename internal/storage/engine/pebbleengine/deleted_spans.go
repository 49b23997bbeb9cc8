package pebbleengine

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// deletedSpans estimates the deleted share of the spans of tables. It assumes that a table's deletions are spread evenly over its span.
//
// The size of a span costs a read of each table that overlaps its ends, and steady deletions are in every table of the upper levels.
// So bounds from the tables' metadata first rule out the spans with few deletions.
type deletedSpans struct {
	estimateSize func(start, end []byte) (uint64, error)
	// spans has an element for each table. Only those with deletedBytes are complete.
	spans []deletedSpan
	err   error
}

type deletedSpan struct {
	pebble.KeyRange
	// deletedBytes is that of the table. overlaps has the indexes of the tables with deletedBytes that overlap it, including its own.
	deletedBytes uint64
	overlaps     []int
	// maxDeletedBytes is an upper bound on estimateDeletedBytes, and minSizeBytes a lower one on getSizeBytes.
	maxDeletedBytes, minSizeBytes float64
	// sizeBytes is zero until it is needed.
	sizeBytes float64
}

func newDeletedSpans(tables []tableSpan, getDeletedBytes func(tableSpan) uint64, estimateSize func(start, end []byte) (uint64, error)) *deletedSpans {
	spans := make([]deletedSpan, len(tables))
	for index, table := range tables {
		spans[index] = deletedSpan{KeyRange: table.KeyRange, deletedBytes: getDeletedBytes(table), minSizeBytes: 1}
	}
	for index, otherIndex := range listOverlaps(tables) {
		span, other := &spans[index], tables[otherIndex].info
		if span.deletedBytes == 0 {
			continue
		}
		if bytes.Compare(span.Start, other.Smallest.UserKey) <= 0 && bytes.Compare(other.Largest.UserKey, span.End) <= 0 {
			span.minSizeBytes += float64(other.Size)
		}
		if deletedBytes := spans[otherIndex].deletedBytes; deletedBytes > 0 {
			span.overlaps, span.maxDeletedBytes = append(span.overlaps, otherIndex), span.maxDeletedBytes+float64(deletedBytes)
		}
	}
	return &deletedSpans{estimateSize: estimateSize, spans: spans}
}

// getSizeBytes returns a positive size, which is meaningless after an error.
func (d *deletedSpans) getSizeBytes(span *deletedSpan) float64 {
	if span.sizeBytes == 0 {
		var sizeBytes uint64
		if d.err == nil {
			sizeBytes, d.err = d.estimateSize(span.Start, span.End)
		}
		span.sizeBytes = float64(sizeBytes + 1)
	}
	return span.sizeBytes
}

func (d *deletedSpans) estimateDeletedBytes(span *deletedSpan) (deletedBytes float64) {
	for _, index := range span.overlaps {
		other := &d.spans[index]
		deletedBytes += float64(other.deletedBytes) * min(d.getSizeBytes(span)/d.getSizeBytes(other), 1)
	}
	return deletedBytes
}

// findRewrittenSpan returns the zero span if none has enough deletions. urgentBytes of them lower the required share.
func (d *deletedSpans) findRewrittenSpan(urgentBytes float64) (found pebble.KeyRange, hasDeletions bool, err error) {
	isWorthRewrite := func(deletedBytes, sizeBytes float64) bool {
		share := deletedBytes / sizeBytes
		return share >= minDeletedShare || share >= minUrgentDeletedShare && deletedBytes >= urgentBytes
	}
	var totalBytes, highestBytes uint64
	for index := range d.spans {
		span := &d.spans[index]
		hasDeletions = hasDeletions || span.maxDeletedBytes >= minDeletedBytes && d.estimateDeletedBytes(span) >= minDeletedBytes
		if !isWorthRewrite(span.maxDeletedBytes, span.minSizeBytes) || !isWorthRewrite(d.estimateDeletedBytes(span), d.getSizeBytes(span)) {
			continue
		}
		if totalBytes += span.deletedBytes; span.deletedBytes > highestBytes {
			found, highestBytes = span.KeyRange, span.deletedBytes
		}
	}
	if totalBytes < minDeletedBytes || d.err != nil {
		found = pebble.KeyRange{}
	}
	return found, hasDeletions, d.err
}

func (e *Engine) findDeletedSpan(tables []tableSpan, getDeletedBytes func(tableSpan) uint64) (span pebble.KeyRange, hasDeletions bool, err error) {
	return newDeletedSpans(tables, getDeletedBytes, e.db.EstimateDiskUsage).findRewrittenSpan(float64(e.GetFreeBytes() / urgentFreeDivisor))
}
