package router

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// Bounds on one page of a scan.
const (
	DefaultScanLimit = 1000
	MaxScanLimit     = meta.MaxRequestKeys
	// maxPageBytes of keys and values keep an encoded page below gRPC's default limit of 4 MiB.
	maxPageBytes = 3 << 20
	// maxPageRanges bounds the work for a page of mostly empty ranges.
	maxPageRanges = 4096
	// maxBatchRanges bounds the ranges read at once, and minPartBytes is the least byte limit for each.
	maxBatchRanges = 256
	minPartBytes   = 64 << 10
)

// ScanRequest selects the keys of a scan: those with Prefix, or those in [Start, End).
// An empty End is the end of the keyspace, so the zero value selects all keys.
//
// The first page of a strong or bounded scan needs a timestamp from every range of the interval,
// so its cost grows with their number whatever Limit is.
type ScanRequest struct {
	Prefix     []byte
	Start, End []byte
	// Limit is the most items in a page: by default DefaultScanLimit, at most MaxScanLimit.
	Limit int
	// Cursor is that of the previous page. It holds the direction, and overrides the times of ReadOptions.
	Cursor string
	// Reverse returns the same keys in descending order.
	Reverse bool
	// KeysOnly returns items without values.
	KeysOnly bool
}

// Scan implements client.Client.Scan.
func (c *Client) Scan(ctx context.Context, request ScanRequest, options ReadOptions) iter.Seq2[Item, error] {
	return IterateItems(request, func(request ScanRequest) (ReadResult, error) { return c.ScanPage(ctx, request, options) })
}

// IterateItems yields the items of first and of the pages that follow it.
func IterateItems(first ScanRequest, readPage func(ScanRequest) (ReadResult, error)) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for request := first; ; {
			page, err := readPage(request)
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if request.Cursor = page.Cursor; page.Cursor == "" {
				return
			}
		}
	}
}

// ScanPage implements client.Client.ScanPage.
func (c *Client) ScanPage(ctx context.Context, request ScanRequest, options ReadOptions) (ReadResult, error) {
	result, err := c.runMultiRead(ctx, &options, func(ctx context.Context) (ReadResult, *Error) {
		page, err := c.beginPage(ctx, &request, &options)
		if err != nil {
			return ReadResult{}, err
		}
		err = page.readWithinLimit()
		page.result.source = page.readGeneration
		return page.result, err
	})
	if err != nil {
		return ReadResult{}, AddContextError(ctx, exportError(err))
	}
	return result, nil
}

// GetScanSpan returns a copy of the interval that r selects.
func GetScanSpan(r *ScanRequest) (meta.Span, *Error) {
	span := meta.Span{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End)}
	if len(r.Prefix) > 0 {
		if len(r.Start) > 0 || len(r.End) > 0 {
			return span, meta.NewError(meta.CodeInvalidArgument, "prefix excludes start and end")
		}
		span = meta.NewPrefixSpan(r.Prefix)
	}
	return span, span.Validate()
}

// pageRead is the state of one ScanPage.
type pageRead struct {
	// historyMark is that of the request's cursor, and then that of the next.
	historyMark hlc.HistoryMark

	*multiRead
	// span is what has not been read.
	span      meta.Span
	limit     int
	isReverse bool
	output    meta.ScanOutput
	result    ReadResult
	// byteCount is the size of the keys and values in result. Only the first item may take it beyond maxBytes.
	byteCount, maxBytes int
	// rangeCount counts the ranges that were read to their end.
	rangeCount int
	isComplete bool
	lastBatch  batchSample
	// splitKey is the boundary at which a part of a reverse scan was last cut, or nil.
	splitKey []byte
}

// batchSample describes the parts of a batch that a page has collected.
type batchSample struct {
	partCount, rowCount, maxPartRowCount int
	// isWithinRange is true if the last part stopped early.
	isWithinRange bool
	// hasRefusedPart is true if the part after the last one was refused.
	hasRefusedPart bool
}

