package router

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// Bounds on one connection, beyond which calls fail with ErrOverloaded.
const (
	maxReadsInFlight    = 16 << 10
	maxRequestsInFlight = 256 << 10
	maxQueuedBytes      = 256 << 20
)

// maxBatchBytes bounds what is encoded ahead of the socket. An encoded request is sent even if its call has ended.
const maxBatchBytes = 256 << 10

// These are shared, because they are returned at the highest rates.
var (
	errQueueFull       = meta.NewOverloadedError(meta.ReasonReads, "the node has too many unanswered reads of this client")
	errTooManyRequests = meta.NewOverloadedError(meta.ReasonWrites, "the node has too many unanswered requests of this client")
	errNodeStalled     = meta.NewError(meta.CodeUnavailable, "the node has stopped answering")
)

// attempt is one request on a connection. Exactly one of handleReply and handleFailure is called.
type attempt interface {
	// appendRequest runs under the connection's mutex.
	appendRequest(buffer []byte, callID dataprotocol.CallID) []byte
	// canRepeat reports whether the request may be sent again while this attempt's outcome is unknown.
	canRepeat() bool
	// getWeight returns the number of requests as which the gatherer counts this one.
	getWeight() int
	// prefetchState precedes handleReply, so that the cache misses of a batch of replies overlap.
	prefetchState()
	// handleReply runs on the connection's reader. frame is valid only during the call.
	handleReply(frame dataprotocol.Frame)
	// handleFailure means that there is no reply. wasSent is false if the node cannot have received the request.
	handleFailure(cause *Error, wasSent bool)
}

// requestKind says what the latency of a request means.
type requestKind uint8

const (
	// kindNone marks a free slot.
	kindNone requestKind = iota
	kindWrite
	// kindStep is not throttled, because the other parts of its transaction would hold their locks meanwhile.
	kindStep
	// kindPinnedRead can be answered by its target only.
	kindPinnedRead
	// kindLongRead can be answered by any replica, and may take long on a healthy one: it is large, or may wait for its timestamp.
	kindLongRead
	// kindShortRead is answered at once by any healthy replica.
	kindShortRead
)

func (k requestKind) isRead() bool         { return k >= kindPinnedRead }
func (k requestKind) isFollowerRead() bool { return k >= kindLongRead }

// slot is a request that has no reply yet. Its index is its CallID.
type slot struct {
	// call is nil if the slot is free, or if the call has stopped waiting for a request that was sent. In the second case the slot
	// stays in use until the reply arrives, so that the reply cannot be taken for that of a later request.
	call      attempt
	expiresAt hlc.Instant
	timing    routepolicy.Attempt
	kind      requestKind
	// hasProgressTimeout is that of the call.
	hasProgressTimeout bool
	// encodedBytes is zero while the request is in the backlog, where it cannot have an effect.
	encodedBytes int32
}

func (s *slot) failAttempt(cause *Error) { s.call.handleFailure(cause, s.encodedBytes > 0) }

// connection multiplexes calls on one byte stream. Callers append requests to a queue. One goroutine writes
// whatever has accumulated, and another reads replies and runs the calls' continuations.
type connection struct {
	node *node
	// predecessor is the unresponsive connection that this one may replace once it has opened, or nil.
	predecessor *connection
	// lifetime ends when the connection is closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// wakeWriter has a token, or is about to get one, whenever queue or backlog is not empty and the writer has not seen that.
	wakeWriter chan struct{}
	// These count slots by their kind. Like isEstablished, they change only under mutex.
	followerReadCount, pinnedReadCount atomic.Int32
	// isEstablished is false until the node accepts the hello. Until then all requests are in backlog.
	isEstablished atomic.Bool

	mutex      sync.Mutex
	isDraining bool
	// failure is why the connection was closed, or nil.
	failure *Error
	queue   []byte
	// queuedCount is the number of requests in queue, each counted by its weight.
	queuedCount int
	// backlog lists the slots whose requests the writer has yet to encode, oldest first.
	backlog   []dataprotocol.CallID
	slots     []slot
	freeSlots []dataprotocol.CallID
	// nextExpiry is at or before the expiresAt of every waiting call.
	nextExpiry hlc.Instant
	health     health
	// throttles has one for small writes and one for large ones.
	throttles [2]writeThrottle
	// detachedAttempts holds those that are still in flight.
	detachedAttempts map[dataprotocol.CallID]*detachedAttempt
}

func newConnection(target *node) *connection {
	conn := &connection{node: target, wakeWriter: make(chan struct{}, 1), nextExpiry: math.MaxInt64}
	conn.lifetime, conn.endLifetime = context.WithCancel(target.client.lifetime)
	conn.restartMeterLocked(target.client.time.ReadMonotonic())
	return conn
}

// sendRequest queues request. Unless it returns an error, request.call is handled later, possibly before sendRequest returns.
func (c *connection) sendRequest(request slot) *Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished.Load() && request.needsClockSample(request.timing.SentAt) {
		return errNoClusterTime // On a new connection, markEstablished checks this after the sample of the handshake.
	}
	if err := c.admitLocked(request.kind.isRead()); err != nil {
		return err
	}
	wasEmpty, callID := len(c.queue) == 0, c.addRequestLocked(&request)
	if c.queueBehindRefusedLocked(callID) {
		return nil
	}
	if c.isEstablished.Load() && len(c.backlog) == 0 && len(c.queue) < maxBatchBytes {
		c.queueRequestLocked(callID)
	} else {
		c.backlog = append(c.backlog, callID)
	}
	if wasEmpty && c.isEstablished.Load() {
		c.signalWriter()
	}
	return nil
}

