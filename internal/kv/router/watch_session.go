package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/watch"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
)

const (
	// watchRebalanceInterval is how often a watch returns to the nearest replicas.
	watchRebalanceInterval = 10 * time.Second
	// watchLookupTimeout bounds the time for which the changes of a watch wait while the directory does not answer.
	watchLookupTimeout = time.Second
)

// watchSession runs a watch.Session in a gateway, with one goroutine per source.
type watchSession struct {
	*watch.Session
	client   *Client
	position watchCursor
	send     func(WatchBatch) error
	// isAnnounced is true once position has been sent.
	isAnnounced bool
	events      chan sourceEvent
	sources     *sync.WaitGroup
	// retryDue is nil unless pieces wait for retryDelay.
	retryDue   <-chan time.Time
	retryDelay time.Duration
	// refusedBytes holds the size of the batch that each node's last source had no memory for. The next one reserves that first.
	refusedBytes map[NodeID]int
}

// sourceEvent is a batch, or else the end of a source.
type sourceEvent struct {
	source *watch.Source
	batch  *watch.Batch
	err    error
	// handled is closed once the event has been handled, so that batch has been sent.
	handled chan struct{}
}

// runWatchSession cancels its sources when it returns. The caller waits for them.
func (c *Client) runWatchSession(ctx context.Context, position watchCursor, isAnnounced bool, send func(WatchBatch) error, sources *sync.WaitGroup) error {
	s := &watchSession{
		Session: watch.NewSession(position.span, position.timestamp), client: c,
		position: position, send: send, isAnnounced: isAnnounced, events: make(chan sourceEvent), sources: sources,
		refusedBytes: map[NodeID]int{},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.startSources(ctx)
	// While a range is unavailable no batch announces the position, and HTTP has no other keepalive.
	announcementDue := time.After(watchKeepaliveInterval)
	for rebalances, rebalancedAt := time.Tick(watchRebalanceInterval), position.timestamp; ; {
		if s.HasUnassigned() && s.retryDue == nil {
			// The node may still serve what was closed before the cut, but another must serve the rest.
			if !c.waitsWhenCutOff() && !c.gateway.IsLive() {
				return c.newWatchCutOffError()
			}
			s.retryDelay = min(max(2*s.retryDelay, minWatchRetryDelay), maxWatchRetryDelay)
			s.retryDue = time.After(s.retryDelay)
		}
		select {
		case event := <-s.events:
			err := s.handleEvent(event)
			if close(event.handled); err != nil {
				return err
			}
		case <-s.retryDue:
			s.startSources(ctx)
		case <-announcementDue:
			if err := s.announcePosition(); err != nil {
				return err
			}
		case <-rebalances:
			if s.position.timestamp == rebalancedAt && !c.gateway.IsLive() {
				return c.newWatchCutOffError()
			}
			if rebalancedAt = s.position.timestamp; !s.HasUnassigned() {
				locator := c.newWatchLocator()
				s.Rebalance(c.getReading(locator.now).Time, func(key []byte) watch.Location { return locator.locateKey(ctx, key) })
				s.startSources(ctx)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *Client) newWatchCutOffError() error {
	return meta.NewError(meta.CodeUnavailable, "node %d is cut off from the cluster", c.homeNodeID)
}

func (s *watchSession) announcePosition() error {
	if s.isAnnounced {
		return nil
	}
	s.isAnnounced = true
	return s.send(WatchBatch{ResolvedTimestamp: s.position.timestamp, Cursor: s.position.encodeCursor()})
}

func (s *watchSession) handleEvent(event sourceEvent) error {
	if refusal, isRefusal := errors.AsType[refusedBatchError](event.err); isRefusal {
		s.refusedBytes[event.source.NodeID] = refusal.sizeBytes
		s.RestartSource(event.source)
		return nil
	}
	if event.batch == nil {
		if event.err != nil && !isWatchRetryable(apiconvert.FromStatus(event.err)) {
			return event.err
		}
		if s.FailSource(event.source); s.HasUnassigned() {
			s.refreshLocations(meta.Span{Start: event.source.Pieces[0].Start, End: event.source.Pieces[len(event.source.Pieces)-1].End})
		}
		return nil
	}
	if !s.ApplyBatch(event.source, event.batch) {
		return nil
	}
	if released := event.batch.Released; len(released) > 0 {
		s.refreshLocations(meta.Span{Start: released[0].Start, End: released[len(released)-1].End})
	}
	if err := s.client.advanceHistoryMark(&s.position.historyMark, s.position.generation); err != nil {
		return err
	}
	batch := WatchBatch{Changes: event.batch.Changes}
	if resolved := s.GetResolved(); resolved > s.position.timestamp || !s.isAnnounced && s.IsEstablished() {
		s.position.timestamp, s.isAnnounced, s.retryDelay = resolved, true, 0
		batch.ResolvedTimestamp, batch.Cursor = resolved, s.position.encodeCursor()
	} else if len(batch.Changes) == 0 {
		return nil
	}
	return sendInParts(batch, s.send)
}

func (s *watchSession) refreshLocations(span meta.Span) {
	c, now := s.client, s.client.time.ReadMonotonic()
	c.directory.RefreshTopology(now)
	if c.directory.RefreshRange(span.Start, now); !c.ranges.Find(span.Start).Span.ContainsSpan(span) {
		c.directory.RefreshSpan(span, now)
	}
}

func (s *watchSession) startSources(ctx context.Context) {
	if s.retryDue = nil; !s.HasUnassigned() {
		return
	}
	locator := s.client.newWatchLocator()
	for _, source := range s.AssignPieces(func(key []byte) watch.Location { return locator.locateKey(ctx, key) }) {
		var sourceCtx context.Context
		sourceCtx, source.Cancel = context.WithCancel(ctx)
		postEvent := func(event sourceEvent) error {
			event.handled = make(chan struct{})
			select {
			case s.events <- event:
				<-event.handled // The source holds the memory of the batch.
				return nil
			case <-sourceCtx.Done():
				return sourceCtx.Err()
			}
		}
		refusedBytes := s.refusedBytes[source.NodeID]
		delete(s.refusedBytes, source.NodeID)
		s.sources.Go(func() {
			err := s.runSource(sourceCtx, source, refusedBytes, func(batch *watch.Batch) error { return postEvent(sourceEvent{source: source, batch: batch}) })
			if sourceCtx.Err() == nil {
				_ = postEvent(sourceEvent{source: source, err: err})
			}
		})
	}
}

func (s *watchSession) runSource(ctx context.Context, source *watch.Source, refusedBytes int, handle func(*watch.Batch) error) error {
	if source.NodeID == s.client.homeNodeID {
		return s.client.gateway.Feed.Serve(ctx, source.Pieces, handle)
	}
	return s.client.subscribeToNode(ctx, source, s.position.generation, refusedBytes, handle)
}

// watchLocator orders the replicas of ranges for one call of AssignPieces.
type watchLocator struct {
	client *Client
	now    hlc.Instant
	// ranks is lower for a nearer node, and at least connection.PenaltyRank for one that is down.
	ranks           map[NodeID]time.Duration
	hasLookupFailed bool
}

func (c *Client) newWatchLocator() *watchLocator {
	const regionRank, distantRank = time.Second, 2 * time.Second
	l := &watchLocator{client: c, now: c.time.ReadMonotonic(), ranks: map[NodeID]time.Duration{}}
	c.directory.RefreshTopology(l.now)
	for _, record := range c.GetTopology().GetNodes() {
		member := c.nodes.FindNode(NodeID(record.GetId()))
		switch known := member.GetLocation(); {
		case member.IsInProcess:
			l.ranks[member.ID] = 0
			continue
		case known.IsInRegion:
			l.ranks[member.ID] = regionRank
		default:
			l.ranks[member.ID] = distantRank + member.GetRoundTrip()
		}
		if !record.GetIsLive() || member.GetOutage() != nil {
			l.ranks[member.ID] += connection.PenaltyRank
		}
		// Only a probe ends an outage, and the gateway may have no other calls.
		if record.GetIsLive() && member.GetOutage() != nil {
			member.StartProbe(l.now)
		}
	}
	return l
}

func (l *watchLocator) locateKey(ctx context.Context, key []byte) watch.Location {
	entry := l.client.findRange(key, RouteNearest)
	if entry.RangeID == 0 && !l.hasLookupFailed {
		ctx, cancel := context.WithTimeout(ctx, watchLookupTimeout)
		defer cancel()
		loaded, requestErr := l.client.loadRange(ctx, key, RouteNearest)
		entry, l.hasLookupFailed = cmp.Or(loaded, entry), requestErr != nil
	}
	location := watch.Location{End: entry.Span.End}
	for _, nodeID := range entry.GetReplicas() {
		if _, isKnown := l.ranks[nodeID]; isKnown {
			location.NodeIDs = append(location.NodeIDs, nodeID)
		}
	}
	slices.SortStableFunc(location.NodeIDs, func(a, b NodeID) int { return cmp.Compare(l.ranks[a], l.ranks[b]) })
	if len(location.NodeIDs) > 0 && !l.client.nodes.FindNode(location.NodeIDs[0]).GetLocation().IsInRegion {
		location.IsFallback = true
		l.client.directory.RefreshRange(key, l.now)
	}
	return location
}
