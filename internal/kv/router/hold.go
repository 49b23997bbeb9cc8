package router

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	holdTTL             = time.Minute
	holdRenewalInterval = 10 * time.Second
)

// Hold implements client.Hold.
type Hold struct {
	client       *Client
	id           uint64
	timestamp    Timestamp
	stopRenewing context.CancelFunc
	// stopped is closed after the last renewal has ended.
	stopped chan struct{}
}

type partialHoldKey struct{}

// WithPartialHold lets HoldHistory succeed although some replicas may have collected the timestamp.
func WithPartialHold(ctx context.Context) context.Context {
	return context.WithValue(ctx, partialHoldKey{}, true)
}

// HoldHistory implements client.Client.HoldHistory.
func (c *Client) HoldHistory(ctx context.Context, timestamp Timestamp) (*Hold, error) {
	if timestamp <= 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "timestamp is %s, expected a positive value", timestamp)
	}
	hold := &Hold{client: c, id: rand.Uint64() | 1, timestamp: timestamp, stopped: make(chan struct{})}
	if err := hold.setTTLWithTimeout(ctx, holdTTL); err != nil {
		return nil, err
	}
	var renewing context.Context
	renewing, hold.stopRenewing = context.WithCancel(c.lifetime)
	// A renewal restores what is left of a hold that has expired.
	go hold.renewPeriodically(WithPartialHold(renewing))
	return hold, nil
}

// Release implements client.Hold.Release.
func (h *Hold) Release(ctx context.Context) error {
	h.stopRenewing()
	<-h.stopped
	return h.setTTLWithTimeout(ctx, 0)
}

func (h *Hold) renewPeriodically(ctx context.Context) {
	defer close(h.stopped)
	for retry.SleepFor(ctx, holdRenewalInterval) == nil {
		// The TTL outlasts several failed renewals.
		_ = h.setTTL(ctx, holdTTL)
	}
}

// setTTLWithTimeout is not for renewals, which a short Config.Timeout must not fail.
func (h *Hold) setTTLWithTimeout(ctx context.Context, ttl time.Duration) error {
	callCtx, cancel := h.client.applyTimeout(ctx)
	defer cancel()
	return addContextError(ctx, h.setTTL(callCtx, ttl))
}

func (h *Hold) setTTL(ctx context.Context, ttl time.Duration) error {
	request := &tidemarkv1.HoldHistoryRequest{HoldId: h.id, Timestamp: int64(h.timestamp), Ttl: durationpb.New(ttl), AllowPartial: ctx.Value(partialHoldKey{}) != nil}
	_, requestErr := callMembers(ctx, &h.client.directory, func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.HoldHistoryResponse, error) {
		return service.HoldHistory(ctx, request)
	})
	return exportError(requestErr)
}
