package client

import "context"

// Aggregate returns the count, and optionally the sum, minimum and maximum, of each group of keys, at one timestamp.
// The replicas compute them in parallel. The result equals that of a scan, and is never partial.
//
// It fails with ErrInvalidArgument if a value is no decimal int64, if a group's sum is outside int64, if there are
// over 100,000 groups, or before cluster version 9. As for Count, its time grows with the number of keys.
func (c *Client) Aggregate(ctx context.Context, request AggregateRequest, options ReadOptions) (AggregateResult, error) {
	return c.router.Aggregate(ctx, request, options)
}

// Aggregate is Client.Aggregate within the session.
func (s *Session) Aggregate(ctx context.Context, request AggregateRequest, options ReadOptions) (AggregateResult, error) {
	return s.session.Aggregate(ctx, request, options)
}
