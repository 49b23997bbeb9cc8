package dataservice

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/inlinegrpc"
)

var errWriteCanceled = meta.NewError(meta.CodeUnavailable, "the call was canceled or timed out before the write began")

// AdmitWrite returns the context for a gRPC write, with the rest of its timeout, unless the write has been canceled or has timed out.
// The timeout counts from receivedAt, because a client that does not read can delay the start for any time.
func AdmitWrite(ctx context.Context, gateway *router.Client, receivedAt time.Time) (context.Context, *meta.Error) {
	deadline := receivedAt.Add(gateway.GetTimeout(ctx, time.Since(receivedAt)-inlinegrpc.GetCall(ctx).GetPauseDelay()))
	bounded, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	isCanceled := inlinegrpc.IsCanceled(bounded)
	if remaining := time.Until(deadline); !isCanceled && remaining > 0 {
		return router.WithTimeout(ctx, remaining), nil
	}
	return nil, errWriteCanceled
}
