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
	oldest, err := hold.setTTLWithTimeout(ctx, holdTTL)
	if err != nil {
		return nil, err
	}
	if oldest > timestamp && ctx.Value(partialHoldKey{}) == nil {
		_, _ = hold.setTTLWithTimeout(ctx, 0) // After a failure, the hold expires.
		return nil, meta.NewPartialHoldError(timestamp, oldest)
	}
	var renewing context.Context
	renewing, hold.stopRenewing = context.WithCancel(c.lifetime)
	go hold.renewPeriodically(renewing)
	return hold, nil
}

// Release implements client.Hold.Release.
func (h *Hold) Release(ctx context.Context) error {
	h.stopRenewing()
	<-h.stopped
	_, err := h.setTTLWithTimeout(ctx, 0)
	return err
}

func (h *Hold) renewPeriodically(ctx context.Context) {
	defer close(h.stopped)
	for retry.SleepFor(ctx, holdRenewalInterval) == nil {
		// The TTL outlasts several failed renewals.
		_, _ = h.setTTL(ctx, holdTTL)
	}
}

// setTTLWithTimeout is not for renewals, which a short Config.Timeout must not fail.
func (h *Hold) setTTLWithTimeout(ctx context.Context, ttl time.Duration) (oldest Timestamp, err error) {
	callCtx, cancel := h.client.applyTimeout(ctx)
	defer cancel()
	oldest, err = h.setTTL(callCtx, ttl)
	return oldest, addContextError(ctx, err)
}

// setTTL leaves the refusal of a partial hold to its caller, because the server takes a repeated request for a renewal.
func (h *Hold) setTTL(ctx context.Context, ttl time.Duration) (oldest Timestamp, err error) {
	request := &tidemarkv1.HoldHistoryRequest{HoldId: h.id, Timestamp: int64(h.timestamp), Ttl: durationpb.New(ttl), AllowPartial: true}
	response, requestErr := callMembers(ctx, &h.client.directory, func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.HoldHistoryResponse, error) {
		return service.HoldHistory(ctx, request)
	})
	return Timestamp(response.GetOldestTimestamp()), exportError(requestErr)
}
