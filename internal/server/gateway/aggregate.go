package gateway

import (
	"context"

	"github.com/tidemark-db/tidemark/internal/kv/router"
)

// Aggregate is authorized as a scan of the request's interval.
func (g *Gateway) Aggregate(ctx context.Context, request router.AggregateRequest, options router.ReadOptions) (router.AggregateResult, error) {
	if err := admitIntervalRead(ctx, request.Prefix, request.Start, request.End); err != nil {
		return router.AggregateResult{}, err
	}
	return g.client.Aggregate(ctx, request, options)
}
