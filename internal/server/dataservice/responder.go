package dataservice

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/base/aggregation"
	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// flushRequestCount replies are written although more requests wait, which bounds the wait of the first.
	flushRequestCount = 256
)

// readOutcome is the next step of a read.
type readOutcome uint8

const (
	outcomeAnswered readOutcome = iota
	// outcomeLarge is a read that has not been tried, since it would hold up the connection.
	outcomeLarge
	// outcomeNotClosed needs the leaseholder to close a timestamp.
	outcomeNotClosed
	// outcomeNotCached needs the blocks that it has requested, or a responder with mayReadDisk.
	outcomeNotCached
)

// responder runs reads and collects their reply frames. One goroutine uses it at a time.
type responder struct {
	service *Service
	store   reader
	memory  *budget.Reservation
	// burst is that of the current request's connection. Only a request with DefersLargeReply needs it.
	burst *replyBurst
	// mayReadDisk is false on every goroutine that cached reads depend on.
	mayReadDisk bool
	buffer      []byte
	// freeBytes is how far buffer grows without a charge. It is written at half of that size.
	freeBytes int
	// reservedBytes is zero, or the capacity of a buffer from bufferpool.TakeBuffer.
	reservedBytes int
	// replyStart is where the current reply begins in buffer, and rowError is why its rows are being dropped.
	replyStart int
	rowError   *meta.Error
	// rowBytes is the size of the current reply's keys and values. Beyond maxRowBytes they are only counted.
	rowBytes, maxRowBytes int
	// requestCount counts the calls of needsFlush since the last reset.
	requestCount int
	// takenAt is when the current batch of completions left their queue.
	takenAt hlc.Instant
	// Successful reads since the last reset.
	followerReadCount, leaseholderReadCount int
}

// WriteRow implements meta.RowWriter.
func (r *responder) WriteRow(key, value []byte, timestamp, expiresAt hlc.Timestamp) {
	if r.rowBytes += len(key) + len(value); r.rowBytes > r.maxRowBytes {
		return
	}
	if size := len(r.buffer) + len(key) + len(value); size > max(r.freeBytes, r.reservedBytes) && !r.reserveBuffer(size) {
		return
	}
	r.buffer = dataprotocol.AppendRow(r.buffer, key, value, timestamp, expiresAt)
}

func (r *responder) reserveBuffer(size int) bool {
	switch {
	case r.rowError != nil:
	case size-r.replyStart > meta.MaxResponseBytes:
		r.rowError = meta.NewResponseSizeError()
	case !r.growBuffer(size):
		r.rowError = budget.ErrExhausted
	}
	return r.rowError == nil
}

// growBuffer moves the replies to a charged buffer of at least size bytes, or returns false.
func (r *responder) growBuffer(size int) bool {
	// WriteRow checks the size of the reply only when the buffer is full.
	capacity := min(bufferpool.RoundSize(size), r.replyStart+meta.MaxResponseBytes)
	if !r.memory.Reserve(capacity - r.reservedBytes) {
		return false
	}
	previous := r.buffer
	r.buffer, r.reservedBytes = append(bufferpool.TakeBuffer(capacity), previous...), capacity
	bufferpool.RecycleBuffer(previous)
	return true
}

// needsFlush is called after each request.
func (r *responder) needsFlush() bool {
	r.requestCount++
	return len(r.buffer) >= r.freeBytes/2 || r.requestCount >= flushRequestCount
}

// resetBuffer empties the buffer after it has been written, and publishes the counts.
func (r *responder) resetBuffer() {
	r.buffer = r.buffer[:0]
	if r.reservedBytes > 0 {
		r.memory.Release(r.reservedBytes)
		bufferpool.RecycleBuffer(r.buffer)
		r.buffer, r.reservedBytes = nil, 0
	}
	if r.followerReadCount > 0 {
		r.service.metrics.followerReads.Add(float64(r.followerReadCount))
	}
	if r.leaseholderReadCount > 0 {
		r.service.metrics.leaseholderReads.Add(float64(r.leaseholderReadCount))
	}
	r.requestCount, r.followerReadCount, r.leaseholderReadCount = 0, 0, 0
}

// tryRead appends the reply to a valid request, or says what that needs.
func (r *responder) tryRead(callID dataprotocol.CallID, request *dataprotocol.ReadRequest) readOutcome {
	if request.Mode == meta.ReadStrong {
		return outcomeNotClosed
	}
	requestErr := r.appendRows(callID, request, false)
	if requestErr == nil {
		return outcomeAnswered
	}
	// A follower refuses without involving the store's thread, which a lagging node would otherwise flood.
	mayHoldLease := len(requestErr.Ranges) == 0 || requestErr.Ranges[0].Leaseholder == r.service.config.NodeID
	if requestErr.Code == meta.CodeNotClosed && request.CanClose && mayHoldLease {
		return outcomeNotClosed
	}
	return r.settleError(callID, request, requestErr)
}

// settleError appends requestErr, unless that is nil or only asks for the disk.
func (r *responder) settleError(callID dataprotocol.CallID, request *dataprotocol.ReadRequest, requestErr *meta.Error) readOutcome {
	if requestErr == meta.ErrNotCached {
		return outcomeNotCached
	}
	if requestErr != nil {
		r.appendError(callID, request, requestErr)
	}
	return outcomeAnswered
}

