package router

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
)

// Range is the key interval [Start, End) and its location. An empty End is the end of the keyspace.
type Range struct {
	RangeID    RangeID
	Start, End []byte
	// Leaseholder is a hint, and is zero if unknown.
	Leaseholder NodeID
	// Replicas lists the nodes of the voters.
	Replicas []NodeID
	// NonVoters lists the nodes of the replicas in read-only regions.
	NonVoters []NodeID
}

// ListRanges implements client.Client.ListRanges.
func (c *Client) ListRanges(ctx context.Context, startKey []byte, limit int) ([]Range, error) {
	if limit <= 0 {
		return nil, meta.NewError(meta.CodeInvalidArgument, "limit is %d, expected at least 1", limit)
	}
	var ranges []Range
	err := c.visitRangePages(ctx, meta.Span{Start: startKey}, limit, func(page []meta.RangeInfo) {
		for _, info := range page {
			entry := rangecache.NewEntry(info)
			ranges = append(ranges, Range{
				RangeID: entry.RangeID, Start: bytes.Clone(entry.Span.Start), End: bytes.Clone(entry.Span.End),
				Leaseholder: entry.Leaseholder, Replicas: entry.GetVoters(), NonVoters: info.Descriptor.ListNonVoters(),
			})
		}
	})
	return ranges, err
}

// WarmCache implements client.Client.WarmCache.
func (c *Client) WarmCache(ctx context.Context) error {
	return c.visitRangePages(ctx, meta.Span{}, math.MaxInt, func([]meta.RangeInfo) {})
}

func (c *Client) visitRangePages(ctx context.Context, span meta.Span, limit int, visit func([]meta.RangeInfo)) error {
	return AddContextError(ctx, exportError(c.directory.VisitPages(ctx, c.applyTimeout, span, limit, visit)))
}

// findRange returns what is known about the range of key. Its RangeID is zero if nothing is.
// A gateway also asks its own node, which may have gained a replica since the entry was cached.
func (c *Client) findRange(key []byte, route Route) *rangecache.Entry {
	return c.correctEntry(c.ranges.Find(key), key, route)
}

// correctEntry applies what a gateway's own replicas know to the cache's entry for key.
func (c *Client) correctEntry(entry *rangecache.Entry, key []byte, route Route) *rangecache.Entry {
	if c.gateway == nil || route != RouteLocal && slices.Contains(entry.GetReplicas(), c.homeNodeID) {
		return entry
	}
	info, isLocal := c.gateway.Local.FindRange(key)
	switch {
	case route == RouteLocal && isLocal:
		// The replica answers from what it knows, even if the cache knows of a later split.
		own := rangecache.NewEntry(info)
		return &own
	case route == RouteLocal:
		return &rangecache.Entry{}
	case isLocal && (entry.RangeID == 0 || info.Descriptor.Version > entry.DescriptorVersion) && c.GetTopology() != nil:
		c.ranges.Update(info)
		return c.ranges.Find(key)
	}
	return entry
}

// checkLoadable returns an error if a key that findRange does not know is not to be looked up in the directory.
func (c *Client) checkLoadable(key []byte, route Route) *Error {
	if route == RouteLocal && c.gateway != nil {
		return meta.NewError(meta.CodeNoLocalReplica, "node %d has no replica of the range of key %.64q", c.homeNodeID, key)
	}
	return nil
}

// loadRange is findRange that asks the directory if need be, until ctx ends.
func (c *Client) loadRange(ctx context.Context, key []byte, route Route) (*rangecache.Entry, *Error) {
	for c.lifetime.Err() == nil {
		entry := c.findRange(key, route)
		if entry.RangeID != 0 {
			return entry, nil
		}
		if err := c.checkLoadable(key, route); err != nil {
			return nil, err
		}
		err := c.directory.ReplaceEntry(ctx, key, entry, false)
		if err == nil {
			continue
		}
		if err.Code != meta.CodeUnavailable {
			return nil, err
		}
		// Just after a split, the directory may lack the key.
		if retry.SleepFor(ctx, connection.MaxCheckInterval) != nil {
			return nil, meta.NewError(meta.CodeUnavailable, "the range of key %.64q is not known: %s", key, err.Message)
		}
	}
	return nil, c.getStopError()
}
