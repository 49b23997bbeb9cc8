package router

import (
	"bytes"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// maxResolveParts is how many ranges are asked for a timestamp separately at once.
	maxResolveParts = 16 << 10
	// minResolveGroupRanges is the mean number of ranges per node from which a read asks nodes instead of ranges.
	// A range that its node skips then costs one more round trip.
	minResolveGroupRanges = 8
	// resolveRangeBytes is what a resolveCall is charged for each range.
	resolveRangeBytes = 48
)

// resolveTimestamp turns a strong or bounded plan into an exact one that suits all keys of spans. Strong: the highest
// timestamp that their leaseholders choose. Bounded: the lowest that their nearest replicas have closed.
// Each replica confirms that it holds its whole part, so a split cannot hide a range from the result.
func (m *multiRead) resolveTimestamp(spans []meta.Span) *Error {
	if m.plan.mode == meta.ReadExact {
		return nil
	}
	remainingSpans, err := m.resolveByNode(spans)
	if err == nil {
		err = m.resolveByRange(remainingSpans)
	}
	if err == nil {
		m.plan.mode, m.plan.timestamp = meta.ReadExact, m.resolved
	}
	return err
}

// adoptTimestamp makes the plan exact after a part that was sent for all of span. It returns false if the part has to be repeated.
func (m *multiRead) adoptTimestamp(part *readPart, span meta.Span) (isValid bool, err *Error) {
	if m.plan.mode == meta.ReadExact {
		return true, nil
	}
	if !bytes.Equal(part.request.Span.End, span.End) {
		// The range has split, so its timestamp does not hold for the whole span.
		m.isRetried = true
		return false, m.resolveTimestamp([]meta.Span{span})
	}
	m.plan.mode, m.plan.timestamp = meta.ReadExact, part.reply.Timestamp
	return true, nil
}

func (m *multiRead) mergeTimestamp(timestamp Timestamp) {
	if m.resolved == 0 || (m.plan.mode == meta.ReadStrong) == (timestamp > m.resolved) {
		m.resolved = timestamp
	}
}

// resolveByRange sends a read without rows to each range of spans.
// It keeps their order, so that the directory page that one of them fetches also covers the following ones.
func (m *multiRead) resolveByRange(spans []meta.Span) *Error {
	for len(spans) > 0 {
		batchSpans, rest, err := m.splitSpans(spans, maxResolveParts)
		if spans = rest; err != nil {
			return err
		}
		if batchSpans = m.alignSpansToKeys(batchSpans); len(batchSpans) == 0 {
			continue
		}
		parts := newScanParts(batchSpans, 0, 0)
		for i := range parts {
			parts[i].mayBeOutdated = m.checksRanges
		}
		if err := m.runParts(parts); err != nil {
			return err
		}
		for i := range parts {
			part := &parts[i]
			m.mergeTimestamp(part.reply.Timestamp)
			m.isRetried = m.isRetried || part.attemptCount > 1
			if end := part.request.Span.End; !bytes.Equal(end, part.spanEnd) {
				spans = append(spans, meta.Span{Start: end, End: part.spanEnd})
			}
		}
	}
	return nil
}

// alignSpansToKeys moves the start of each span of a get to its first key, and drops a span that has none.
// A client with prefixes sees range bounds between them, where a node neither finds the right range nor permits a read.
func (m *multiRead) alignSpansToKeys(spans []meta.Span) []meta.Span {
	if m.sortedKeys == nil {
		return spans
	}
	aligned := spans[:0]
	for _, span := range spans {
		if index, _ := slices.BinarySearchFunc(m.sortedKeys, span.Start, bytes.Compare); index < len(m.sortedKeys) && span.EndsAfter(m.sortedKeys[index]) {
			aligned = append(aligned, meta.Span{Start: m.sortedKeys[index], End: span.End})
		}
	}
	return aligned
}

