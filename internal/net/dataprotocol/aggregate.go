package dataprotocol

import (
	"bytes"
	"cmp"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
)

// A scan with meta.OutputGroups ends with its grouping. The rows of its reply are the subtotals of package aggregation.

func appendGrouping(buffer []byte, grouping *meta.Grouping) []byte {
	return wire.AppendBool(wire.AppendBytes(wire.AppendInt(buffer, grouping.SegmentCount), grouping.Separator), grouping.ReadsValues)
}

// readGrouping returns a grouping that does not alias the frame.
func readGrouping(decoder *wire.Decoder) *meta.Grouping {
	return &meta.Grouping{SegmentCount: wire.ReadInt[int](decoder), Separator: bytes.Clone(decoder.ReadBytes()), ReadsValues: decoder.ReadBool()}
}

// validateAggregate admits only a large read, because the scans of one request cannot share a small read's blocks.
func (r *ReadRequest) validateAggregate() *meta.Error {
	if r.IsReverse || r.RowLimit <= MaxSmallReadRows || r.RowLimit > meta.MaxCountRows || r.ByteLimit <= 0 || r.ByteLimit > meta.MaxRequestBytes {
		return meta.NewError(meta.CodeInvalidArgument, "aggregate has reverse %t and limits of %d rows and %d bytes, expected false, %d to %d and 1 to %d",
			r.IsReverse, r.RowLimit, r.ByteLimit, MaxSmallReadRows+1, meta.MaxCountRows, meta.MaxRequestBytes)
	}
	return cmp.Or(r.Grouping.Validate(), r.Span.Validate())
}
