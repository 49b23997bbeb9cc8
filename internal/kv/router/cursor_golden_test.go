package router

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

// A scan continues through nodes of another release.
func TestGoldenScanCursor(t *testing.T) {
	f := golden.Open(t)
	for _, isReverse := range []bool{false, true} {
		cursor := scanCursor{7, meta.Span{Start: []byte("a"), End: []byte("b")}, 2, "cluster", isReverse, hlc.HistoryMark{}}
		decoded, requestErr := decodeCursor(cursor.encodeCursor())
		f.AddLine("%s %v %t", cursor.encodeCursor(), decoded, requestErr == nil)
	}
}