// resolveByNode asks each node about many of its ranges at once, and returns the parts of spans that this has not covered.
func (m *multiRead) resolveByNode(spans []meta.Span) ([]meta.Span, *Error) {
	calls, rangeCount, err := m.groupRanges(spans)
	if err != nil || rangeCount < minResolveGroupRanges*len(calls) {
		return spans, err
	}
	m.checksRanges = true // A node skips a range whose version differs.
	err = m.runBatch(len(calls), rangeCount*resolveRangeBytes, func(index int, batch *partBatch) {
		resolve := calls[index]
		resolve.batch, resolve.call = batch, m.plan.newCall(m.client, resolve, resolve.getSpan(0).Start, batch.startedAt, batch.finished)
		resolve.dispatchAttempt(batch.startedAt)
	})
	if err != nil {
		if now := m.client.time.ReadMonotonic(); now >= m.plan.deadline && m.plan.needsLeaseholder() {
			// A node that is too slow to answer has usually lost its leases.
			m.client.directory.RefreshSpan(meta.Span{Start: spans[0].Start, End: spans[len(spans)-1].End}, now)
		}
		return nil, err
	}
	var skippedSpans []meta.Span
	for _, resolve := range calls {
		if len(resolve.result.SkippedIndexes) < len(resolve.parts) {
			m.mergeTimestamp(resolve.result.Timestamp)
		}
		m.isRetried = m.isRetried || resolve.attemptCount > 1
		for _, index := range resolve.result.SkippedIndexes {
			skippedSpans = append(skippedSpans, resolve.getSpan(index))
		}
	}
	return skippedSpans, nil
}

// groupRanges returns calls for all ranges of spans. The ranges of a call have the same first choice of a replica, or none.
func (m *multiRead) groupRanges(spans []meta.Span) (calls []*resolveCall, rangeCount int, err *Error) {
	now := m.client.time.ReadMonotonic()
	router, openCalls := m.plan.newCall(m.client, nil, nil, now, nil), map[*connection.Node]*resolveCall{}
	for i := range spans {
		for rest := spans[i]; ; rest.Start = router.entry.Span.End {
			if router.entry, err = m.findRange(rest.Start); err != nil {
				return nil, 0, err
			}
			router.retry.Round = retrypolicy.Round{}
			target := router.chooseTarget(now)
			resolve := openCalls[target]
			if resolve == nil || len(resolve.parts) == meta.MaxResolveRanges {
				resolve = &resolveCall{request: meta.Resolve{Mode: m.plan.mode, Timestamp: m.plan.timestamp, TrustsLease: m.plan.trustsLease}}
				openCalls[target], calls = resolve, append(calls, resolve)
			}
			resolve.addRange(router.entry, &spans[i])
			if rangeCount++; router.entry.Span.ContainsSpan(rest) {
				break
			}
		}
	}
	return calls, rangeCount, nil
}

// resolveCall is routed like a read of its first range. Whichever node answers skips the ranges that are not its own.
type resolveCall struct {
	call
	batch   *partBatch
	request meta.Resolve
	// parts[i] stands for request.Ranges[i].
	parts  []spanPart
	result meta.ResolveResult
}

// spanPart is the intersection of a range and a span of the read.
type spanPart struct {
	entry *rangecache.Entry
	span  *meta.Span
}

func (r *resolveCall) addRange(entry *rangecache.Entry, span *meta.Span) {
	r.request.Ranges = append(r.request.Ranges, meta.RangeVersion{RangeID: entry.RangeID, Version: entry.DescriptorVersion})
	r.parts = append(r.parts, spanPart{entry, span})
}

func (r *resolveCall) getSpan(index int) meta.Span {
	span, bounds := *r.parts[index].span, r.parts[index].entry.Span
	if bytes.Compare(bounds.Start, span.Start) > 0 {
		span.Start = bounds.Start
	}
	if !bounds.ContainsSpan(span) {
		span.End = bounds.End
	}
	return span
}

func (*resolveCall) prepareAttempt() *Error             { return nil }
func (*resolveCall) runInline(LocalNode) ([]byte, bool) { return nil, false }

func (r *resolveCall) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	return dataprotocol.AppendResolve(buffer, callID, &r.request)
}

func (r *resolveCall) handleSuccess(frame dataprotocol.Frame) (err error) {
	if frame.Kind != dataprotocol.KindResolved {
		return wire.ErrMalformed
	}
	if r.result, err = dataprotocol.DecodeResolved(frame.Body, len(r.parts)); err == nil {
		r.batch.finishPart()
	}
	return err
}

func (r *resolveCall) failCall(cause *Error) { r.batch.finishBatch(cause) }
