package connection

import (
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
	// ErrNoClusterTime refuses an UpdateAttempt that needs a clock sample.
	ErrNoClusterTime = meta.NewError(meta.CodeUnavailable, "no node that answers has had the cluster time recently")
	// ErrQueueFull refuses a read that the node has not seen.
	ErrQueueFull       = meta.NewOverloadedError(meta.ReasonReads, "the node has too many unanswered reads of this client")
	errTooManyRequests = meta.NewOverloadedError(meta.ReasonWrites, "the node has too many unanswered requests of this client")
	errNodeStalled     = meta.NewError(meta.CodeUnavailable, "the node has stopped answering")
)

// Attempt is one request on a connection. Exactly one of HandleReply and HandleFailure is called.
type Attempt interface {
	// AppendRequest runs under the connection's mutex.
	AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte
	// CanRepeat reports whether the request may be sent again while this attempt's outcome is unknown.
	CanRepeat() bool
	// GetWeight returns the number of requests as which the gatherer counts this one.
	GetWeight() int
	// PrefetchState precedes HandleReply, so that the cache misses of a batch of replies overlap.
	PrefetchState()
	// HandleReply runs on the connection's reader. frame is valid only during the call.
	HandleReply(frame dataprotocol.Frame)
	// HandleFailure means that there is no reply. wasSent is false if the node cannot have received the request.
	HandleFailure(cause *meta.Error, wasSent bool)
}

// UpdateAttempt is the attempt of a request of KindWrite or KindStep.
type UpdateAttempt interface {
	Attempt
	// IsAbandoned reports whether nobody waits for the outcome any more.
	IsAbandoned() bool
	// NeedsClockSample reports whether the request cannot be encoded before a pong has supplied the cluster time.
	NeedsClockSample(now hlc.Instant) bool
	// WaitForClockSample takes the place of HandleFailure for such a request.
	WaitForClockSample(now hlc.Instant)
}

// WriteAttempt is the attempt of a request of KindWrite.
type WriteAttempt interface {
	UpdateAttempt
	GetWriteState() *WriteState
}

// HedgeableAttempt is the attempt of a follower read that has not been hedged.
type HedgeableAttempt interface {
	Attempt
	// TryHedge returns the attempt that replaces this one, and nil or a function that sends the hedge.
	// It runs under the connection's mutex, and that function outside it.
	TryHedge(now hlc.Instant) (replacement Attempt, sendHedge func(hlc.Instant))
}

// LeaseholderAttempt is an attempt that may leave a degraded node.
type LeaseholderAttempt interface {
	Attempt
	// HasLostLease reports whether the request is repeatable, and needs a lease that has left its node.
	HasLostLease(nodeID meta.NodeID, now hlc.Instant) bool
}

// RequestKind says what the latency of a request means.
type RequestKind uint8

// The kinds of request.
const (
	// kindNone marks a free slot.
	kindNone RequestKind = iota
	KindWrite
	KindStep
	// KindPinnedRead can be answered by its target only.
	KindPinnedRead
	// KindLongRead can be answered by any replica, and may take long on a healthy one: it is large, or may wait for its timestamp.
	KindLongRead
	// KindShortRead is answered at once by any healthy replica.
	KindShortRead
)

func (k RequestKind) isRead() bool         { return k >= KindPinnedRead }
func (k RequestKind) isFollowerRead() bool { return k >= KindLongRead }

// Request has no reply yet. Its index among the slots of its connection is its CallID.
type Request struct {
	// call is nil if the slot is free, or if the call has stopped waiting for a request that was sent. In the second case the slot
	// stays in use until the reply arrives, so that the reply cannot be taken for that of a later request.
	call      Attempt
	expiresAt hlc.Instant
	timing    routepolicy.Attempt
	kind      RequestKind
	// hasProgressTimeout is that of the call.
	hasProgressTimeout bool
	// IsLargeRead is true for a read of a Class. The limit of small reads neither counts nor refuses it.
	IsLargeRead bool
	// encodedBytes is zero while the request is in the backlog, where it cannot have an effect.
	encodedBytes int32
}

// NewRequest returns a request that is sent now. With hasProgressTimeout, it does not expire while large replies arrive.
func NewRequest(pending Attempt, kind RequestKind, now, expiresAt hlc.Instant, hasProgressTimeout bool) Request {
	return Request{call: pending, expiresAt: expiresAt, timing: routepolicy.Attempt{SentAt: now}, kind: kind, hasProgressTimeout: hasProgressTimeout}
}

