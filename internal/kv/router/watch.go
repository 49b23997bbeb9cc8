package router

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/net/resolver"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The delay before a watch asks another node doubles from minWatchRetryDelay to maxWatchRetryDelay.
const minWatchRetryDelay, maxWatchRetryDelay = 10 * time.Millisecond, 500 * time.Millisecond

type (
	// Change is what happened at its Timestamp. Kind says whether it is a put of Value to Key, with ExpiresAt
	// if that has a TTL, a deletion or expiration of Key, or a deletion of the interval [Key, End).
	Change = meta.Change
	// ChangeKind says what a Change did.
	ChangeKind = meta.ChangeKind
)

// The kinds of changes.
const (
	ChangePut         ChangeKind = meta.ChangePut
	ChangeDelete      ChangeKind = meta.ChangeDelete
	ChangeExpire      ChangeKind = meta.ChangeExpire
	ChangeDeleteRange ChangeKind = meta.ChangeDeleteRange
)

// WatchRequest selects the keys of a watch: those with Prefix, or those in [Start, End). The zero value watches all keys from now on.
type WatchRequest struct {
	Prefix     []byte
	Start, End []byte
	// Timestamp selects the changes above it. Zero is the timestamp of a strong read.
	Timestamp Timestamp
	// Cursor continues an earlier watch of the same keys. It overrides Timestamp and Snapshot.
	Cursor string
	// Snapshot delivers the rows at Timestamp before the changes.
	Snapshot bool
	// Transactions delivers the changes of each timestamp as one batch, in order, and never repeats one.
	// They wait in the client's memory until their timestamp is resolved.
	Transactions bool
}

// WatchBatch is one step of a watch.
type WatchBatch struct {
	Changes []Change
	// IsSnapshot is true if Changes are rows of the snapshot.
	IsSnapshot bool
	// ResolvedTimestamp, unless zero, says that all changes at or below it have been delivered, those of this batch included.
	ResolvedTimestamp Timestamp
	// Cursor is set with ResolvedTimestamp and with IsSnapshot. Save it after processing Changes.
	Cursor string
}

// watchState is a client's part in watches.
type watchState struct {
	streams   streamConnections
	transfers transferTimeout
	// servedCount counts the calls of ServeWatch in progress, up to maxServedCount.
	servedCount, maxServedCount atomic.Int64
}

// Watch implements client.Client.Watch.
func (c *Client) Watch(ctx context.Context, request WatchRequest) iter.Seq2[WatchBatch, error] {
	return func(yield func(WatchBatch, error) bool) {
		watchCtx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(c.lifetime, func() { cancel(c.getStopError()) })()
		w := watcher{client: c, yield: yield, groupsTransactions: request.Transactions, request: &tidemarkv1.WatchRequest{
			Prefix: request.Prefix, Start: request.Start, End: request.End,
			Timestamp: int64(request.Timestamp), Cursor: request.Cursor, Snapshot: request.Snapshot,
		}}
		if err := w.runWatch(watchCtx); err != nil {
			yield(WatchBatch{}, AddContextError(ctx, exportError(err)))
		}
	}
}

// watcher follows one watch from gateway to gateway.
type watcher struct {
	client *Client
	// request has the last cursor.
	request             *tidemarkv1.WatchRequest
	yield               func(WatchBatch, error) bool
	groupsTransactions  bool
	hasStarted, isEnded bool
	attempt             watchAttempt
	// unresolved holds the changes above the last resolved timestamp, if groupsTransactions.
	unresolved []Change
}

// watchAttempt describes one stream of a watch. hasProgressed is true once it has sent a new cursor.
type watchAttempt struct{ hasResponse, hasProgressed bool }

func (w *watcher) runWatch(ctx context.Context) *Error {
	c := w.client
	targets := watchTargets{client: c, key: slices.Concat(w.request.GetPrefix(), w.request.GetStart())}
	startDeadline := c.time.ReadMonotonic().Add(c.config.Timeout)
	for delay := minWatchRetryDelay; ; delay = min(2*delay, maxWatchRetryDelay) {
		target := targets.takeTarget(c.time.ReadMonotonic())
		w.unresolved, w.attempt = nil, watchAttempt{}
		err := receiveStream(ctx, c, target, w.openStream, w.handleResponse)
		if err == nil && !w.isEnded {
			err = meta.NewError(meta.CodeUnavailable, "the node at %s has ended the watch", target.Location.Address)
		}
		now := c.time.ReadMonotonic()
		if err == nil || !isWatchRetryable(err) || !w.hasStarted && now >= startDeadline {
			return err
		}
		targets.recordFailure(target, err, w.attempt, now)
		if err := targets.checkRefusal(now); err != nil {
			return err
		}
		if c.directory.RefreshTopology(now); w.attempt.hasProgressed {
			delay = minWatchRetryDelay
		}
		if retry.SleepFor(ctx, delay/2+rand.N(delay)) != nil {
			return apiconvert.FromStatus(context.Cause(ctx))
		}
	}
}

