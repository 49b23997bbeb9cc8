package router

import (
	"bytes"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func FuzzDecodeCursor(f *testing.F) {
	f.Add(scanCursor{7, meta.Span{Start: []byte("a"), End: []byte("b")}, 2, "c", false, hlc.HistoryMark{}}.encodeCursor())
	f.Add(scanCursor{0, meta.Span{Start: []byte("b"), End: []byte("a")}, 0, "", false, hlc.HistoryMark{}}.encodeCursor())
	f.Add("AAAAAA")
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := decodeCursor(text); err == nil && (cursor.timestamp <= 0 || cursor.span.Validate() != nil) {
			t.Fatalf("decodeCursor(%q) accepted %+v", text, cursor)
		}
	})
}

func FuzzCursorRoundTrip(f *testing.F) {
	f.Add(int64(1799218732000000000), []byte("shipment/0000000042"), []byte("shipment0"))
	f.Add(int64(1), []byte{0}, []byte{})
	f.Fuzz(func(t *testing.T, timestamp int64, start, end []byte) {
		span := meta.Span{Start: start, End: end}
		decoded, err := decodeCursor(scanCursor{Timestamp(timestamp), span, 2, "c", false, hlc.HistoryMark{}}.encodeCursor())
		if isValid := timestamp > 0 && span.Validate() == nil; isValid != (err == nil) {
			t.Fatalf("cursor at %d over %q has error %v", timestamp, span, err)
		}
		if err == nil && (int64(decoded.timestamp) != timestamp || decoded.generation != 2 || decoded.clusterID != "c" || !bytes.Equal(decoded.span.Start, start) || !bytes.Equal(decoded.span.End, end)) {
			t.Fatalf("cursor at %d over %q decodes to %+v", timestamp, span, decoded)
		}
	})
}