// GetAttempt returns the argument of NewRequest.
func (s *Request) GetAttempt() Attempt { return s.call }

func (s *Request) needsClockSample(now hlc.Instant) bool {
	return !s.kind.isRead() && s.call.(UpdateAttempt).NeedsClockSample(now)
}

func (s *Request) failAttempt(cause *meta.Error) { s.call.HandleFailure(cause, s.encodedBytes > 0) }

// Conn multiplexes calls on one byte stream. Callers append requests to a queue. One goroutine writes
// whatever has accumulated, and another reads replies and runs the calls' continuations.
type Conn struct {
	node *Node
	// predecessor is the unresponsive connection that this one may replace once it has opened, or nil.
	predecessor *Conn
	// lifetime ends when the connection is closed.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// wakeWriter has a token, or is about to get one, whenever queue or backlog is not empty and the writer has not seen that.
	wakeWriter chan struct{}
	// These count slots by their kind. Like isEstablished, they change only under mutex.
	followerReadCount, pinnedReadCount atomic.Int32
	// largeReadCount is the part of those reads with IsLargeRead.
	largeReadCount atomic.Int32
	// isEstablished is false until the node accepts the hello. Until then all requests are in backlog.
	isEstablished atomic.Bool
	// hasOperations is true if the node supports clusterversion.ReadOperations. It is set before isEstablished.
	hasOperations bool

	mutex      sync.Mutex
	isDraining bool
	// failure is why the connection was closed, or nil.
	failure *meta.Error
	queue   []byte
	// queuedCount is the number of requests in queue, each counted by its weight.
	queuedCount int
	// backlog lists the slots whose requests the writer has yet to encode, oldest first.
	backlog   []dataprotocol.CallID
	slots     []Request
	freeSlots []dataprotocol.CallID
	// nextExpiry is at or before the expiresAt of every waiting call.
	nextExpiry hlc.Instant
	health     health
	// detachedAttempts holds those that are still in flight.
	detachedAttempts map[dataprotocol.CallID]*detachedAttempt
}

func newConnection(target *Node) *Conn {
	conn := &Conn{node: target, wakeWriter: make(chan struct{}, 1), nextExpiry: math.MaxInt64}
	conn.lifetime, conn.endLifetime = context.WithCancel(target.pool.config.Lifetime)
	conn.restartMeterLocked(target.pool.config.Time.ReadMonotonic())
	return conn
}

// SendRequest queues request. Unless it returns an error, its Attempt is handled later, possibly before SendRequest returns.
func (c *Conn) SendRequest(request Request) *meta.Error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isEstablished.Load() && request.needsClockSample(request.timing.SentAt) {
		return ErrNoClusterTime // On a new connection, markEstablished checks this after the sample of the handshake.
	}
	if err := c.admitLocked(&request); err != nil {
		return err
	}
	wasEmpty, callID := len(c.queue) == 0, c.addRequestLocked(&request)
	if c.isEstablished.Load() && len(c.backlog) == 0 && len(c.queue) < maxBatchBytes {
		c.queueRequestLocked(callID)
	} else {
		c.backlog = append(c.backlog, callID)
	}
	if wasEmpty && c.isEstablished.Load() {
		c.SignalWriter()
	}
	return nil
}

// TryQueueReads is SendRequest for an established connection only, up to the first read that it would refuse. If needsSignal
// is true, the caller must call SignalWriter, which it delays in order to queue more reads for the same write.
func (c *Conn) TryQueueReads(requests []Request) (queuedCount int, needsSignal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasEmpty := len(c.queue) == 0
	for ; queuedCount < len(requests) && c.isEstablished.Load() && c.admitLocked(&requests[queuedCount]) == nil; queuedCount++ {
		c.queueRequestLocked(c.addRequestLocked(&requests[queuedCount]))
	}
	return queuedCount, wasEmpty && queuedCount > 0
}

func (c *Conn) addRequestLocked(request *Request) dataprotocol.CallID {
	callID := dataprotocol.CallID(len(c.slots))
	if last := len(c.freeSlots) - 1; last >= 0 {
		callID, c.freeSlots = c.freeSlots[last], c.freeSlots[:last]
	} else {
		c.slots = append(c.slots, Request{})
	}
	c.slots[callID] = *request
	c.nextExpiry = min(c.nextExpiry, request.expiresAt)
	c.countRequestLocked(request, 1)
	c.startMonitoringLocked()
	return callID
}