func isWatchRetryable(err *Error) bool {
	return err.Code == meta.CodeUnavailable && !err.AwaitsClockDecision() || err.Code == meta.CodeOverloaded || err.Code == meta.CodeNotClosed
}

// listWatchGateways returns the region's known replica of key, the configured addresses if they lead to the region, its other nodes, and then the rest.
func (c *Client) listWatchGateways(key []byte) (targets []connection.Target) {
	const replicaRank, nearSeedRank, regionRank, distantRank = 0, time.Second, 2 * time.Second, time.Minute
	for _, member := range c.nodes.ListNodes() {
		target := connection.Target{NodeID: member.ID, Location: member.GetLocation(), Rank: distantRank + member.GetRoundTrip()}
		if target.Location.IsInRegion && slices.Contains(c.ranges.Find(key).GetReplicas(), member.ID) {
			target.Rank = replicaRank
		} else if target.Location.IsInRegion {
			target.Rank = regionRank + rand.N(time.Second)
		}
		if member.GetOutage() != nil {
			target.Rank += connection.PenaltyRank
		}
		if !target.Location.IsRemoved {
			targets = append(targets, target)
		}
	}
	seedRank := 2 * distantRank
	if home := c.nodes.FindNode(c.homeNodeID); home != nil && home.GetLocation().IsInRegion && home.GetLocation().SimulatedRoundTrip == 0 {
		seedRank = nearSeedRank
	}
	for _, address := range resolver.Expand(c.config.Addresses) {
		if !slices.ContainsFunc(targets, func(t connection.Target) bool { return t.Location.Address == address }) {
			targets = append(targets, connection.Target{Location: &connection.Location{Address: address}, Rank: seedRank})
		}
	}
	slices.SortStableFunc(targets, func(a, b connection.Target) int { return cmp.Compare(a.Rank, b.Rank) })
	return targets
}

func (w *watcher) openStream(ctx context.Context, service tidemarkv1.ChangesClient) (grpc.ServerStreamingClient[tidemarkv1.WatchResponse], error) {
	return service.Watch(ctx, w.request)
}

func (w *watcher) handleResponse(response *tidemarkv1.WatchResponse) (continues bool) {
	batch := WatchBatch{
		apiconvert.DecodeChanges(response.GetChanges()), response.GetIsSnapshot(), Timestamp(response.GetResolvedTimestamp()), response.GetCursor(),
	}
	// While a range is unavailable, a watch from a cursor or a timestamp gets no cursor.
	w.attempt.hasResponse = true
	w.hasStarted = w.hasStarted || batch.Cursor != "" || len(batch.Changes) > 0 || w.request.GetCursor() != ""
	if batch.Cursor != "" {
		w.attempt.hasProgressed = w.attempt.hasProgressed || batch.Cursor != w.request.GetCursor()
		w.request = &tidemarkv1.WatchRequest{Prefix: w.request.GetPrefix(), Start: w.request.GetStart(), End: w.request.GetEnd(), Cursor: batch.Cursor}
	}
	if w.groupsTransactions && !batch.IsSnapshot {
		w.unresolved, batch.Changes = append(w.unresolved, batch.Changes...), nil
		w.isEnded = batch.ResolvedTimestamp != 0 && !w.yieldTransactions(batch.ResolvedTimestamp)
	}
	w.isEnded = w.isEnded || (len(batch.Changes) > 0 || batch.Cursor != "") && !w.yield(batch, nil)
	return !w.isEnded
}

func (w *watcher) yieldTransactions(resolved Timestamp) (continues bool) {
	slices.SortFunc(w.unresolved, meta.CompareChanges)
	for changes := w.unresolved; len(changes) > 0 && changes[0].Timestamp <= resolved; changes = w.unresolved {
		count := sort.Search(len(changes), func(index int) bool { return changes[index].Timestamp > changes[0].Timestamp })
		if w.unresolved = changes[count:]; !w.yield(WatchBatch{Changes: changes[:count:count]}, nil) {
			return false
		}
	}
	return true
}
