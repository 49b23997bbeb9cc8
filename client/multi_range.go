package client

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/rangecache"
)

// maxResolveRanges is how many ranges are asked for a timestamp at once.
const maxResolveRanges = 16 << 10

// multiRead is a read of several ranges at one timestamp. It runs on the caller's goroutine,
// in batches of concurrent per-range calls.
type multiRead struct {
	client *Client
	ctx    context.Context //nolint:containedctx // A multiRead lives for one call.
	plan   readPlan
	// isRetried is true if some range took more than one attempt to resolve the timestamp, or keys were regrouped.
	isRetried bool
}

func (c *Client) beginMultiRead(ctx context.Context, options *ReadOptions) (*multiRead, *Error) {
	if ctx.Err() != nil {
		return nil, errCanceled
	}
	now := c.time.ReadMonotonic()
	plan, err := c.planRead(options, now, c.getDeadline(ctx, now))
	return &multiRead{client: c, ctx: ctx, plan: plan}, err
}

func (m *multiRead) findRange(key []byte) (*rangecache.Entry, *Error) {
	if entry := m.client.findRange(key, m.plan.route); entry.RangeID != 0 {
		return entry, nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, m.plan.deadline.Sub(m.client.time.ReadMonotonic()))
	defer cancel()
	return m.client.loadRange(ctx, key, m.plan.route)
}

// splitSpan returns the parts of span in its first maxCount ranges, and the start of the rest, or nil.
func (m *multiRead) splitSpan(span meta.Span, maxCount int) (spans []meta.Span, restStart []byte, err *Error) {
	for len(spans) < maxCount {
		entry, err := m.findRange(span.Start)
		if err != nil {
			return nil, nil, err
		}
		if entry.Span.ContainsSpan(span) {
			return append(spans, span), nil, nil
		}
		spans = append(spans, meta.Span{Start: span.Start, End: entry.Span.End})
		span.Start = entry.Span.End
	}
	return spans, span.Start, nil
}

// resolveTimestamp turns a strong or bounded plan into an exact one that suits all keys of spans. Strong: the highest
// timestamp that their leaseholders choose. Bounded: the lowest that their nearest replicas have closed.
// Each replica confirms that it holds its whole part, so a split cannot hide a range from the result.
func (m *multiRead) resolveTimestamp(spans []meta.Span) *Error {
	if m.plan.mode == meta.ReadExact {
		return nil
	}
	var resolved Timestamp
	for len(spans) > 0 {
		var batchSpans []meta.Span
		for len(spans) > 0 && len(batchSpans) < maxResolveRanges {
			last := &spans[len(spans)-1]
			pieces, restStart, err := m.splitSpan(*last, maxResolveRanges-len(batchSpans))
			if err != nil {
				return err
			}
			batchSpans = append(batchSpans, pieces...)
			if last.Start = restStart; restStart == nil {
				spans = spans[:len(spans)-1]
			}
		}
		parts := newScanParts(batchSpans, 0, 0)
		if err := m.runParts(parts); err != nil {
			return err
		}
		for i := range parts {
			part := &parts[i]
			if resolved == 0 || (m.plan.mode == meta.ReadStrong) == (part.reply.Timestamp > resolved) {
				resolved = part.reply.Timestamp
			}
			m.isRetried = m.isRetried || part.attemptCount > 1
			if end := part.request.Span.End; !bytes.Equal(end, part.spanEnd) {
				spans = append(spans, meta.Span{Start: end, End: part.spanEnd})
			}
		}
	}
	m.plan.mode, m.plan.timestamp = meta.ReadExact, resolved
	return nil
}

// runParts runs parts concurrently. It returns at the first error other than errRangeSplit.
// After an error, parts must not be touched, because some may still be in flight.
func (m *multiRead) runParts(parts []readPart) *Error {
	current := &partBatch{client: m.client, finished: make(chan struct{})}
	defer current.releaseMemory()
	if err := current.reserveMemory(len(parts) * callOverheadBytes); err != nil {
		return err
	}
	now := m.client.time.ReadMonotonic()
	if now >= m.plan.deadline {
		return meta.NewError(meta.CodeUnavailable, "the read did not cover all its ranges before its timeout")
	}
	current.remainingCount.Store(int32(len(parts)))
	for i := range parts {
		parts[i].batch, parts[i].receiver = current, &parts[i]
		parts[i].startCall(m.client, &m.plan, now, current.finished)
	}
	if !waitForCall(m.ctx, current.finished) {
		current.finishBatch(errCanceled)
	}
	return current.err
}

// addServedBy records who answered a part.
func (m *multiRead) addServedBy(result *ReadResult, part *readPart) {
	servedBy := part.getServedBy()
	servedBy.IsFirstAttempt = servedBy.IsFirstAttempt && !m.isRetried
	if count := len(result.ServedBy); count == 0 || result.ServedBy[count-1] != servedBy {
		result.ServedBy = append(result.ServedBy, servedBy)
	}
	result.ReadTimestamp = part.reply.Timestamp
}

// partBatch tracks concurrent parts.
type partBatch struct {
	client         *Client
	remainingCount atomic.Int32
	finishOnce     sync.Once
	// finished is closed after err is set.
	finished chan struct{}
	err      *Error

	mutex         sync.Mutex
	reservedBytes int
	isReleased    bool
}

func (b *partBatch) finishBatch(cause *Error) {
	b.finishOnce.Do(func() {
		b.err = cause
		close(b.finished)
	})
}

func (b *partBatch) finishPart() {
	if b.remainingCount.Add(-1) == 0 {
		b.finishBatch(nil)
	}
}

func (b *partBatch) reserveMemory(byteCount int) *Error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isReleased {
		return errCanceled
	}
	err := b.client.reserveMemory(byteCount)
	if err == nil {
		b.reservedBytes += byteCount
	}
	return err
}

func (b *partBatch) releaseMemory() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	b.client.memory.Release(b.reservedBytes)
}

// readPart is one range's share of a multiRead. After success, reply.Rows is its own copy.
type readPart struct {
	readCall
	batch     *partBatch
	resumeKey []byte
	// isSplit is true if the part's keys must be regrouped.
	isSplit bool
}

func newScanParts(spans []meta.Span, rowLimit, byteLimit int) []readPart {
	parts := make([]readPart, len(spans))
	for i, span := range spans {
		parts[i].request.Read = meta.Read{IsScan: true, Span: span, RowLimit: rowLimit, ByteLimit: byteLimit}
	}
	return parts
}

func (p *readPart) receiveRows() error {
	// Small replies are covered by callOverheadBytes.
	if size := len(p.reply.Rows); size > callOverheadBytes {
		if err := p.batch.reserveMemory(size); err != nil {
			p.batch.finishBatch(err)
			return nil
		}
	}
	p.resumeKey = p.getResumeKey()
	if !p.target.isInProcess || len(p.inlineBuffer) == 0 {
		p.reply.Rows = slices.Clone(p.reply.Rows)
	}
	p.batch.finishPart()
	return nil
}

func (p *readPart) receiveError(cause *Error) {
	if p.isSplit = cause == errRangeSplit; p.isSplit {
		p.batch.finishPart()
	} else {
		p.batch.finishBatch(cause)
	}
}

// takeItem consumes the first of the part's rows.
func (p *readPart) takeItem() (Item, *Error) {
	row, err := p.reply.Rows.TakeRow()
	if err != nil {
		return Item{}, meta.NewError(meta.CodeUnavailable, "rows of node %d: %v", p.target.id, err)
	}
	return Item(row), nil
}
