package router

import (
	"context"
	"errors"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// maxDeletionWidth is the number of ranges in which one DeleteRange writes at a time.
const maxDeletionWidth = 1024

// deletionWriteBytes is the charge for each of those writes, as for one of a gRPC batch.
const deletionWriteBytes = 384

// DeleteRangeRequest selects the keys with Prefix, or those in [Start, End). An empty End is the end of the keyspace.
type DeleteRangeRequest struct {
	Prefix     []byte
	Start, End []byte
	// IsAll selects every key, and excludes the fields above. Without it, a request that selects every key is refused.
	IsAll bool
	// MinTimestamp and MaxTimestamp are as in WriteOptions, for each range.
	MinTimestamp, MaxTimestamp Timestamp
}

// getSpan returns a span whose Start is a valid key.
func (r *DeleteRangeRequest) getSpan() (meta.Span, *Error) {
	const lowestKey = "\x00"
	span, err := GetScanSpan(&ScanRequest{Prefix: r.Prefix, Start: r.Start, End: r.End})
	switch hasBound := len(span.Start)+len(span.End) > 0; {
	case err != nil:
		return span, err
	case r.IsAll && hasBound:
		return span, meta.NewError(meta.CodeInvalidArgument, "all excludes prefix, start and end")
	case !r.IsAll && len(span.End) == 0 && string(span.Start) <= lowestKey:
		return span, meta.NewError(meta.CodeInvalidArgument, "the interval has every key; give a prefix, or a start and an end, or set all to delete every key")
	case len(span.Start) == 0:
		span.Start = []byte(lowestKey)
	}
	if !span.EndsAfter(span.Start) {
		return span, meta.NewError(meta.CodeInvalidArgument, "end %.64q is not above start %.64q", span.End, span.Start)
	}
	if len(span.Start) > meta.MaxKeyBytes {
		// No key is that long, so the first key of span follows all that share the first meta.MaxKeyBytes bytes.
		firstKey := meta.NewPrefixSpan(span.Start[:meta.MaxKeyBytes]).End
		if len(firstKey) == 0 || !span.EndsAfter(firstKey) {
			return span, meta.NewError(meta.CodeInvalidArgument, "the interval from start %.64q has no key of at most %d bytes", span.Start, meta.MaxKeyBytes)
		}
		span.Start = firstKey
	}
	return span, nil
}

// rangeDeletion is the state of one DeleteRange. Each part of its span is a write with its own nonce, so a key is deleted at most once.
type rangeDeletion struct {
	client  *Client
	options WriteOptions
	// remaining holds the spans for which no write can commit yet.
	remaining []meta.Span
	// lastCommit is the highest timestamp of a part that has committed, or that may yet.
	lastCommit Timestamp
	// hasConfirmedRanges is true once confirmRanges has covered remaining.
	hasConfirmedRanges bool
	// reservedCount is the number of writes for which a gateway's caller is charged.
	reservedCount int
}

// DeleteRange implements client.Client.DeleteRange.
func (c *Client) DeleteRange(ctx context.Context, request DeleteRangeRequest) (Timestamp, error) {
	span, requestErr := request.getSpan()
	if requestErr == nil {
		requestErr = c.admitWaitingCall(ctx)
	}
	if requestErr != nil {
		return 0, exportError(requestErr)
	}
	d := rangeDeletion{client: c, remaining: []meta.Span{span}, options: WriteOptions{MinTimestamp: request.MinTimestamp, MaxTimestamp: request.MaxTimestamp}}
	deadline := c.getDeadline(ctx, c.time.ReadMonotonic())
	withRemainingTime := func() context.Context { return WithTimeout(ctx, max(deadline.Sub(c.time.ReadMonotonic()), 1)) }
	for isFirstRound := true; len(d.remaining) > 0; isFirstRound = false {
		writes, err := d.takeWrites(withRemainingTime())
		if isFirstRound && len(writes) > 1 {
			err = c.checkSpanAccess(withRemainingTime(), span)
		}
		if err == nil {
			err = d.reserveWrites(ctx, len(writes))
		}
		if err == nil {
			err = d.recordResults(writes, c.runWrites(withRemainingTime(), writes))
		}
		if err != nil {
			return 0, AddContextError(ctx, d.describeFailure(err))
		}
	}
	return d.lastCommit, nil
}

// reserveWrites charges a gateway's caller for writeCount writes at a time, until its request ends.
func (d *rangeDeletion) reserveWrites(ctx context.Context, writeCount int) *Error {
	if caller := d.client.findReservation(ctx); caller != nil && writeCount > d.reservedCount {
		if !caller.Reserve((writeCount - d.reservedCount) * deletionWriteBytes) {
			return budget.ErrExhausted
		}
		d.reservedCount = writeCount
	}
	return nil
}

// checkSpanAccess asks a node whether all of span is within the client's prefixes, because a leaseholder checks only its own part.
// A gateway has already checked its caller, and prefixes exist only with TLS.
func (c *Client) checkSpanAccess(ctx context.Context, span meta.Span) *Error {
	if c.gateway != nil || c.config.TLS == nil {
		return nil
	}
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	_, err := directory.CallAnyNode(ctx, c.directory,
		func(ctx context.Context, service tidemarkv1.DirectoryClient) (*tidemarkv1.ListReplicasResponse, error) {
			return service.ListReplicas(ctx, &tidemarkv1.ListReplicasRequest{Start: span.Start, End: span.End})
		})
	return err
}

// takeWrites divides the start of remaining by the cached ranges. It confirms them first, because a division
// at the boundary of two merged ranges would delete one range's keys at two timestamps.
func (d *rangeDeletion) takeWrites(ctx context.Context) (writes []Write, _ *Error) {
	ctx, cancel := d.client.applyTimeout(ctx)
	defer cancel()
	for len(d.remaining) > 0 && len(writes) < maxDeletionWidth {
		part := d.remaining[0]
		entry, err := d.client.loadRange(ctx, part.Start, RouteLeaseholder)
		if err != nil {
			return nil, err
		}
		switch {
		case entry.Span.ContainsSpan(part):
			d.remaining = d.remaining[1:]
		case !d.hasConfirmedRanges:
			if err := d.client.confirmRanges(ctx, d.remaining); err != nil {
				return nil, err
			}
			d.hasConfirmedRanges = true
			continue
		default:
			part.End, d.remaining[0].Start = entry.Span.End, entry.Span.End
		}
		writes = append(writes, Write{Key: part.Start, IsDelete: true, deletedSpan: &part, WriteOptions: d.options})
	}
	return writes, nil
}

// recordResults returns the first failure. A part that a split has divided returns to remaining, as two.
func (d *rangeDeletion) recordResults(writes []Write, results []WriteResult) (failure *Error) {
	for i, result := range results {
		part := writes[i].deletedSpan
		switch err, hasFailed := errors.AsType[*Error](result.Err); {
		case !hasFailed:
			d.lastCommit = max(d.lastCommit, result.Timestamp)
		case err.Code == meta.CodeConditionFailed && len(err.Key) > 0 && part.ContainsKey(err.Key):
			d.remaining = append(d.remaining, meta.Span{Start: part.Start, End: err.Key}, meta.Span{Start: err.Key, End: part.End})
		case err.Code == meta.CodeConditionFailed && len(err.Key) == 0: // See meta.NewMergedSpanError.
			d.remaining = append(d.remaining, *part)
		case err.Code == meta.CodeOutcomeUnknown:
			d.lastCommit, failure = max(d.lastCommit, err.Timestamp), err
		case failure == nil:
			failure = err
		}
	}
	return failure
}

// describeFailure keeps the code of cause only if no part has had an effect, or can.
func (d *rangeDeletion) describeFailure(cause *Error) *Error {
	if d.lastCommit == 0 {
		return cause
	}
	err := meta.NewError(meta.CodeOutcomeUnknown, "the interval may be deleted in some ranges only, at or below timestamp %d: %s", d.lastCommit, cause.Message)
	err.Timestamp = d.lastCommit
	return err
}

// DeleteRange is Client.DeleteRange within the session.
func (s *Session) DeleteRange(ctx context.Context, request DeleteRangeRequest) (Timestamp, error) {
	timestamp, err := s.client.DeleteRange(ctx, request)
	s.ObserveTimestamp(timestamp)
	return timestamp, err
}
