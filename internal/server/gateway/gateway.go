// Package gateway is the only way from the gRPC, pipeline and HTTP handlers to the data.
// Each method declares its keys, so that the prefixes and the rate of the caller in its context apply.
package gateway

import (
	"context"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// Planner has the methods of router.Client that neither read nor write data.
type Planner interface {
	GetTimeout(ctx context.Context, elapsed time.Duration) time.Duration
	EncodeInTurn(ctx context.Context, encode func())
	ReadClock() router.Timestamp
	CheckTimeOfDay(options *router.ReadOptions) error
	GetTimeOfDayOffset() time.Duration
	WaitForNodeClock(ctx context.Context, route router.Route) (time.Duration, error)
	PlanLocalPoints(reads []meta.PointRead, keys [][]byte, options router.ReadOptions) bool
	PlanLocalRead(keys [][]byte, options router.ReadOptions) (read meta.Read, isLocal bool)
	NewLocalServedBy(rangeID router.RangeID, result meta.PointResult) router.ServedBy
}

// Gateway authorizes the calls of a node's router.Client. Its methods are those of the client.
type Gateway struct {
	Planner
	client *router.Client
}

// New returns the gateway of client.
func New(client *router.Client) *Gateway { return &Gateway{Planner: client, client: client} }

// access is what one call reads or writes.
type access struct {
	keys      [][]byte
	intervals []router.Interval
	// readCount and writeCount are the numbers of requests that the call stands for.
	readCount, writeCount int
	// isRenewal is true for a commit that only extends a reservation. It reads and writes no key, and counts as one.
	isRenewal bool
}

// admitCall runs describe only if the caller needs inspection.
func admitCall(ctx context.Context, describe func() access) error {
	caller := security.GetCaller(ctx)
	if caller == nil {
		return nil
	}
	declared := describe()
	if requestErr := caller.CheckKeys(declared.keys...); requestErr != nil {
		return requestErr
	}
	for _, interval := range declared.intervals {
		span := meta.Span{Start: interval.Start, End: interval.End}
		if len(interval.Prefix) > 0 { // The client refuses a prefix together with a bound.
			span = meta.NewPrefixSpan(interval.Prefix)
		}
		if requestErr := caller.CheckSpans(span); requestErr != nil {
			return requestErr
		}
	}
	chargedCount := len(declared.keys) + len(declared.intervals)
	if declared.isRenewal {
		chargedCount = 1
	}
	if requestErr := caller.ChargeRate(chargedCount); requestErr != nil {
		return requestErr
	}
	caller.RecordLoad(declared.readCount, declared.writeCount)
	return nil
}

// admitIntervalRead is admitCall for a read of the keys with prefix, or of those in [start, end).
func admitIntervalRead(ctx context.Context, prefix, start, end []byte) error {
	return admitCall(ctx, func() access {
		return access{intervals: []router.Interval{{Prefix: prefix, Start: start, End: end}}, readCount: 1}
	})
}
