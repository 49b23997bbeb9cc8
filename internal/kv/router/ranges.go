package router

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/retry"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// The sizes of directory pages: after a failed round, after a cache miss, and for listing.
const (
	refreshPageRanges = 32
	missPageRanges    = 512
	listPageRanges    = 4096
)

const maxReplicaSearchInterval = 5 * time.Second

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
	for key := span.Start; limit > 0 && span.EndsAfter(key); {
		pageCtx, cancel := c.applyTimeout(ctx)
		fetched, err := c.directory.fetchRanges(pageCtx, key, min(limit, listPageRanges), acceptOutdated)
		cancel()
		if err != nil {
			return addContextError(ctx, err)
		}
		page := fetched.ranges
		if len(page) == 0 {
			break
		}
		visit(page)
		limit -= len(page)
		end := page[len(page)-1].Descriptor.Span.End
		if len(end) == 0 || bytes.Compare(end, key) <= 0 {
			break
		}
		key = end
	}
	return nil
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
		err := c.directory.replaceEntry(ctx, key, entry, false)
		if err == nil {
			continue
		}
		if err.Code != meta.CodeUnavailable {
			return nil, err
		}
		// Just after a split, the directory may lack the key.
		if retry.SleepFor(ctx, maxCheckInterval) != nil {
			return nil, meta.NewError(meta.CodeUnavailable, "the range of key %.64q is not known: %s", key, err.Message)
		}
	}
	return nil, c.getStopError()
}

// replaceEntry fetches the descriptor of key, and the topology if it names a new node. cached is the empty or doubtful entry.
// If a replica has rejected it, a current directory replaces it even with a lower generation.
// Concurrent calls mostly find that an earlier one's page has replaced theirs.
func (d *directory) replaceEntry(ctx context.Context, key []byte, cached *rangecache.Entry, isRejected bool) *Error {
	select {
	case d.loadTokens <- struct{}{}:
		defer func() { <-d.loadTokens }()
	case <-ctx.Done():
		return meta.NewError(meta.CodeUnavailable, "the directory did not answer in time")
	}
	if d.client.GetTopology() == nil {
		return d.loadTopology(ctx)
	}
	isUnchanged := func() bool { return getRangeVersion(d.client.ranges.Find(key)) == getRangeVersion(cached) }
	if isUnchanged() && (!isRejected || !d.unchanged.containsEntry(cached, d.client.time.ReadMonotonic())) {
		page, err := d.fetchRanges(ctx, key, missPageRanges, acceptOutdated)
		if isRejected && isUnchanged() && page.contradictsEntry(key, cached) {
			d.client.ranges.Replace(page.ranges[0])
		} else if isUnchanged() {
			d.unchanged.addEntry(cached, d.client.time.ReadMonotonic())
		}
		if err != nil {
			return err
		}
	}
	entry := d.client.ranges.Find(key)
	if entry.RangeID == 0 {
		return meta.NewError(meta.CodeUnavailable, "the directory has no entry for it")
	}
	if slices.ContainsFunc(entry.GetReplicas(), func(nodeID NodeID) bool { return d.client.nodes.findNode(nodeID) == nil }) {
		return d.loadTopology(ctx)
	}
	return nil
}

// refreshRange asks the directory about key in the background, in case all the cached replicas are gone.
// It passes over members whose copy is outdated. A cache miss does not, because in a cut-off region there are no others.
func (d *directory) refreshRange(key []byte, now hlc.Instant) {
	if d.rangeRefresh.tryStart(now) {
		key = bytes.Clone(key)
		go func() {
			defer d.rangeRefresh.markFinished()
			// On failure the calls that need the descriptor ask again.
			_, _ = d.fetchRanges(d.client.lifetime, key, refreshPageRanges, skipOutdated)
		}()
	}
}

// refreshSpan asks the directory about all ranges of span in the background.
func (d *directory) refreshSpan(span meta.Span, now hlc.Instant) {
	if d.spanRefresh.tryStart(now) {
		go func() {
			defer d.spanRefresh.markFinished()
			// On failure the reads that need the descriptors ask again.
			_ = d.client.visitRangePages(WithTimeout(d.client.lifetime, DefaultTimeout), span, math.MaxInt, func([]meta.RangeInfo) {})
		}()
	}
}

// searchLocalReplicas asks the directory in the background about the ranges from startKey on, if the client's region has nodes.
// A read-only region gains its replicas without a change that makes the cached ones refuse a read.
func (d *directory) searchLocalReplicas(startKey []byte, now hlc.Instant) {
	if len(d.client.nodes.getRegions()[d.client.config.Region]) > 0 && d.replicaSearch.tryStart(now) {
		go func() {
			defer d.replicaSearch.markFinished()
			// On failure the next read that leaves the region asks again.
			_, _ = d.fetchRanges(d.client.lifetime, startKey, missPageRanges, acceptOutdated)
		}()
	}
}

// outdatedPolicy says what a fetch does after a member has marked its page as outdated.
type outdatedPolicy bool

const (
	acceptOutdated outdatedPolicy = false
	skipOutdated   outdatedPolicy = true
)

// rangePage is one page of the directory.
type rangePage struct {
	ranges     []meta.RangeInfo
	isOutdated bool
}

// contradictsEntry reports whether the page is current, and starts with another descriptor for key than entry has.
func (p rangePage) contradictsEntry(key []byte, entry *rangecache.Entry) bool {
	if p.isOutdated || len(p.ranges) == 0 {
		return false
	}
	listed := rangecache.NewEntry(p.ranges[0])
	return listed.Span.ContainsKey(key) &&
		(listed.RangeID != entry.RangeID || !listed.Span.ContainsSpan(entry.Span) || !slices.Equal(listed.GetReplicas(), entry.GetReplicas()))
}

// fetchRanges returns one page of the directory. It caches every page that it receives.
func (d *directory) fetchRanges(ctx context.Context, startKey []byte, limit int, policy outdatedPolicy) (rangePage, *Error) {
	return callMembers(ctx, d, func(ctx context.Context, service tidemarkv1.DirectoryClient) (rangePage, error) {
		response, err := d.pages.listRanges(ctx, service, startKey, limit)
		page := rangePage{make([]meta.RangeInfo, min(limit, len(response.GetRanges()))), response.GetIsOutdated()}
		for i := range page.ranges {
			page.ranges[i] = apiconvert.DecodeRange(response.GetRanges()[i])
		}
		d.client.ranges.Update(page.ranges...)
		if policy == skipOutdated && page.isOutdated {
			err = errAskNextMember
		}
		return page, err
	})
}
