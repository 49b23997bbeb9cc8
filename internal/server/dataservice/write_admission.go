package dataservice

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
	"github.com/tidemark-db/tidemark/internal/server/gateway"
)

// A write ends before its gRPC deadline by this fraction of its timeout, up to maxReplyMargin, so that
// the caller gets the expiration of an unknown outcome instead of its own DEADLINE_EXCEEDED.
const (
	replyMarginDivisor = 20
	maxReplyMargin     = 250 * time.Millisecond
)

// sendTimestampTolerance covers the error of a sender's estimate of the cluster time.
const sendTimestampTolerance = 500 * time.Millisecond

var errWriteCanceled = meta.NewError(meta.CodeUnavailable, "the call was canceled or timed out before the write began")

// AdmitWrite returns the context for a gRPC write, with the rest of its timeout, unless the write has been canceled or has timed out.
// The timeout counts from receivedAt, because a client that does not read can delay the start for any time.
// So can the network, which only a sendTimestamp other than zero shows.
func AdmitWrite(ctx context.Context, planner gateway.Planner, receivedAt time.Time, sendTimestamp hlc.Timestamp) (context.Context, *meta.Error) {
	if sendTimestamp < 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "send_timestamp is %d, expected Unix nanoseconds or zero", sendTimestamp)
	}
	deadline := receivedAt.Add(planner.GetTimeout(ctx, time.Since(receivedAt)-inlinegrpc.GetCall(ctx).GetPauseDelay()))
	if sendTimestamp != 0 {
		networkDelay := planner.ReadClock().Sub(sendTimestamp) - sendTimestampTolerance - time.Since(receivedAt)
		deadline = deadline.Add(-max(networkDelay, 0))
	}
	if callerDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		margin := min(callerDeadline.Sub(receivedAt)/replyMarginDivisor, maxReplyMargin)
		deadline = deadline.Add(min(callerDeadline.Sub(deadline)-margin, 0))
	}
	bounded, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	isCanceled := inlinegrpc.IsCanceled(bounded)
	if remaining := time.Until(deadline); !isCanceled && remaining > 0 {
		return router.WithTimeout(ctx, remaining), nil
	}
	return nil, errWriteCanceled
}
