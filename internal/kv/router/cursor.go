package router

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// A cursor starts with one of these. Both have the same fields.
const cursorVersion, reverseCursorVersion = 2, 3

// scanCursor is the rest of a scan. Its encoding ends with a checksum, so that a truncated or
// mistyped cursor is refused instead of skipping rows.
type scanCursor struct {
	timestamp Timestamp
	span      meta.Span
	// generation is that of the nodes that served the scan so far.
	generation  meta.ClusterGeneration
	clusterID   string
	isReverse   bool
	historyMark hlc.HistoryMark
}

// NewCursor returns a cursor for all of span. Only the cluster and the generation of topology continue it.
func NewCursor(topology *tidemarkv1.Topology, timestamp Timestamp, span meta.Span) string {
	return scanCursor{timestamp, span, meta.ClusterGeneration(topology.GetGeneration()), topology.GetClusterId(), false, hlc.HistoryMark{}}.encodeCursor()
}

func (c scanCursor) encodeCursor() string {
	version := cursorVersion
	if c.isReverse {
		version = reverseCursorVersion
	}
	encoded := wire.AppendInt(wire.AppendInt(nil, version), c.timestamp)
	encoded = wire.AppendBytes(wire.AppendBytes(encoded, c.span.Start), c.span.End)
	encoded = wire.AppendBytes(wire.AppendInt(encoded, c.generation), c.clusterID)
	return formatCursor(appendHistoryMark(encoded, c.historyMark))
}

func decodeCursor(text string) (scanCursor, *Error) {
	if encoded := parseCursor(text); encoded != nil {
		decoder := wire.NewDecoder(encoded)
		version := wire.ReadInt[int64](decoder)
		cursor := scanCursor{timestamp: wire.ReadInt[Timestamp](decoder), span: meta.Span{Start: decoder.ReadBytes(), End: decoder.ReadBytes()}}
		cursor.generation, cursor.clusterID = wire.ReadInt[meta.ClusterGeneration](decoder), decoder.ReadString()
		cursor.isReverse, cursor.historyMark = version == reverseCursorVersion, decodeHistoryMark(decoder)
		if decoder.Finish() == nil && (version == cursorVersion || cursor.isReverse) && cursor.timestamp > 0 && cursor.span.Validate() == nil {
			return cursor, nil
		}
	}
	return scanCursor{}, meta.NewError(meta.CodeInvalidArgument, "cursor %.64q was not returned by a scan", text)
}

// formatCursor adds the checksum.
func formatCursor(encoded []byte) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// parseCursor returns the argument of formatCursor, or nil.
func parseCursor(text string) []byte {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if size := len(encoded) - crc32.Size; err == nil && size > 0 && crc32.ChecksumIEEE(encoded[:size]) == binary.BigEndian.Uint32(encoded[size:]) {
		return encoded[:size]
	}
	return nil
}