func (c *Client) beginPage(ctx context.Context, request *ScanRequest, options *ReadOptions) (*pageRead, *Error) {
	if request.Limit < 0 || request.Limit > MaxScanLimit {
		return nil, meta.NewError(meta.CodeInvalidArgument, "limit is %d, expected 1 to %d", request.Limit, MaxScanLimit)
	}
	span, err := GetScanSpan(request)
	if err != nil {
		return nil, err
	}
	// A cursor names the cluster, and a gateway has no topology before its first call.
	if c.GetTopology() == nil {
		if err := c.directory.LoadTopology(ctx); err != nil {
			return nil, err
		}
	}
	multi, err := c.beginMultiRead(ctx, options)
	if err != nil {
		return nil, err
	}
	multi.mayBeGathered = true
	page := &pageRead{multiRead: multi, span: span, limit: cmp.Or(request.Limit, DefaultScanLimit), isReverse: request.Reverse}
	if request.KeysOnly {
		page.output = meta.OutputKeys
	}
	if request.Cursor != "" {
		cursor, err := decodeCursor(request.Cursor)
		switch {
		case err != nil:
			return nil, err
		case cursor.clusterID != c.GetTopology().GetClusterId():
			return nil, meta.NewError(meta.CodeHistoryCollected, "the scan began in another cluster, %.64q; start the scan again", cursor.clusterID)
		case !span.ContainsSpan(cursor.span):
			return nil, meta.NewError(meta.CodeInvalidArgument, "cursor belongs to a scan of other keys")
		case request.Reverse && !cursor.isReverse:
			return nil, meta.NewError(meta.CodeInvalidArgument, "cursor belongs to a scan without reverse")
		case options.Timestamp != 0 && options.Timestamp != cursor.timestamp:
			return nil, meta.NewError(meta.CodeInvalidArgument, "timestamp %s differs from the cursor's, %s", options.Timestamp, cursor.timestamp)
		}
		page.span, page.generation, page.hasGeneration = cursor.span, cursor.generation, true
		page.historyMark = cursor.historyMark
		multi.plan.mode, multi.plan.timestamp, multi.plan.isFresh = meta.ReadExact, cursor.timestamp, false
		multi.plan.measurement = stalenessMeasurement{}
		page.isReverse = cursor.isReverse
	}
	return page, nil
}

// readWithinLimit limits the scans of a gateway's callers by their memory.
func (p *pageRead) readWithinLimit() *Error {
	reply, err := p.beginReply(budget.ReplyToScan, p.limit)
	if err != nil {
		return err
	}
	if p.maxBytes = reply.reservePage(); reply.caller == nil {
		return p.readRanges()
	}
	err = p.readOrShorten()
	reply.endReply(&p.result, p.byteCount, err)
	return err
}

// readOrShorten is readRanges, except that a page whose rows exceed the memory ends with those that it has, or with a few.
func (p *pageRead) readOrShorten() *Error {
	err := p.readRanges()
	switch {
	case err == nil || !isMemoryExhausted(err):
		return err
	case len(p.result.Items) > 0:
		p.endBefore(p.span.Start)
		return nil
	case p.maxBytes > minPageBytes:
		p.maxBytes = minPageBytes
		return p.readOrShorten()
	}
	return err
}

// getFreeBytes returns how many more bytes of keys and values the page may take. A shortened one also counts the overhead of its items.
func (p *pageRead) getFreeBytes() int {
	if p.maxBytes < maxPageBytes {
		return p.maxBytes - p.byteCount - itemOverheadBytes*len(p.result.Items)
	}
	return p.maxBytes - p.byteCount
}

// readRanges fills the page. It starts with one range, and then reads as many at once as the rows so far suggest.
func (p *pageRead) readRanges() *Error {
	defer func() { p.memory.Release(p.heldBytes) }()
	if p.limit >= dataprotocol.MaxSmallReadRows {
		defer p.beginAdmission()()
	}
	for width, maxWidth := 1, maxBatchRanges; !p.isComplete; width = min(p.estimateWidth(), maxWidth) {
		p.memory.Charge(p.byteCount - p.heldBytes)
		p.heldBytes = p.byteCount
		spans, hasRest, err := p.listNextSpans(width)
		if err != nil {
			return err
		}
		// Within one range, the replica chooses the timestamp as it reads.
		if hasRest {
			if err := p.resolveTimestamp([]meta.Span{p.span}); err != nil {
				return err
			}
		}
		// The row after the last one of the page shows that more remain, and where.
		// A part that stops early wastes those after it, so each may take twice its share of the bytes.
		missingBytes := p.getFreeBytes()
		parts := newScanParts(spans, p.limit+1-len(p.result.Items), max(min(2*missingBytes/len(spans), missingBytes), min(minPartBytes, p.maxBytes)))
		for i := range parts {
			parts[i].isOptional = len(parts) > 1
			parts[i].request.IsReverse, parts[i].request.Output = p.isReverse, p.output
		}
		if err := p.runParts(parts); err != nil {
			return err
		}
		for i := range parts {
			if part := &parts[i]; part.callerMemory != nil && cap(part.inlineBuffer) > minPageBytes {
				part.callerMemory.AddRowBuffer(part.inlineBuffer)
			}
		}
		if isValid, err := p.adoptTimestamp(&parts[0], p.span); err != nil {
			return err
		} else if !isValid {
			continue
		}
		if err := p.collectParts(parts); err != nil {
			return err
		}
		if p.lastBatch.hasRefusedPart {
			// Each part returns a whole row whatever its byte limit, so the batch itself may have caused the overload.
			maxWidth = max(len(parts)/4, 1)
		}
	}
	return nil
}