func (c *Conn) countRequestLocked(request *Request, change int32) {
	if request.kind.isFollowerRead() {
		c.followerReadCount.Add(change)
	} else if request.kind.isRead() {
		c.pinnedReadCount.Add(change)
	}
	if request.IsLargeRead {
		c.largeReadCount.Add(change)
	}
}

// GetNode returns the node at the other end.
func (c *Conn) GetNode() *Node { return c.node }

// CountReads returns the number of reads in flight.
func (c *Conn) CountReads() int32 { return c.followerReadCount.Load() + c.pinnedReadCount.Load() }

func (c *Conn) isBusy() bool { return c.CountReads() >= spillReadCount }

func (c *Conn) countSmallReads() int32 { return c.CountReads() - c.largeReadCount.Load() }

func (c *Conn) admitLocked(request *Request) *meta.Error {
	isRead := request.kind.isRead()
	hasTooManyReads := isRead && !c.admitsRead(request.IsLargeRead)
	switch {
	case c.failure != nil:
		return c.failure
	case !hasTooManyReads && c.countInFlightLocked() < maxRequestsInFlight && len(c.queue) <= maxQueuedBytes:
		return nil
	case c.health.idleDuration >= PingInterval:
		// The queue is full because the node has stopped, so another replica may well have capacity.
		return errNodeStalled
	case !isRead:
		return errTooManyRequests
	}
	c.health.hasRefusedSmallRead = c.health.hasRefusedSmallRead || !request.IsLargeRead
	return ErrQueueFull
}

// queueRequestLocked encodes a request. A write whose caller has gone is not sent: the monitor's next check ends it.
func (c *Conn) queueRequestLocked(callID dataprotocol.CallID) {
	request, queuedBytes := &c.slots[callID], len(c.queue)
	if !request.kind.isRead() && request.call.(UpdateAttempt).IsAbandoned() {
		request.expiresAt, c.nextExpiry = 0, 0
		return
	}
	c.queuedCount += request.call.GetWeight()
	c.queue = request.call.AppendRequest(c.queue, callID)
	if request.kind == KindLongRead || request.kind == KindPinnedRead {
		c.appendOperationLocked(request.call, queuedBytes)
	}
	request.encodedBytes = int32(len(c.queue) - queuedBytes)
	c.health.largestRequestBytes = max(c.health.largestRequestBytes, len(c.queue)-queuedBytes)
	if request.encodedBytes >= minLargeFrameBytes {
		c.health.uploadCount++
	}
}

// SignalWriter makes the connection write its queue.
func (c *Conn) SignalWriter() {
	select {
	case c.wakeWriter <- struct{}{}:
	default:
	}
}

func (c *Conn) countInFlightLocked() int { return len(c.slots) - len(c.freeSlots) }

// freeSlotLocked returns the call that waits in a slot, if any.
func (c *Conn) freeSlotLocked(callID dataprotocol.CallID) Attempt {
	freed := c.slots[callID]
	c.slots[callID] = Request{}
	c.freeSlots = append(c.freeSlots, callID)
	c.countRequestLocked(&freed, -1)
	return freed.call
}

// abandonCallsLocked stops waiting for the calls that isSelected picks, and returns copies of their slots.
func (c *Conn) abandonCallsLocked(isSelected func(*Request) bool) []Request {
	var abandoned []Request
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
	return abandoned
}

// closeWithCause fails every waiting call with cause. Only the first call has an effect.
func (c *Conn) closeWithCause(cause *meta.Error) {
	c.mutex.Lock()
	if c.failure != nil {
		c.mutex.Unlock()
		return
	}
	c.failure = cause
	c.setDegradedNodesLocked(nil)
	switch now := c.node.pool.config.Time.ReadMonotonic(); {
	case cause.Code == meta.CodeUnavailable && !c.isDraining:
		// A draining node was marked when it said so, and may be back by now.
		c.node.MarkDown(cause, now)
	case cause.Code == meta.CodeUnauthenticated || cause.Code == meta.CodePermissionDenied:
		// A node drops the connections of a revoked token. Calls must try it again to receive the reason.
		c.node.markUp(now)
	}
	c.node.detachConnection(c)
	abandoned := c.abandonCallsLocked(func(*Request) bool { return true })
	c.queue = nil
	c.mutex.Unlock()
	c.endLifetime()
	for _, pending := range abandoned {
		pending.failAttempt(cause)
	}
}
