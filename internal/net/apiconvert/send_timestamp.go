package apiconvert

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// sendTimestampHeader is the send_timestamp of tidemarkv1.Call for a unary write.
const sendTimestampHeader = "tidemark-send-timestamp"

// WithSendTimestamp returns a context whose gRPC writes count their timeout from timestamp.
func WithSendTimestamp(ctx context.Context, timestamp hlc.Timestamp) context.Context {
	return metadata.AppendToOutgoingContext(ctx, sendTimestampHeader, strconv.FormatInt(int64(timestamp), 10))
}

// HasSendTimestamp reports whether an incoming call is a write with one, or the GetTopology that precedes it, which sends zero.
func HasSendTimestamp(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, sendTimestampHeader)) > 0
}

// ParseSendTimestamp returns that of an incoming call, or zero if it has none.
func ParseSendTimestamp(ctx context.Context) (hlc.Timestamp, *meta.Error) {
	values := metadata.ValueFromIncomingContext(ctx, sendTimestampHeader)
	if len(values) == 0 {
		return 0, nil
	}
	timestamp, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil {
		return 0, meta.NewError(meta.CodeInvalidArgument, "header %s is %.64q, expected Unix nanoseconds", sendTimestampHeader, values[0])
	}
	return hlc.Timestamp(timestamp), nil
}
