package router

import (
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// watchCursorVersion differs from every version of a scan's cursor.
const watchCursorVersion = 64

// watchCursor is the position of a watch: all changes at or below timestamp have been delivered.
type watchCursor struct {
	timestamp  Timestamp
	span       meta.Span
	generation meta.ClusterGeneration
	clusterID  string
	// snapshotCursor is empty, or continues the scan of the rows at timestamp.
	snapshotCursor string
	historyMark    hlc.HistoryMark
}

func (c *watchCursor) encodeCursor() string {
	encoded := wire.AppendInt(wire.AppendInt(nil, watchCursorVersion), c.timestamp)
	encoded = wire.AppendBytes(wire.AppendBytes(encoded, c.span.Start), c.span.End)
	encoded = wire.AppendBytes(wire.AppendBytes(wire.AppendInt(encoded, c.generation), c.clusterID), c.snapshotCursor)
	return formatCursor(appendHistoryMark(encoded, c.historyMark))
}

func decodeWatchCursor(text string) (watchCursor, *Error) {
	decoder := wire.NewDecoder(parseCursor(text))
	version := wire.ReadInt[int64](decoder)
	cursor := watchCursor{timestamp: wire.ReadInt[Timestamp](decoder), span: meta.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}}
	cursor.generation, cursor.clusterID, cursor.snapshotCursor = wire.ReadInt[meta.ClusterGeneration](decoder), decoder.ReadString(), decoder.ReadString()
	if cursor.historyMark = decodeHistoryMark(decoder); decoder.Finish() != nil || version != watchCursorVersion || cursor.timestamp <= 0 || cursor.span.Validate() != nil {
		return watchCursor{}, meta.NewError(meta.CodeInvalidArgument, "cursor %.64q was not returned by a watch", text)
	}
	return cursor, nil
}