// tryQueueReads is sendRequest for an established connection only, up to the first read that it would refuse. If needsSignal
// is true, the caller must call signalWriter, which it delays in order to queue more reads for the same write.
func (c *connection) tryQueueReads(requests []slot) (queuedCount int, needsSignal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasEmpty := len(c.queue) == 0
	for ; queuedCount < len(requests) && c.isEstablished.Load() && c.admitLocked(true) == nil; queuedCount++ {
		c.queueRequestLocked(c.addRequestLocked(&requests[queuedCount]))
	}
	return queuedCount, wasEmpty && queuedCount > 0
}

func (c *connection) addRequestLocked(request *slot) dataprotocol.CallID {
	callID := dataprotocol.CallID(len(c.slots))
	if last := len(c.freeSlots) - 1; last >= 0 {
		callID, c.freeSlots = c.freeSlots[last], c.freeSlots[:last]
	} else {
		c.slots = append(c.slots, slot{})
	}
	c.slots[callID] = *request
	c.nextExpiry = min(c.nextExpiry, request.expiresAt)
	c.countRequestLocked(request.kind, 1)
	c.startMonitoringLocked()
	return callID
}

func (c *connection) countRequestLocked(kind requestKind, change int32) {
	if kind.isFollowerRead() {
		c.followerReadCount.Add(change)
	} else if kind.isRead() {
		c.pinnedReadCount.Add(change)
	}
}

func (c *connection) countReads() int32 { return c.followerReadCount.Load() + c.pinnedReadCount.Load() }

func (c *connection) isBusy() bool { return c.countReads() >= spillReadCount }

func (c *connection) admitLocked(isRead bool) *Error {
	hasTooManyReads := isRead && c.countReads() >= cmp.Or(c.health.reads.limit, maxReadsInFlight)
	switch {
	case c.failure != nil:
		return c.failure
	case !hasTooManyReads && c.countInFlightLocked() < maxRequestsInFlight && len(c.queue) <= maxQueuedBytes:
		return nil
	case c.health.idleDuration >= pingInterval:
		// The queue is full because the node has stopped, so another replica may well have capacity.
		return errNodeStalled
	case !isRead:
		return errTooManyRequests
	}
	c.health.reads.hasRefusedRead = true
	return errQueueFull
}

// queueRequestLocked encodes a request. A write whose caller has gone is not sent: the monitor's next check ends it.
func (c *connection) queueRequestLocked(callID dataprotocol.CallID) {
	request, queuedBytes := &c.slots[callID], len(c.queue)
	if !request.kind.isRead() && request.call.(*call).isAbandoned() {
		request.expiresAt, c.nextExpiry = 0, 0
		return
	}
	c.queuedCount += request.call.getWeight()
	c.queue = request.call.appendRequest(c.queue, callID)
	request.encodedBytes = int32(len(c.queue) - queuedBytes)
	c.health.largestRequestBytes = max(c.health.largestRequestBytes, len(c.queue)-queuedBytes)
	if request.encodedBytes >= minLargeFrameBytes {
		c.health.uploadCount++
	}
}

func (c *connection) signalWriter() {
	select {
	case c.wakeWriter <- struct{}{}:
	default:
	}
}

func (c *connection) countInFlightLocked() int { return len(c.slots) - len(c.freeSlots) }

// freeSlotLocked returns the call that waits in a slot, if any.
func (c *connection) freeSlotLocked(callID dataprotocol.CallID) attempt {
	freed := c.slots[callID]
	c.slots[callID] = slot{}
	c.freeSlots = append(c.freeSlots, callID)
	c.countRequestLocked(freed.kind, -1)
	return freed.call
}

// abandonCallsLocked stops waiting for the calls that isSelected picks, and returns copies of their slots.
func (c *connection) abandonCallsLocked(isSelected func(*slot) bool) []slot {
	var abandoned []slot
	c.nextExpiry = math.MaxInt64
	for i := range c.slots {
		waiting := &c.slots[i]
		switch {
		case waiting.call == nil:
		case !isSelected(waiting):
			c.nextExpiry = min(c.nextExpiry, waiting.expiresAt)
		case waiting.encodedBytes > 0:
			abandoned = append(abandoned, *waiting)
			waiting.call = nil
		default:
			abandoned = append(abandoned, *waiting)
			c.freeSlotLocked(dataprotocol.CallID(i))
		}
	}
	isFree := func(callID dataprotocol.CallID) bool { return c.slots[callID].kind == kindNone }
	c.backlog = slices.DeleteFunc(c.backlog, isFree)
	for i := range c.throttles {
		c.throttles[i].removeWrites(isFree)
	}
	return abandoned
}

// closeWithCause fails every waiting call with cause. Only the first call has an effect.
func (c *connection) closeWithCause(cause *Error) {
	c.mutex.Lock()
	if c.failure != nil {
		c.mutex.Unlock()
		return
	}
	c.failure = cause
	c.setDegradedNodesLocked(nil)
	switch now := c.node.client.time.ReadMonotonic(); {
	case cause.Code == meta.CodeUnavailable && !c.isDraining:
		// A draining node was marked when it said so, and may be back by now.
		c.node.markDown(cause, now)
	case cause.Code == meta.CodeUnauthenticated || cause.Code == meta.CodePermissionDenied:
		// A node drops the connections of a revoked token. Calls must try it again to receive the reason.
		c.node.markUp(now)
	}
	c.node.detachConnection(c)
	abandoned := c.abandonCallsLocked(func(*slot) bool { return true })
	c.queue = nil
	c.mutex.Unlock()
	c.endLifetime()
	for _, pending := range abandoned {
		pending.failAttempt(cause)
	}
}