// listNextSpans returns the parts of the span in the next maxCount ranges.
func (p *pageRead) listNextSpans(maxCount int) (spans []meta.Span, hasRest bool, err *Error) {
	if p.splitKey != nil && p.span.EndsAfter(p.splitKey) {
		spans, _, err = p.splitSpanReverse(meta.Span{Start: p.splitKey, End: p.span.End}, maxCount)
		return spans, true, err
	}
	if p.isReverse {
		return p.splitSpanReverse(p.span, maxCount)
	}
	spans, restStart, err := p.splitSpan(p.span, maxCount)
	return spans, restStart != nil, err
}

// estimateWidth returns how many ranges probably complete the page. The width grows by at most a constant factor
// per batch, because the rows so far may be a poor sample: a page can start at the last key of a large range.
func (p *pageRead) estimateWidth() int {
	sample := p.lastBatch
	if sample.isWithinRange || sample.hasRefusedPart {
		return 1
	}
	rowCount, maxWidth := len(p.result.Items), min(max(4*p.rangeCount-2, 1), maxBatchRanges)
	if sample.rowCount == 0 {
		return maxWidth
	}
	// The mean part sets the width for the row limit, since each underestimate costs a round trip.
	// The largest sets that for the byte limit, since a part that exceeds its share of the bytes stops early.
	widthForRows := (p.limit-rowCount)*sample.partCount/sample.rowCount + 1
	widthForBytes := p.getFreeBytes()*rowCount/p.byteCount/sample.maxPartRowCount + 1
	return min(widthForRows, widthForBytes, maxWidth)
}

// collectParts takes the rows of parts up to the first part that stopped early.
func (p *pageRead) collectParts(parts []readPart) *Error {
	sample := &p.lastBatch
	*sample = batchSample{}
	for i := range parts {
		part, previousRowCount := &parts[i], len(p.result.Items)
		if sample.hasRefusedPart = part.isRefused; part.isRefused {
			break
		}
		if sample.isWithinRange = p.isReverse && !bytes.Equal(part.request.Span.End, part.spanEnd); sample.isWithinRange {
			// The range has split, so the part lacks the rows that come first.
			p.isRetried, p.splitKey = true, part.request.Span.End
			break
		}
		if err := cmp.Or(p.checkGeneration(part.reply.Generation), p.client.advanceHistoryMark(&p.historyMark, p.generation)); err != nil {
			return err
		}
		p.addServedBy(&p.result, part)
		if err := p.collectItems(part); err != nil || p.isComplete {
			return err
		}
		partRowCount := len(p.result.Items) - previousRowCount
		sample.partCount++
		sample.rowCount += partRowCount
		sample.maxPartRowCount = max(sample.maxPartRowCount, partRowCount)
		if sample.isWithinRange = part.resumeKey != nil; sample.isWithinRange {
			if p.isReverse {
				p.span.End = bytes.Clone(p.span.End) // The next request can outlive the buffers of the page.
			} else {
				p.span.Start = part.resumeKey
			}
			break
		}
		p.rangeCount++
		if p.isReverse {
			p.span.End, p.isComplete = part.request.Span.Start, len(part.request.Span.Start) == 0
		} else {
			p.span.Start, p.isComplete = part.spanEnd, len(part.spanEnd) == 0
		}
		if p.isComplete {
			return nil
		}
	}
	if p.isComplete = !p.span.EndsAfter(p.span.Start); !p.isComplete && (p.getFreeBytes() <= 0 || p.rangeCount >= maxPageRanges) {
		p.endBefore(p.span.Start)
	}
	return nil
}

func (p *pageRead) collectItems(part *readPart) *Error {
	for isFirst := true; len(part.reply.Rows) > 0; isFirst = false {
		encodedBytes := len(part.reply.Rows)
		item, err := part.takeItem()
		if err != nil {
			return err
		}
		if len(p.result.Items) == p.limit || len(p.result.Items) > 0 && len(item.Key)+len(item.Value) > p.getFreeBytes() {
			p.endBefore(item.Key)
			return nil
		}
		if isFirst {
			expectedRows := encodedBytes/(encodedBytes-len(part.reply.Rows)) + 1
			if expectedRows > p.limit/8 {
				expectedRows = p.limit // Growing again for each further part would leave more garbage.
			}
			p.result.Items = slices.Grow(p.result.Items, min(expectedRows, p.limit-len(p.result.Items)))
		}
		if p.isReverse {
			p.span.End = item.Key
		}
		if p.output == meta.OutputKeys {
			item.Value = nil
		}
		p.result.Items = append(p.result.Items, item)
		p.byteCount += len(item.Key) + len(item.Value)
	}
	return nil
}

// endBefore completes the page, with a cursor that continues at key.
func (p *pageRead) endBefore(key []byte) {
	if p.isComplete = true; !p.isReverse {
		p.span.Start = key
	}
	p.result.Cursor = scanCursor{p.plan.timestamp, p.span, p.generation, p.client.GetTopology().GetClusterId(), p.isReverse, p.historyMark}.encodeCursor()
}
