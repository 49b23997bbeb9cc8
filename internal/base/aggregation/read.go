package aggregation

import (
	"bytes"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// chunksPerRead divides a read's RowLimit into scans. Its ByteLimit is checked between them.
const chunksPerRead = 16

// ScanFunc runs a scan of one range, as reader.Reader.Read does.
type ScanFunc func(read *meta.Read, rows meta.RowWriter) (meta.ReadResult, *meta.Error)

// ReadGroups serves a read with meta.OutputGroups by ordinary scans at one timestamp, so every rule of a scan applies to it.
// It writes one subtotal for each series of consecutive rows in one group, and needs no memory besides.
// It stops after read.RowLimit rows, or after the scan with which the subtotals reach read.ByteLimit.
// After an error, the caller discards the subtotals.
func ReadGroups(scan ScanFunc, read *meta.Read, subtotals meta.RowWriter) (meta.ReadResult, *meta.Error) {
	writer := groupWriter{grouping: *read.Grouping, subtotals: subtotals}
	chunk := *read
	if chunk.Grouping, chunk.Output = nil, meta.OutputKeys; read.Grouping.ReadsValues {
		chunk.Output = meta.OutputRows
	}
	for rowCount := 0; ; {
		chunk.RowLimit = min(max(read.RowLimit/chunksPerRead, 1), read.RowLimit-rowCount)
		result, requestErr := scan(&chunk, &writer)
		if requestErr != nil {
			return meta.ReadResult{}, requestErr
		}
		// Only a successful scan shows that the row exists.
		if writer.invalidKey != nil {
			return meta.ReadResult{}, meta.NewError(meta.CodeInvalidArgument, "the value of key %q is not a decimal int64", writer.invalidKey)
		}
		if rowCount += result.Count; result.ResumeKey == nil || rowCount == read.RowLimit || writer.writtenBytes >= read.ByteLimit {
			writer.writeSubtotal()
			result.Count = rowCount
			return result, nil
		}
		chunk.Mode, chunk.Timestamp, chunk.Span.Start = meta.ReadExact, result.Timestamp, result.ResumeKey
	}
}

// groupWriter turns rows in key order into subtotals. The rows of a group need not be adjacent: "a-b" lies between "a" and "a/b".
type groupWriter struct {
	grouping     meta.Grouping
	subtotals    meta.RowWriter
	writtenBytes int
	// keyPrefix[:groupKeyBytes] is the key of the current group. If isOpen, every key with keyPrefix belongs to that group.
	keyPrefix     []byte
	groupKeyBytes int
	isOpen        bool
	totals        Totals
	encodedTotals []byte
	// invalidKey is the first key whose value is no integer, or nil.
	invalidKey []byte
}

// WriteRow implements meta.RowWriter.
func (w *groupWriter) WriteRow(key, value []byte, _, _ hlc.Timestamp) {
	if !w.isOpen || !bytes.HasPrefix(key, w.keyPrefix) {
		w.writeSubtotal()
		w.beginGroup(key)
	}
	if !w.grouping.ReadsValues {
		w.totals.Count++
		return
	}
	number, isValid := meta.ParseInteger(value)
	if !isValid && w.invalidKey == nil {
		w.invalidKey = bytes.Clone(key)
	}
	w.totals.addTotals(newTotals(number))
}

func (w *groupWriter) beginGroup(key []byte) {
	prefixBytes := 0
	w.groupKeyBytes, w.isOpen = 0, true
	for range w.grouping.SegmentCount {
		segmentBytes := bytes.Index(key[prefixBytes:], w.grouping.Separator)
		if segmentBytes < 0 {
			w.groupKeyBytes, prefixBytes, w.isOpen = len(key), len(key), false
			break
		}
		w.groupKeyBytes = prefixBytes + segmentBytes
		prefixBytes = w.groupKeyBytes + len(w.grouping.Separator)
	}
	w.keyPrefix = append(w.keyPrefix[:0], key[:prefixBytes]...)
}

func (w *groupWriter) writeSubtotal() {
	// framingBytes is about what a row takes in a reply besides its key and value.
	const framingBytes = 16
	if w.totals.Count > 0 {
		w.encodedTotals = w.totals.appendTo(w.encodedTotals[:0])
		w.subtotals.WriteRow(w.keyPrefix[:w.groupKeyBytes], w.encodedTotals, 0, 0)
		w.writtenBytes += framingBytes + w.groupKeyBytes + len(w.encodedTotals)
		w.totals = Totals{}
	}
}
