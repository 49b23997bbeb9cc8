package router

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/router/directory"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// maxRemeasureCount bounds the restarts of a read of several ranges after errClockCorrected.
const maxRemeasureCount = 2

// runMultiRead runs a read of several ranges, which must start over to change its timestamp: after errClockCorrected, and if it
// is bounded and one replica has collected the timestamp that a lagging one has closed. It then raises the bound in options.
// Replicas can lag by many different times, so only the timeout ends those restarts.
func (c *Client) runMultiRead(ctx context.Context, options *ReadOptions, read func(context.Context) (ReadResult, *Error)) (ReadResult, *Error) {
	startedAt := c.time.ReadMonotonic()
	result, err := read(ctx)
	for count := 0; err != nil; {
		if err.Code == meta.CodeHistoryCollected && options.isBounded() && err.Timestamp > options.MinTimestamp {
			options.MinTimestamp = err.Timestamp
		} else if count++; err != errClockCorrected || count > maxRemeasureCount {
			break
		}
		elapsed := c.time.ReadMonotonic().Sub(startedAt)
		result, err = read(WithTimeout(ctx, c.GetTimeout(ctx, elapsed)-elapsed))
	}
	return result, err
}

// multiRead is a read of several ranges at one timestamp. It runs on the caller's goroutine,
// in batches of concurrent per-range calls.
type multiRead struct {
	client *Client
	ctx    context.Context //nolint:containedctx // A multiRead lives for one call.
	plan   readPlan
	memory memoryAccount
	// startedAt, isLong and hasResults describe the read in the connection.Operation of each batch.
	startedAt          hlc.Instant
	isLong, hasResults bool
	// admission is nil before beginAdmission.
	admission *admission
	// isRetried is true if some range took more than one attempt to resolve the timestamp, or keys were regrouped.
	isRetried bool
	// resolved merges the timestamps that ranges have proposed so far, and is zero before the first.
	resolved Timestamp
	// sortedKeys are the keys of a get, and nil for an interval.
	sortedKeys [][]byte
	// checksRanges makes resolveByRange ask for the current descriptor of each range.
	checksRanges bool
	// mayBeGathered lets the requests wait for others on a busy connection. Scans have no asynchronous form.
	mayBeGathered bool
	// heldBytes is the charge for the rows of earlier batches.
	heldBytes int
	// readGeneration is that of a scan's cursor or of the first part.
	readGeneration
	// nextReloadAt is directory.ReloadInterval after the directory has last failed to replace a remainder.
	nextReloadAt hlc.Instant
}

func (c *Client) beginMultiRead(ctx context.Context, options *ReadOptions) (*multiRead, *Error) {
	if ctx.Err() != nil {
		return nil, errCanceled
	}
	now := c.time.ReadMonotonic()
	plan, err := c.planRead(options, now, c.getDeadline(ctx, now))
	plan.hasProgressTimeout = c.gateway == nil && ctx.Value(progressTimeoutKey{}) != nil
	return &multiRead{client: c, ctx: ctx, plan: plan, memory: c.getAccount(ctx), startedAt: now}, err
}

