package router

import (
	"context"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// A node corrects a cache entry that has misrouted a request. Nothing corrects one that decides a refusal or a boundary,
// so a call reloads such entries first.

// rangeReload replaces cache entries from a current directory, with one request per page.
type rangeReload struct {
	read        *multiRead
	loadedSpans []meta.Span
}

// reloadRange fetches the page that starts at key, unless an earlier page has covered key. It does nothing if r is nil.
func (r *rangeReload) reloadRange(key []byte) *Error {
	if r == nil || slices.ContainsFunc(r.loadedSpans, func(span meta.Span) bool { return span.ContainsKey(key) }) {
		return nil
	}
	client := r.read.client
	ctx, cancel := context.WithTimeout(r.read.ctx, r.read.plan.deadline.Sub(client.time.ReadMonotonic()))
	defer cancel()
	page, err := client.directory.FetchCurrentRanges(ctx, key)
	if count := len(page); count > 0 {
		r.loadedSpans = append(r.loadedSpans, meta.Span{Start: key, End: page[count-1].Descriptor.Span.End})
	}
	return err
}

// confirmRanges has the leaseholders of spans correct their cache entries. Each cached boundary within spans
// has then been a boundary at some time since the call, which the directory cannot ensure, because it lags.
func (c *Client) confirmRanges(ctx context.Context, spans []meta.Span) *Error {
	read, err := c.beginMultiRead(ctx, &ReadOptions{})
	if err != nil {
		return err
	}
	read.checksRanges = true
	return read.resolveTimestamp(slices.Clone(spans))
}