// finishRead is tryRead for a request for which Store.CloseTimestamp has returned timestamp or requestErr.
func (r *responder) finishRead(callID dataprotocol.CallID, request *dataprotocol.ReadRequest, timestamp hlc.Timestamp, requestErr *meta.Error) readOutcome {
	switch {
	case requestErr == nil:
		request.Mode, request.Timestamp = meta.ReadExact, timestamp
		requestErr = r.appendRows(callID, request, true)
	case requestErr.Code == meta.CodeNotLeaseholder && request.Mode != meta.ReadStrong:
		// The replica may have caught up meanwhile. If not, it says how far it has closed.
		requestErr = r.appendRows(callID, request, false)
	case requestErr.Code == meta.CodeNotLeaseholder:
		requestErr = r.addClosedTimestamp(requestErr, request)
	}
	return r.settleError(callID, request, requestErr)
}

// addClosedTimestamp lets a client that may not leave this replica report what it could read instead.
func (r *responder) addClosedTimestamp(requestErr *meta.Error, request *dataprotocol.ReadRequest) *meta.Error {
	result, err := r.store.Read(&meta.Read{RangeID: request.RangeID, Mode: meta.ReadBounded}, r)
	if err != nil {
		return requestErr
	}
	extended := *requestErr
	extended.Timestamp = result.Timestamp
	return &extended
}

// appendRows appends a KindRows or KindReplySize frame, or nothing. isClosedOnDemand means that this node closed the
// timestamp for this request, and so answers as the leaseholder even if the lease has moved since.
func (r *responder) appendRows(callID dataprotocol.CallID, request *dataprotocol.ReadRequest, isClosedOnDemand bool) *meta.Error {
	if r.mayReadDisk || request.IsLarge() || request.IsScan && request.Blocks != nil {
		defer processors.RecordBlocking(time.Now(), request.IsLarge())
	}
	r.replyStart, r.rowError, request.IsCacheOnly = len(r.buffer), nil, !r.mayReadDisk
	if r.rowBytes, r.maxRowBytes = 0, meta.MaxResponseBytes; request.DefersLargeReply {
		r.maxRowBytes = r.burst.getMaxRowBytes(request)
	}
	r.buffer = dataprotocol.BeginRows(r.buffer, callID)
	request.SenderVersion = request.DescriptorVersion
	result, requestErr := r.readStore(&request.Read)
	result.IsLeaseholder = result.IsLeaseholder || isClosedOnDemand
	switch {
	case requestErr != nil:
	case r.rowBytes > meta.MaxResponseBytes:
		requestErr = meta.NewResponseSizeError()
	case r.rowError != nil:
		requestErr = r.rowError
	case request.NeedsLeaseholder && !result.IsLeaseholder:
		requestErr = meta.NewError(meta.CodeNotLeaseholder, "node %d does not hold the lease of range %d", r.service.config.NodeID, request.RangeID)
	case r.rowBytes > r.maxRowBytes:
		r.buffer = dataprotocol.AppendReplySize(r.buffer[:r.replyStart], callID, r.rowBytes)
		return nil
	default:
		r.burst.countReply(request, r.rowBytes)
		r.buffer = dataprotocol.EndRows(r.buffer, r.replyStart, result, r.findNewerRange(request, result.IsFromOtherRange))
		if len(request.Keys) > 0 || request.RowLimit > 0 { // Others only resolve a timestamp.
			r.countSuccess(result.IsLeaseholder)
		}
		return nil
	}
	r.buffer = r.buffer[:r.replyStart]
	return requestErr
}

func (r *responder) readStore(read *meta.Read) (meta.ReadResult, *meta.Error) {
	if read.Output == meta.OutputGroups {
		return aggregation.ReadGroups(r.store.Read, read, r)
	}
	return r.store.Read(read, r)
}

// findNewerRange also answers without request.ChecksRange if isFromOtherRange, because the named range may have merged.
func (r *responder) findNewerRange(request *dataprotocol.ReadRequest, isFromOtherRange bool) []meta.RangeInfo {
	if !request.ChecksRange && !isFromOtherRange {
		return nil
	}
	info, isLocal := r.service.config.Store.FindRange(request.GetFirstKey())
	if !isLocal || info.Descriptor.Version <= request.DescriptorVersion && info.LeaseSequence <= request.LeaseSequence {
		return nil
	}
	return []meta.RangeInfo{info}
}

func (r *responder) countSuccess(isLeaseholder bool) {
	if isLeaseholder {
		r.leaseholderReadCount++
	} else {
		r.followerReadCount++
	}
}

func (r *responder) appendError(callID dataprotocol.CallID, request *dataprotocol.ReadRequest, requestErr *meta.Error) {
	requestErr = r.service.addCurrentRange(requestErr, request.GetFirstKey())
	r.service.metrics.countError(requestErr, r.service.config.NodeID)
	r.buffer = dataprotocol.AppendError(r.buffer, callID, requestErr)
}
