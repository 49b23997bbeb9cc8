package router

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/routepolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// hedge races a copy of a read against the read's late attempt. The copy is a call of its own, with the same
// timestamp, route and deadline, so it follows redirects and may be hedged in turn. The original call is
// parked meanwhile. It takes the first answer, or the last failure, and the loser's reply is dropped.
type hedge struct {
	readCall
	// lateRequest, lateNode and lateTicket are those of the late attempt, which can outlive the original call.
	lateRequest dataprotocol.ReadRequest
	lateNode    NodeID
	lateTicket  *connection.Ticket
	// parent is the hedge that the original call is, or nil.
	parent        *hedge
	reservedBytes int

	// original is nil once the race is decided. It and isLatePending change only under mutex.
	original      atomic.Pointer[readCall]
	isLatePending atomic.Bool
	mutex         sync.Mutex
	hasFailed     bool
}

// TryHedge implements connection.HedgeableAttempt for a call that has a readCall.
func (c *call) TryHedge(now hlc.Instant) (connection.Attempt, func(hlc.Instant)) {
	if started := c.read.tryHedge(now); started != nil {
		return hedgedAttempt{started}, started.dispatchAttempt
	}
	return c, nil
}

// tryHedge returns a hedge that has yet to be dispatched, or nil if no other replica has capacity, or the budget is spent.
// It runs under the mutex of the attempt's connection.
func (r *readCall) tryHedge(now hlc.Instant) *hedge {
	size := callOverheadBytes + len(r.request.Span.Start) + len(r.request.Span.End) + len(r.spanEnd)
	for _, key := range r.request.Keys {
		size += len(key)
	}
	if r.IsAbandoned() || !r.hasAlternative(now) || !r.client.nodes.TakeHedgeToken(now) || !r.client.memory.Reserve(size) {
		return nil
	}
	h := &hedge{lateRequest: r.request.Clone(), lateNode: r.target.ID, parent: r.hedge, reservedBytes: size}
	h.call, h.request, h.spanEnd, h.userCall = r.call, h.lateRequest, bytes.Clone(r.spanEnd), r.userCall
	h.operation, h.read, h.hedge, h.key, h.retry.Round, h.roundCount = h, &h.readCall, h, h.request.GetFirstKey(), retrypolicy.Round{}, 0
	h.lateTicket, h.ticket, r.ticket, r.isHedged = r.ticket, nil, nil, true
	h.original.Store(r)
	h.isLatePending.Store(true)
	return h
}

// ForceHedging makes the client hedge each follower read as it is sent, without a budget. Only tests use it.
func (c *Client) ForceHedging() { c.nodes.ForceHedging() }

// hasAlternative reports whether the route has a further replica that is up and has capacity. It has no side effect.
func (c *call) hasAlternative(now hlc.Instant) bool {
	return slices.ContainsFunc(c.entry.GetReplicas(), func(nodeID NodeID) bool {
		other := c.client.nodes.FindNode(nodeID)
		return other != nil && other != c.target && c.mayAsk(other) && other.GetOutage() == nil && routepolicy.HasCapacity(other.GetCost(now))
	})
}

// isPendingOn reports whether the node still has an attempt of the read. h may be nil.
func (h *hedge) isPendingOn(nodeID NodeID) bool {
	return h != nil && (h.lateNode == nodeID && h.isLatePending.Load() || h.parent.isPendingOn(nodeID))
}

// hasLost reports whether another attempt has answered the read. h may be nil.
func (h *hedge) hasLost() bool { return h != nil && (h.original.Load() == nil || h.parent.hasLost()) }

// endCopy returns the original call if the copy's outcome decides the race, and otherwise nil.
func (h *hedge) endCopy(isDecisive bool) *readCall {
	h.client.memory.Release(h.reservedBytes)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasFailed = !isDecisive; h.hasFailed && h.isLatePending.Load() {
		return nil
	}
	return h.original.Swap(nil)
}

// endLateAttempt is endCopy for the other side.
func (h *hedge) endLateAttempt(isDecisive bool) *readCall {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isLatePending.Store(false); !isDecisive && !h.hasFailed {
		return nil
	}
	return h.original.Swap(nil)
}

// handleSuccess lets the original call take the reply as that of an attempt of its own.
func (h *hedge) handleSuccess(frame dataprotocol.Frame) error {
	if original := h.endCopy(true); original != nil {
		original.entry, original.target, original.retry.Round = h.entry, h.target, retrypolicy.Round{}
		original.request.RangeID, original.request.Span = h.request.RangeID, h.request.Span
		original.retry.Round.AddNode(h.lateNode)
		original.countAttempt()
		original.HandleReply(frame)
	}
	return nil
}

func (h *hedge) failCall(cause *Error) {
	// These make the original start over, which need not wait for the late attempt.
	if original := h.endCopy(cause == errRangeSplit || cause == errClockCorrected); original != nil {
		original.operation.failCall(cause)
	}
}

// hedgedAttempt stands in the slot of a hedge's late attempt.
type hedgedAttempt struct{ race *hedge }

func (a hedgedAttempt) CanRepeat() bool { return true }
func (a hedgedAttempt) GetWeight() int  { return 1 }
func (a hedgedAttempt) PrefetchState()  {}

func (a hedgedAttempt) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	return a.race.lateRequest.AppendTo(buffer, callID)
}

func (a hedgedAttempt) HandleReply(frame dataprotocol.Frame) {
	a.race.lateTicket.Release(frame.Kind != dataprotocol.KindError)
	if original := a.race.endLateAttempt(frame.Kind != dataprotocol.KindError); original != nil {
		original.HandleReply(frame)
	}
}

func (a hedgedAttempt) HandleFailure(cause *Error, wasSent bool) {
	a.race.lateTicket.Release(false)
	if original := a.race.endLateAttempt(false); original != nil {
		original.HandleFailure(cause, wasSent)
	}
}
