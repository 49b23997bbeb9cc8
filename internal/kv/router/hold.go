package router

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

const (
	holdTTL             = time.Minute
	holdRenewalInterval = 10 * time.Second
)

// Hold implements client.Hold.
type Hold struct {
	client       *Client
	timestamp    Timestamp
	label        string
	ttl          time.Duration
	stopRenewing context.CancelFunc
	// stopped is closed after the last renewal has ended. Until then, the renewing goroutine owns the fields below.
	stopped chan struct{}

	id uint64
	// generation is the cluster's at the creation of id.
	generation uint32
	// renewedAt precedes the sending of the last renewal that has succeeded.
	renewedAt hlc.Instant
}

// HoldOptions are the parameters of a hold that the public client does not expose.
type HoldOptions struct {
	Label         string
	AllowsPartial bool
	// MinTTL is how long the hold must outlast an end of its renewals.
	MinTTL time.Duration
}

type holdOptionsKey struct{}

// WithHoldOptions returns a context that passes options to HoldHistory.
func WithHoldOptions(ctx context.Context, options HoldOptions) context.Context {
	return context.WithValue(ctx, holdOptionsKey{}, options)
}

type releaseDelayKey struct{}

// WithReleaseDelay returns a context with which Hold.Release keeps the history for delay.
func WithReleaseDelay(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, releaseDelayKey{}, delay)
}

// HoldHistory implements client.Client.HoldHistory.
func (c *Client) HoldHistory(ctx context.Context, timestamp Timestamp) (*Hold, error) {
	if timestamp <= 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "timestamp is %s, expected a positive value", timestamp)
	}
	options, _ := ctx.Value(holdOptionsKey{}).(HoldOptions)
	hold := &Hold{client: c, timestamp: timestamp, label: options.Label, stopped: make(chan struct{})}
	hold.ttl = max(holdTTL, options.MinTTL+holdRenewalInterval)
	callCtx, cancel := c.applyTimeout(ctx)
	defer cancel()
	if err := hold.acquireLease(callCtx, options.AllowsPartial); err != nil {
		return nil, AddContextError(ctx, err)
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
	if delay, isDelayed := ctx.Value(releaseDelayKey{}).(time.Duration); isDelayed {
		if err := h.renewSharedLease(ctx, delay); err != nil {
			return err
		}
	}
	return h.client.releaseHold(ctx, h.id)
}

// renewSharedLease makes h redundant for ttl, with one hold for any number of calls. After an error, h itself should last that long.
func (h *Hold) renewSharedLease(ctx context.Context, ttl time.Duration) error {
	if err := h.renewLease(ctx, h.id, ttl); err != nil {
		return err
	}
	id, err := h.createLease(ctx, h.label+meta.SharedHoldSuffix, true)
	if err != nil {
		return err
	}
	return h.renewLease(ctx, id, ttl)
}

func (h *Hold) createLease(ctx context.Context, label string, allowsPartial bool) (id uint64, _ error) {
	request := &tidemarkv1.CreateHoldRequest{Timestamp: int64(h.timestamp), Label: label, AllowPartial: allowsPartial}
	createHold := func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.CreateHoldResponse, error) {
		return service.CreateHold(ctx, request)
	}
	response, requestErr := directory.CallMembers(ctx, h.client.directory, createHold)
	return response.GetHold().GetId(), exportError(requestErr)
}

// acquireLease creates a hold in the cluster, and extends it to its ttl.
func (h *Hold) acquireLease(ctx context.Context, allowsPartial bool) error {
	c := h.client
	for {
		generation := c.GetTopology().GetGeneration()
		id, err := h.createLease(ctx, h.label, allowsPartial)
		if err != nil {
			return err
		}
		switch err := h.renewLease(ctx, id, h.ttl); {
		case err == nil:
			h.id, h.generation = id, generation
			return nil
		case errors.Is(err, ErrConditionFailed): // The hold has expired before its first renewal.
		default:
			// The renewal may have committed. If the release fails too, the hold expires.
			go func() { _ = c.releaseHold(c.lifetime, id) }()
			return err
		}
	}
}

func (h *Hold) renewPeriodically(ctx context.Context) {
	defer close(h.stopped)
	for isReleased := false; !isReleased && retry.SleepFor(ctx, holdRenewalInterval) == nil; {
		isReleased = h.maintainLease(ctx)
	}
}

// maintainLease renews the hold, and reports whether an operator has released it. holdTTL outlasts several failed calls.
// If the hold may instead have expired or been lost in a recovery, a new one keeps the history that is left.
func (h *Hold) maintainLease(ctx context.Context) (isReleased bool) {
	if !errors.Is(h.renewLease(ctx, h.id, h.ttl), ErrConditionFailed) {
		return false
	}
	if h.client.time.ReadMonotonic().Sub(h.renewedAt) < h.ttl-holdRenewalInterval {
		topology, err := h.client.FetchTopology(ctx)
		if err != nil || topology.GetGeneration() == h.generation {
			return err == nil
		}
	}
	_ = h.acquireLease(ctx, true)
	return false
}

func (h *Hold) renewLease(ctx context.Context, id uint64, ttl time.Duration) error {
	sentAt := h.client.time.ReadMonotonic()
	renewHold := func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.RenewHoldResponse, error) {
		return service.RenewHold(ctx, &tidemarkv1.RenewHoldRequest{HoldId: id, Ttl: durationpb.New(ttl)})
	}
	_, requestErr := directory.CallMembers(ctx, h.client.directory, renewHold)
	if requestErr == nil {
		h.renewedAt = sentAt
	}
	return exportError(requestErr)
}

func (c *Client) releaseHold(ctx context.Context, id uint64) error {
	callCtx, cancel := c.applyTimeout(ctx)
	defer cancel()
	release := func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.ReleaseHoldResponse, error) {
		return service.ReleaseHold(ctx, &tidemarkv1.ReleaseHoldRequest{HoldId: id})
	}
	_, requestErr := directory.CallMembers(callCtx, c.directory, release)
	return AddContextError(ctx, exportError(requestErr))
}
