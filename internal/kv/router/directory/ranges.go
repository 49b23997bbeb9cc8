package directory

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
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

const (
	maxReplicaSearchInterval = 5 * time.Second
	// spanPageTimeout bounds each page of RefreshSpan.
	spanPageTimeout = 5 * time.Second
)

// VisitPages passes up to limit ranges of span to visit, and caches them. applyTimeout bounds the request for each page.
func (d *Directory) VisitPages(
	ctx context.Context, applyTimeout func(context.Context) (context.Context, context.CancelFunc), span meta.Span, limit int, visit func([]meta.RangeInfo),
) *meta.Error {
	for key := span.Start; limit > 0 && span.EndsAfter(key); {
		pageCtx, cancel := applyTimeout(ctx)
		fetched, err := d.fetchRanges(pageCtx, key, min(limit, listPageRanges), acceptOutdated)
		cancel()
		if err != nil {
			return err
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

// ReplaceEntry fetches the descriptor of key, and the topology if it names a new node. cached is the empty or doubtful entry.
// If a replica has rejected it, a current directory replaces it even with a lower generation.
// Concurrent calls mostly find that an earlier one's page has replaced theirs.
func (d *Directory) ReplaceEntry(ctx context.Context, key []byte, cached *rangecache.Entry, isRejected bool) *meta.Error {
	select {
	case d.loadTokens <- struct{}{}:
		defer func() { <-d.loadTokens }()
	case <-ctx.Done():
		return meta.NewError(meta.CodeUnavailable, "the directory did not answer in time")
	}
	if d.config.Nodes.GetTopology() == nil {
		return d.LoadTopology(ctx)
	}
	isUnchanged := func() bool { return getRangeVersion(d.config.Ranges.Find(key)) == getRangeVersion(cached) }
	if isUnchanged() && (!isRejected || !d.unchanged.containsEntry(cached, d.config.Time.ReadMonotonic())) {
		page, err := d.fetchRanges(ctx, key, missPageRanges, acceptOutdated)
		if isRejected && isUnchanged() && page.contradictsEntry(key, cached) {
			d.config.Ranges.Replace(page.ranges[0])
		} else if isUnchanged() {
			d.unchanged.addEntry(cached, d.config.Time.ReadMonotonic())
		}
		if err != nil {
			return err
		}
	}
	entry := d.config.Ranges.Find(key)
	if entry.RangeID == 0 {
		return meta.NewError(meta.CodeUnavailable, "the directory has no entry for it")
	}
	if slices.ContainsFunc(entry.GetReplicas(), func(nodeID meta.NodeID) bool { return d.config.Nodes.FindNode(nodeID) == nil }) {
		return d.LoadTopology(ctx)
	}
	return nil
}

// RefreshRange asks the directory about key in the background, in case all the cached replicas are gone.
// It passes over members whose copy is outdated. A cache miss does not, because in a cut-off region there are no others.
func (d *Directory) RefreshRange(key []byte, now hlc.Instant) {
	if d.rangeRefresh.tryStart(now) {
		key = bytes.Clone(key)
		go func() {
			defer d.rangeRefresh.markFinished()
			// On failure the calls that need the descriptor ask again.
			_, _ = d.fetchRanges(d.config.Lifetime, key, refreshPageRanges, skipOutdated)
		}()
	}
}

// RefreshSpan asks the directory about all ranges of span in the background.
func (d *Directory) RefreshSpan(span meta.Span, now hlc.Instant) {
	if d.spanRefresh.tryStart(now) {
		go func() {
			defer d.spanRefresh.markFinished()
			// On failure the reads that need the descriptors ask again.
			_ = d.VisitPages(d.config.Lifetime, applyPageTimeout, span, math.MaxInt, func([]meta.RangeInfo) {})
		}()
	}
}

func applyPageTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(WithRepeats(ctx), spanPageTimeout)
}

// SearchLocalReplicas asks the directory in the background about the ranges from startKey on, if the client's region has nodes.
// A read-only region gains its replicas without a change that makes the cached ones refuse a read.
func (d *Directory) SearchLocalReplicas(startKey []byte, now hlc.Instant) {
	if len(d.config.Nodes.ListRegionNodes()) > 0 && d.replicaSearch.tryStart(now) {
		go func() {
			defer d.replicaSearch.markFinished()
			// On failure the next read that leaves the region asks again.
			_, _ = d.fetchRanges(d.config.Lifetime, startKey, missPageRanges, acceptOutdated)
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
func (d *Directory) fetchRanges(ctx context.Context, startKey []byte, limit int, policy outdatedPolicy) (rangePage, *meta.Error) {
	return CallMembers(ctx, d, func(ctx context.Context, service tidemarkv1.DirectoryClient) (rangePage, error) {
		response, err := d.pages.listRanges(ctx, service, startKey, limit)
		page := rangePage{make([]meta.RangeInfo, min(limit, len(response.GetRanges()))), response.GetIsOutdated()}
		for i := range page.ranges {
			page.ranges[i] = apiconvert.DecodeRange(response.GetRanges()[i])
		}
		d.config.Ranges.Update(page.ranges...)
		if policy == skipOutdated && page.isOutdated {
			err = ErrAskNextMember
		}
		return page, err
	})
}

// FetchCurrentRanges returns the page that starts at key from a member that is not cut off, and caches it.
func (d *Directory) FetchCurrentRanges(ctx context.Context, key []byte) ([]meta.RangeInfo, *meta.Error) {
	page, err := d.fetchRanges(ctx, key, missPageRanges, skipOutdated)
	return page.ranges, err
}

// IsUnchanged reports whether a request within ReloadInterval has left entry as it is. Calls do not wait for another about it.
func (d *Directory) IsUnchanged(entry *rangecache.Entry, now hlc.Instant) bool {
	return d.unchanged.containsEntry(entry, now)
}
