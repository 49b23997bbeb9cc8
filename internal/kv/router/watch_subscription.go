package router

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// maxSubscriptionStall ends the keepalives of a subscription without batches, whose disk may not answer.
const maxSubscriptionStall = 30 * time.Second

// refusedBatchError ends a subscription whose gateway has no memory for a batch. Waiting would keep the batch, and the stream's window.
type refusedBatchError struct{ sizeBytes int }

func (e refusedBatchError) Error() string {
	return fmt.Sprintf("the gateway has no memory for a batch of %d bytes", e.sizeBytes)
}

// subscribeToNode is Feed.Serve on another node. It begins once it has reserved firstBatchBytes.
func (c *Client) subscribeToNode(
	ctx context.Context, source *watch.Source, generation meta.ClusterGeneration, firstBatchBytes int, handle func(*watch.Batch) error,
) error {
	stream := budget.GetStream(ctx)
	memory := stream.NewReservation()
	defer memory.ReleaseBytes()
	if err := memory.WaitForBytes(ctx, firstBatchBytes); err != nil {
		return err
	}
	request := &tidemarkv1.SubscribeRequest{Generation: uint32(generation)}
	for _, piece := range source.Pieces {
		request.Intervals = append(request.Intervals, &tidemarkv1.WatchedInterval{Start: piece.Start, End: piece.End, After: int64(piece.After)})
	}
	open := func(ctx context.Context, service tidemarkv1.ChangesClient) (grpc.ServerStreamingClient[tidemarkv1.SubscribeResponse], error) {
		return service.Subscribe(ctx, request)
	}
	target := connection.Target{NodeID: source.NodeID, Location: c.nodes.FindNode(source.NodeID).GetLocation()}
	var refusal error
	if requestErr := receiveStream(ctx, c, target, open, func(response *tidemarkv1.SubscribeResponse) bool {
		if response.GetResolvedTimestamp() == 0 {
			return true
		}
		batch := decodeBatch(response)
		if sizeBytes := watch.EstimateBatchBytes(stream, batch.Changes); !memory.TryReserve(sizeBytes) {
			refusal = refusedBatchError{sizeBytes}
			return false
		}
		defer memory.ReleaseBytes()
		defer reserveWindowIfBlocked(ctx, int(c.getStreamWindowBytes(target)))()
		return handle(batch) == nil
	}); requestErr != nil {
		return requestErr
	}
	return refusal
}

// reserveWindowIfBlocked charges the flow control window of a subscription, which fills while a consumer does not take a batch.
// It does so from watchKeepaliveInterval after the call until that of release.
func reserveWindowIfBlocked(ctx context.Context, windowBytes int) (release func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(watchKeepaliveInterval, func() {
		memory := budget.GetStream(ctx).NewWindowReservation()
		defer memory.ReleaseBytes()
		if memory.WaitForBytes(ctx, windowBytes) == nil {
			<-ctx.Done()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// ServeSubscription serves a part of another gateway's watch from this gateway's node.
func (c *Client) ServeSubscription(ctx context.Context, request *tidemarkv1.SubscribeRequest, send func(*tidemarkv1.SubscribeResponse) error) error {
	pieces, requestErr := decodePieces(request.GetIntervals())
	if requestErr == nil && c.GetTopology() == nil {
		requestErr = c.directory.LoadTopology(ctx)
	}
	if requestErr != nil {
		return requestErr
	}
	if own := c.GetTopology().GetGeneration(); request.GetGeneration() != own {
		return meta.NewError(meta.CodeUnavailable, "node %d is in cluster generation %d, expected %d", c.homeNodeID, own, request.GetGeneration())
	}
	lastBatchAt := c.time.ReadMonotonic()
	sendUnlessStalled := func(response *tidemarkv1.SubscribeResponse) error {
		if response.GetResolvedTimestamp() != 0 {
			defer func() { lastBatchAt = c.time.ReadMonotonic() }()
		} else if c.time.ReadMonotonic().Sub(lastBatchAt) > maxSubscriptionStall {
			return meta.NewError(meta.CodeUnavailable, "a watch on node %d has made no progress for %s", c.homeNodeID, maxSubscriptionStall)
		}
		return send(response)
	}
	produce := func(ctx context.Context, send func(*tidemarkv1.SubscribeResponse) error) error {
		return c.gateway.Feed.Serve(ctx, pieces, func(batch *watch.Batch) error { return send(encodeBatch(batch)) })
	}
	return sendWithKeepalives(ctx, &tidemarkv1.SubscribeResponse{}, sendUnlessStalled, produce)
}

func decodePieces(intervals []*tidemarkv1.WatchedInterval) (pieces []watch.Piece, _ *Error) {
	for index, interval := range intervals {
		piece := watch.Piece{Span: meta.Span{Start: interval.GetStart(), End: interval.GetEnd()}, After: Timestamp(interval.GetAfter())}
		if piece.Validate() != nil || piece.After <= 0 || index > 0 && (len(pieces[index-1].End) == 0 || bytes.Compare(piece.Start, pieces[index-1].End) < 0) {
			return nil, meta.NewError(meta.CodeInvalidArgument, "intervals[%d] is empty or out of order, or its after is not positive", index)
		}
		pieces = append(pieces, piece)
	}
	if len(pieces) == 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "intervals is empty")
	}
	return pieces, nil
}

func encodeBatch(batch *watch.Batch) *tidemarkv1.SubscribeResponse {
	response := &tidemarkv1.SubscribeResponse{
		Changes: apiconvert.EncodeChanges(batch.Changes), ResolvedTimestamp: int64(batch.Resolved),
		WindowEnd: int64(batch.Through), PositionKey: batch.Position.Key, PositionTimestamp: int64(batch.Position.Timestamp),
	}
	for _, span := range batch.Released {
		response.Released = append(response.Released, &tidemarkv1.WatchedInterval{Start: span.Start, End: span.End})
	}
	return response
}

func decodeBatch(response *tidemarkv1.SubscribeResponse) *watch.Batch {
	batch := &watch.Batch{Changes: apiconvert.DecodeChanges(response.GetChanges()), Progress: watch.Progress{
		Resolved: Timestamp(response.GetResolvedTimestamp()), Through: Timestamp(response.GetWindowEnd()),
		Position: meta.ChangePosition{Key: response.GetPositionKey(), Timestamp: Timestamp(response.GetPositionTimestamp())},
	}}
	for _, interval := range response.GetReleased() {
		batch.Released = append(batch.Released, meta.Span{Start: interval.GetStart(), End: interval.GetEnd()})
	}
	return batch
}
