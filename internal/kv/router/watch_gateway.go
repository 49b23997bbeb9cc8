package router

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
)

const (
	// maxWatchLead is how far the timestamp of a watch may be ahead of the gateway's clock.
	maxWatchLead = time.Second
	// maxWatchMessageBytes, and one more change, stay below gRPC's default limit of 4 MiB.
	maxWatchMessageBytes = 1 << 20
)

// GetWatchCount returns the number of watches that a gateway serves.
func (c *Client) GetWatchCount() int { return int(c.watches.servedCount.Load()) }

// ServeWatch runs a watch in a gateway until ctx ends, or it or send fails. It ignores request.Transactions.
// It calls send at least once per watchKeepaliveInterval, if need be with an empty batch.
func (c *Client) ServeWatch(ctx context.Context, request WatchRequest, send func(WatchBatch) error) error {
	defer c.watches.servedCount.Add(-1)
	if maxCount := c.watches.maxServedCount.Load(); c.watches.servedCount.Add(1) > maxCount {
		return meta.NewOverloadedError(meta.ReasonLimit, "node %d serves its limit of %d watches", c.homeNodeID, maxCount)
	}
	// A source can wait for a disk that does not answer. The keepalives end before that wait, so that the client moves to another node.
	var sources sync.WaitGroup
	defer sources.Wait()
	return sendWithKeepalives(ctx, WatchBatch{}, send, func(ctx context.Context, send func(WatchBatch) error) error {
		position, requestErr := c.findWatchPosition(ctx, &request)
		if requestErr != nil {
			return requestErr
		}
		isChecked := position.timestamp == 0 || position.snapshotCursor != "" || request.Snapshot
		if isChecked {
			if err := c.sendSnapshot(ctx, &position, request.Snapshot, send); err != nil {
				return err
			}
		}
		return c.runWatchSession(ctx, position, isChecked, send, &sources)
	})
}

// sendWithKeepalives runs produce, and sends keepalive whenever that has sent nothing for half of watchKeepaliveInterval.
func sendWithKeepalives[Message any](
	ctx context.Context, keepalive Message, send func(Message) error, produce func(context.Context, func(Message) error) error,
) error {
	var mutex sync.Mutex
	var timer *time.Timer
	ctx, cancel := context.WithCancelCause(ctx)
	sendExclusively := func(message Message) error {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := send(message)
		if timer.Reset(watchKeepaliveInterval / 2); err != nil {
			cancel(err)
		}
		return err
	}
	mutex.Lock()
	timer = time.AfterFunc(watchKeepaliveInterval, func() { _ = sendExclusively(keepalive) })
	mutex.Unlock()
	err := produce(ctx, sendExclusively)
	mutex.Lock()
	defer mutex.Unlock()
	defer cancel(nil)
	timer.Stop()
	return cmp.Or(context.Cause(ctx), err)
}

// findWatchPosition returns a position whose timestamp is zero for a watch from now on. After a cursor, it corrects request.Snapshot.
func (c *Client) findWatchPosition(ctx context.Context, request *WatchRequest) (watchCursor, *Error) {
	span, requestErr := GetScanSpan(&ScanRequest{Prefix: request.Prefix, Start: request.Start, End: request.End})
	if requestErr == nil && c.GetTopology() == nil {
		requestErr = c.directory.LoadTopology(ctx)
	}
	if requestErr != nil {
		return watchCursor{}, requestErr
	}
	own := watchCursor{request.Timestamp, span, meta.ClusterGeneration(c.GetTopology().GetGeneration()), c.GetTopology().GetClusterId(), "", hlc.HistoryMark{}}
	if request.Cursor == "" {
		if reading := c.getReading(c.time.ReadMonotonic()); own.timestamp < 0 {
			requestErr = meta.NewError(meta.CodeInvalidArgument, "timestamp %s must not be negative", own.timestamp)
		} else if lead := own.timestamp.Sub(reading.Time); lead > maxWatchLead && reading.IsTrusted() {
			requestErr = meta.NewError(meta.CodeTimestampRefused, "timestamp %s is %s ahead of the cluster time", own.timestamp, lead)
		}
		return own, requestErr
	}
	cursor, requestErr := decodeWatchCursor(request.Cursor)
	switch {
	case requestErr != nil:
	case cursor.clusterID != own.clusterID:
		requestErr = meta.NewError(meta.CodeHistoryCollected, "the watch began in another cluster, %.64q; start it again with a snapshot", cursor.clusterID)
	case cursor.generation != own.generation:
		requestErr = meta.NewError(meta.CodeHistoryCollected,
			"the watch began in cluster generation %d, and a recovery has started generation %d; start it again with a snapshot", cursor.generation, own.generation)
	case !span.ContainsSpan(cursor.span) || len(span.Start)+len(span.End) > 0 && !cursor.span.ContainsSpan(span):
		requestErr = meta.NewError(meta.CodeInvalidArgument, "cursor belongs to a watch of other keys")
	}
	request.Snapshot = cursor.snapshotCursor != ""
	return cursor, requestErr
}