func (m *multiRead) findRange(key []byte) (*rangecache.Entry, *Error) {
	entry := m.client.findRange(key, m.plan.route)
	if entry.RangeID != 0 && !entry.IsRemainder {
		return entry, nil
	}
	now := m.client.time.ReadMonotonic()
	ctx, cancel := context.WithTimeout(m.ctx, m.plan.deadline.Sub(now))
	defer cancel()
	if entry.RangeID != 0 && now >= m.nextReloadAt && !m.client.directory.IsUnchanged(entry, now) {
		// If the directory fails, the replicas reveal the ranges of a remainder, at one round trip each.
		reloadCtx, cancelReload := context.WithTimeout(ctx, min(probeTimeout, m.plan.deadline.Sub(now)/2))
		defer cancelReload()
		if m.client.directory.ReplaceEntry(reloadCtx, key, entry, false) != nil {
			m.nextReloadAt = m.client.time.ReadMonotonic().Add(directory.ReloadInterval)
		}
	}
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

// splitSpans is splitSpan for several spans, which it modifies. It keeps their order.
func (m *multiRead) splitSpans(spans []meta.Span, maxCount int) (taken, rest []meta.Span, err *Error) {
	for len(spans) > 0 && len(taken) < maxCount {
		parts, restStart, err := m.splitSpan(spans[0], maxCount-len(taken))
		if err != nil {
			return nil, nil, err
		}
		taken = append(taken, parts...)
		if spans[0].Start = restStart; restStart == nil {
			spans = spans[1:]
		}
	}
	return taken, spans, nil
}

// runParts runs parts concurrently. It returns at the first error other than errRangeSplit.
// After an error, parts must not be touched, because some may still be in flight.
func (m *multiRead) runParts(parts []readPart) *Error {
	callerMemory := m.client.findReservation(m.ctx)
	// Of three adjacent spans, one is a whole range.
	m.isLong = m.isLong || len(parts) > 0 && parts[0].request.RowLimit > meta.MaxRequestKeys+1 && (len(parts) > 2 || m.hasResults)
	return m.runBatch(len(parts), 0, func(index int, batch *partBatch) {
		part := &parts[index]
		part.joinBatch(batch, callerMemory)
		part.initializeCall(m.client, &m.plan, batch.startedAt, batch.finished)
		part.admission = m.admission
		part.isSpeculative = part.request.IsScan && part.isOptional && index > 0 && part.request.ByteLimit < meta.MaxValueBytes/2
		part.dispatchAttempt(batch.startedAt)
	})
}

// runBatch starts callCount calls that hold requestBytes besides their overhead, and waits until they finish the batch.
func (m *multiRead) runBatch(callCount, requestBytes int, startCall func(index int, batch *partBatch)) *Error {
	if m.plan.needsLeaseholder() {
		if err := m.client.admitWaitingCall(m.ctx); err != nil {
			return err
		}
	}
	current := &partBatch{client: m.client, memory: m.memory, startedAt: m.client.time.ReadMonotonic(), finished: make(chan struct{})}
	defer current.releaseMemory()
	if err := current.reserveMemory(callCount*callOverheadBytes + requestBytes); err != nil {
		return err
	}
	if current.startedAt >= m.plan.deadline {
		return meta.NewError(meta.CodeUnavailable, "the read did not cover all its ranges before its timeout")
	}
	m.describeOperation(&current.operation)
	current.remainingCount.Store(int32(callCount))
	for index := 0; index < callCount && !current.isFinished(); index++ {
		startCall(index, current)
	}
	if !m.mayBeGathered {
		m.client.nodes.FlushRequests()
	}
	if !waitForResult(m.ctx, current.finished) {
		current.finishBatch(errCanceled)
	}
	if current.err != nil {
		current.operation.Cancel()
	}
	m.hasResults = current.operation.HasResults.Load()
	if m.plan.hasProgressTimeout {
		m.plan.deadline = m.client.nodes.ExtendDeadline(m.plan.deadline)
	}
	return current.err
}

func (m *multiRead) describeOperation(operation *connection.Operation) {
	operation.StartedAt, operation.IsLong, operation.Canceled = m.startedAt, m.isLong, m.ctx.Done()
	operation.HasResults.Store(m.hasResults)
	if !m.plan.hasProgressTimeout {
		operation.Deadline = m.plan.deadline
	}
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
	memory         memoryAccount
	startedAt      hlc.Instant
	remainingCount atomic.Int32
	finishOnce     sync.Once
	operation      connection.Operation
	// finished is closed after err is set.
	finished chan struct{}
	err      *Error

	mutex         sync.Mutex
	reservedBytes int
	isReleased    bool
	// lastCharged starts the list of the parts whose rows are in reservedBytes.
	lastCharged *readPart
}

func (b *partBatch) isFinished() bool {
	select {
	case <-b.finished:
		return true
	default:
		return false
	}
}

// addChargedPart makes a failure of the batch drop the part's rows. A part in flight would otherwise keep those of all others alive.
func (b *partBatch) addChargedPart(part *readPart) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isReleased {
		part.dropRows()
	} else {
		part.previousCharged, b.lastCharged = b.lastCharged, part
	}
}

