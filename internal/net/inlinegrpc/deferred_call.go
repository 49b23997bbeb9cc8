package inlinegrpc

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/bufferpool"
)

// MaxDeferral is the time after which grpc-go gets a deferred call instead. Its handler can ask another replica.
const MaxDeferral = 20 * time.Millisecond

// DeferFunc tries to start the work of a call, which another goroutine may complete. It runs right after the Handler, and must not wait.
// The work ends with one call of finish, with a response or with nil. finish does not wait, and does not retain response.
// The call can still go to grpc-go, so the work must have no effect.
type DeferFunc func(finish func(response []byte)) (isStarted bool)

// deferralState changes once.
type deferralState int32

const (
	deferralPending deferralState = iota
	deferralAnswered
	deferralAbandoned
)

// deferral is the part of a held call that another goroutine tries to answer. It is safe for concurrent use.
type deferral struct {
	output   *output
	streamID uint32
	state    atomic.Int32
}

func (d *deferral) getState() deferralState { return deferralState(d.state.Load()) }

// trySettle returns false if the deferral is no longer pending.
func (d *deferral) trySettle(state deferralState) bool {
	isSettled := d.state.CompareAndSwap(int32(deferralPending), int32(state))
	if isSettled {
		d.output.hasSettledDeferrals.Store(true)
	}
	return isSettled
}

// abandonCall has the reading goroutine release the call, unless it is settled.
func (d *deferral) abandonCall() {
	if d.trySettle(deferralAbandoned) {
		d.output.queue.mutex.Lock()
		defer d.output.queue.mutex.Unlock()
		d.output.queueFramesLocked(wakePing)
	}
}

// trySend queues the reply, so that the replies of one batch of work share a write.
// It settles the deferral under the queue's mutex, so that the acknowledgement of a later change of the settings follows the reply.
func (d *deferral) trySend(response []byte) {
	message := append(append(bufferpool.TakeBuffer(maxFramePayloadBytes), make([]byte, messagePrefixBytes)...), response...)
	defer bufferpool.RecycleBuffer(message)
	frames := bytes.NewBuffer(bufferpool.TakeBuffer(2 * maxFramePayloadBytes))
	writeReply(frames, d.streamID, message)
	defer bufferpool.RecycleBuffer(frames.Bytes())
	o := d.output
	o.queue.mutex.Lock()
	defer o.queue.mutex.Unlock()
	if !o.isBacklogged() && o.window.trySpendInlineCredit(len(message), func() bool { return d.trySettle(deferralAnswered) }) {
		o.queueFramesLocked(frames.Bytes())
	}
}

// A deferred call that goes to grpc-go after all is executed twice. That is the case for all pending ones whenever a later call
// goes there, such as a write. So a connection defers calls only while most of its deferrals are answered.
const (
	// deferralWeight is the number of calls that skip their deferral for each one that was wasted.
	deferralWeight = 32
	// maxDeferralDebt bounds a deferralBalance on both sides of zero.
	maxDeferralDebt = 32 * deferralWeight
)

// deferralBalance is positive while recent deferrals were mostly wasted.
type deferralBalance int

func (b *deferralBalance) recordOutcome(isAnswered bool) {
	if isAnswered {
		*b = max(*b-deferralWeight, -maxDeferralDebt)
	} else {
		*b = min(*b+deferralWeight, maxDeferralDebt)
	}
}

// admitDeferral reports whether a call may be deferred, and otherwise counts it as skipped.
func (b *deferralBalance) admitDeferral() bool {
	if *b <= 0 {
		return true
	}
	*b--
	return false
}

// deferCall keeps a call held, with its whole body, if start succeeds.
func (c *conn) deferCall(call *heldCall, body []byte, start DeferFunc) bool {
	if !c.deferralBalance.admitDeferral() {
		return false
	}
	d := &deferral{output: c.output, streamID: call.streamID}
	timer := time.AfterFunc(MaxDeferral, d.abandonCall)
	isStarted := start(func(response []byte) {
		if timer.Stop(); response != nil {
			d.trySend(response)
		}
		d.abandonCall()
	})
	if !isStarted {
		timer.Stop()
		return false
	}
	call.deferral, call.body = d, body
	c.consumedBytes += len(body)
	return true
}

// collectDeferredCalls drops the calls that were answered, and releases those that were abandoned.
func (c *conn) collectDeferredCalls() {
	if !c.output.hasSettledDeferrals.Load() || !c.output.hasSettledDeferrals.Swap(false) {
		return
	}
	var lastAbandonedID uint32
	c.heldCalls = slices.DeleteFunc(c.heldCalls, func(call heldCall) bool {
		if call.deferral == nil {
			return false
		}
		switch call.deferral.getState() {
		case deferralAnswered:
			c.recordAnsweredDeferral()
			c.recycleFields(call.fields)
			return true
		case deferralAbandoned:
			lastAbandonedID = call.streamID
		case deferralPending:
		}
		return false
	})
	c.releaseCalls(lastAbandonedID)
}

func (c *conn) recordAnsweredDeferral() {
	c.remainingPings = pingsPerReply
	c.deferralBalance.recordOutcome(true)
}

// reclaimCall ends the deferral of a call that is being released, and returns false if that has answered it.
func (c *conn) reclaimCall(call *heldCall) bool {
	if call.deferral.trySettle(deferralAbandoned); call.deferral.getState() == deferralAnswered {
		c.recordAnsweredDeferral()
		return false
	}
	c.deferralBalance.recordOutcome(false)
	c.consumedBytes -= len(call.body) // grpc-go returns this credit too.
	return true
}