// sendSnapshot sends the rows at position if hasRows, and then resolves its timestamp. If that is zero, a strong read sets it.
func (c *Client) sendSnapshot(ctx context.Context, position *watchCursor, hasRows bool, send func(WatchBatch) error) error {
	scan := ScanRequest{Start: position.span.Start, End: position.span.End, Cursor: position.snapshotCursor}
	if !hasRows {
		scan.Limit = 1
	}
	stream := budget.GetStream(ctx)
	memory := stream.NewSnapshotReservation()
	defer memory.ReleaseBytes()
	for isDone := false; !isDone; {
		changes, nextCursor, err := c.readSnapshotPage(ctx, position, scan, hasRows)
		if err != nil {
			return err
		}
		if err := c.advanceHistoryMark(&position.historyMark, position.generation); err != nil {
			return err
		}
		if !hasRows {
			break
		}
		if sizeBytes := watch.EstimateBatchBytes(stream, changes); !memory.TryReserve(sizeBytes) {
			// A slow consumer holds its page for long, so this one continues with a shorter page, and waits only for a single large row.
			if scan.Limit = max(budget.CountUnreservedItems(len(changes), sizeBytes), 1); scan.Limit == 1 {
				if err := memory.WaitForBytes(ctx, watch.EstimateBatchBytes(stream, changes[:1])); err != nil {
					return err
				}
			}
			continue
		}
		if position.snapshotCursor == "" {
			// A consumer that stops within the first page must resume at the same timestamp, so a cursor precedes the rows.
			position.snapshotCursor = scanCursor{position.timestamp, position.span, position.generation, position.clusterID, false, position.historyMark}.encodeCursor()
			if err := send(WatchBatch{IsSnapshot: true, Cursor: position.encodeCursor()}); err != nil {
				return err
			}
		}
		position.snapshotCursor, scan.Cursor, isDone = nextCursor, nextCursor, nextCursor == ""
		if err := send(WatchBatch{Changes: changes, IsSnapshot: true, Cursor: position.encodeCursor()}); err != nil {
			return err
		}
		memory.ReleaseBytes()
		scan.Limit = min(2*scan.Limit, DefaultScanLimit)
	}
	return send(WatchBatch{ResolvedTimestamp: position.timestamp, Cursor: position.encodeCursor()})
}

// readSnapshotPage sets the timestamp of position. The page is a request of the watch's connection only while it is read,
// so a consumer that pauses holds none of the memory of requests.
func (c *Client) readSnapshotPage(ctx context.Context, position *watchCursor, scan ScanRequest, hasRows bool) (_ []Change, nextCursor string, _ error) {
	ctx = WithTimeout(ctx, min(c.GetTimeout(ctx, 0), time.Minute))
	if caller := c.findReservation(ctx); caller != nil {
		share := caller.GetShare()
		if share == nil {
			return nil, "", errCanceled
		}
		pageMemory := share.NewReservation()
		defer pageMemory.Close()
		ctx = budget.WithReservation(ctx, &pageMemory)
	}
	page, err := c.ScanPage(ctx, scan, ReadOptions{Timestamp: position.timestamp})
	if position.timestamp = page.ReadTimestamp; err == nil && !hasRows && page.Cursor != "" {
		err = c.closeWatchStart(ctx, position)
	}
	changes := make([]Change, len(page.Items))
	for i, item := range page.Items {
		changes[i] = Change{Kind: ChangePut, Key: item.Key, Value: item.Value, Timestamp: item.Timestamp, ExpiresAt: item.ExpiresAt}
	}
	return changes, page.Cursor, err
}

// closeWatchStart returns once every range of position has closed its timestamp. A strong read closes it only in the ranges
// whose rows it reads, so another leaseholder could commit a later write below it, which the watch would omit.
func (c *Client) closeWatchStart(ctx context.Context, position *watchCursor) error {
	scan := ScanRequest{Start: position.span.Start, End: position.span.End, Limit: 1, KeysOnly: true}
	for deadline := c.time.ReadMonotonic().Add(c.GetTimeout(ctx, 0)); ; {
		_, err := c.ScanPage(ctx, scan, ReadOptions{MinTimestamp: position.timestamp})
		// Each range that has not closed the timestamp takes a call. They close it by themselves within moments, and then share calls.
		if !errors.Is(err, ErrOverloaded) || c.time.ReadMonotonic() >= deadline || retry.SleepFor(ctx, maxWatchRetryDelay) != nil {
			return err
		}
	}
}

// sendInParts divides a batch that exceeds maxWatchMessageBytes.
func sendInParts(batch WatchBatch, send func(WatchBatch) error) error {
	for count, sizeBytes := 0, 0; count < len(batch.Changes); count++ {
		if sizeBytes > maxWatchMessageBytes {
			if err := send(WatchBatch{Changes: batch.Changes[:count]}); err != nil {
				return err
			}
			batch.Changes, count, sizeBytes = batch.Changes[count:], 0, 0
		}
		sizeBytes += batch.Changes[count].GetSizeBytes()
	}
	return send(batch)
}