func (p *readPart) dropRows() { p.reply, p.inlineBuffer = dataprotocol.RowsReply{}, nil }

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
	err := b.client.reserveFrom(b.memory, byteCount)
	if err == nil {
		b.reservedBytes += byteCount
	}
	return err
}

func (b *partBatch) releaseMemory() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	for part := b.lastCharged; part != nil && b.err != nil; part = part.previousCharged {
		part.dropRows()
	}
	b.memory.Release(b.reservedBytes)
}

// readPart is one range's share of a multiRead. After success, reply.Rows is its own copy.
type readPart struct {
	readCall
	batch     *partBatch
	resumeKey []byte
	// previousCharged continues partBatch.lastCharged.
	previousCharged *readPart
	// isSplit is true if the part's keys must be regrouped.
	isSplit bool
	// isOptional is true if the read can ask for the part again in a smaller batch. An overload then sets isRefused, and does not fail the batch.
	isOptional, isRefused bool
}

func newScanParts(spans []meta.Span, rowLimit, byteLimit int) []readPart {
	parts := make([]readPart, len(spans))
	for i, span := range spans {
		parts[i].request.Read = meta.Read{IsScan: true, Span: span, RowLimit: rowLimit, ByteLimit: byteLimit}
	}
	return parts
}

func (p *readPart) joinBatch(batch *partBatch, callerMemory *budget.Reservation) {
	p.batch, p.receiver, p.callerMemory, p.userCall = batch, p, callerMemory, &batch.operation
}

func (p *readPart) receiveRows() error {
	if p.request.IsLarge() {
		p.batch.operation.HasResults.Store(true)
	}
	// Small replies are covered by callOverheadBytes.
	size := len(p.reply.Rows)
	if size > callOverheadBytes {
		if err := p.batch.reserveMemory(size); err != nil {
			p.dropRows()
			p.receiveError(err)
			return nil
		}
	}
	p.resumeKey = p.getResumeKey()
	// Any other buffer belongs to a connection or to a hedge.
	if !startsWithin(p.reply.Rows, p.inlineBuffer) {
		if p.inlineBuffer = nil; p.callerMemory != nil {
			p.inlineBuffer = dataprotocol.TakePageBuffer(&p.request, size)
		}
		p.reply.Rows = append(p.inlineBuffer, p.reply.Rows...)
	}
	if size > callOverheadBytes {
		p.batch.addChargedPart(p)
	}
	p.batch.finishPart()
	return nil
}

// startsWithin reports whether the first byte of part is in the memory of buffer.
func startsWithin(part, buffer []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(part)))-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) < uintptr(len(buffer))
}

func (p *readPart) receiveError(cause *Error) {
	p.isSplit, p.isRefused = cause == errRangeSplit, p.isOptional && p.mayFitSmallerBatch(cause)
	if p.isSplit || p.isRefused {
		p.batch.finishPart()
	} else {
		p.batch.finishBatch(cause)
	}
}

// mayFitSmallerBatch reports whether the batch's other parts can explain cause. A get keeps all its rows, so only a replica's memory becomes free.
func (p *readPart) mayFitSmallerBatch(cause *Error) bool {
	if cause == errReplicasOverloaded && p.retry.LastError != nil {
		cause = p.retry.LastError
	}
	isCallerExhausted := cause == budget.ErrExhausted || p.isChargedToCaller && p.target != nil && p.target.IsInProcess
	isReplicaExhausted := isMemoryExhausted(cause) && !isCallerExhausted
	return cause.Code == meta.CodeOverloaded && (p.request.IsScan || isReplicaExhausted)
}

// takeItem consumes the first of the part's rows.
func (p *readPart) takeItem() (Item, *Error) {
	row, err := p.reply.Rows.TakeRow()
	if err != nil {
		return Item{}, meta.NewError(meta.CodeUnavailable, "rows of node %d: %v", p.target.ID, err)
	}
	return Item(row), nil
}
