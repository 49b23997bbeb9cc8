package router

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/golden"
)

// Consumers store cursors across upgrades.
func TestGoldenWatchCursor(t *testing.T) {
	cursor := watchCursor{7, meta.Span{Start: []byte("a"), End: []byte("b")}, 2, "cluster", "scan", hlc.HistoryMark{}}
	decoded, requestErr := decodeWatchCursor(cursor.encodeCursor())
	golden.Open(t).AddLine("%s %v %t", cursor.encodeCursor(), decoded, requestErr == nil)
}
