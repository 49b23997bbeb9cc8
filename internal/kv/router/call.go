package router

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/prefetch"
	"github.com/tidemark-db/tidemark/internal/kv/rangecache"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

const (
	// cutOffTimeout bounds the calls of a gateway whose node has lost its liveness. Such a node is usually cut off,
	// and finding each replica to be unreachable would take seconds. It covers opening a connection to another region.
	cutOffTimeout = 750 * time.Millisecond
	cutOffReason  = "this node is cut off from a majority of the system group"
	// callOverheadBytes is what a call is charged besides its keys and values.
	callOverheadBytes = 768
)

// operation is what differs between reading and writing a range.
type operation interface {
	// prepareAttempt adapts the request to call.entry and call.target. An error ends the call.
	prepareAttempt() *Error
	// runInline appends the reply frame if the gateway's own node can answer at once.
	runInline(local LocalNode) ([]byte, bool)
	// AppendRequest runs under the connection's mutex.
	AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte
	// handleSuccess ends the call, unless it returns an error because frame is malformed.
	handleSuccess(frame dataprotocol.Frame) error
	// failCall ends the call.
	failCall(cause *Error)
}

// callPolicy holds the properties of a call that do not change after its first attempt.
type callPolicy struct {
	retrypolicy.Policy
	// extraWeight is the result of computeExtraWeight for a read.
	extraWeight int
	// isBulk is the result of isBulkCaller.
	isBulk bool
	// hasProgressTimeout is true for a read of WithProgressTimeout.
	hasProgressTimeout bool
	// isSpeculative is true for a part of a scan that the page may not need, and whose byte limit one row can exceed many times.
	// It is also true for ForwardGet, whose byte limit is zero.
	isSpeculative bool
	// isStep is true for a stepCall. isSingleRound makes the call fail where it would pause.
	isStep, isSingleRound bool
}

// call routes one request to one range, and retries it. Attempts are grouped in rounds: each round asks
// the most promising replicas once, without a pause. At any time one goroutine, slot, queue or hedge owns the call.
type call struct {
	client    *Client
	operation operation
	// read is the operation if that is a readCall, and hedge if it is a hedge. Each is nil otherwise.
	read  *readCall
	hedge *hedge
	key   []byte
	callPolicy
	startedAt, deadline hlc.Instant
	measurement         stalenessMeasurement
	// canceled is closed when the caller has stopped waiting. It may be nil.
	canceled <-chan struct{}
	// callerCanceled is that of the commit, for a step that can write. No such step is sent after a cancellation.
	callerCanceled <-chan struct{}

	entry  *rangecache.Entry
	target *connection.Node
	// ticket is nil unless the call is a write or a large read.
	ticket       *connection.Ticket
	attemptCount int
	roundCount   int
	// fetchFailureCount counts the requests of the call that the directory did not answer.
	fetchFailureCount int
	retry             retrypolicy.State
	// hasReloadedRange is true once the call has waited for the directory to correct its entry.
	hasReloadedRange bool
	// followerDeadline is zero, unless the leaseholder refuses a read that the followers have not closed.
	followerDeadline hlc.Instant
	// isChargedToCaller is true if the gateway's own node answered the last inline attempt within the caller's memory.
	isChargedToCaller bool
	// largeReplyBytes is reserved for a reply whose size a replica has reported, or zero.
	largeReplyBytes int
	isHedged        bool
}

// A connection finds these by type assertions.
var (
	_ connection.WriteAttempt       = (*call)(nil)
	_ connection.LeaseholderAttempt = (*call)(nil)
	_ connection.OperationAttempt   = (*call)(nil)
	_ connection.HedgeableAttempt   = (*call)(nil)
	_ connection.HedgeableAttempt   = (*batchedGet)(nil)
)

// hasCutOffTimeout reports whether cutOffTimeout replaces the longer timeouts of callers.
func (c *Client) hasCutOffTimeout() bool {
	return c.gateway != nil && !c.gateway.IsLive() && !c.waitsWhenCutOff()
}

// dispatchAttempt starts the next attempt, or the pause before the next round, or ends the call.
func (c *call) dispatchAttempt(now hlc.Instant) {
	isCutOff := c.client.gateway != nil && !c.client.gateway.IsLive()
	if isCutOff && !c.client.waitsWhenCutOff() && !c.measurement.isWaitingForEstimate(c.client, now) {
		c.deadline = min(c.deadline, now.Add(cutOffTimeout))
	}
	previous := c.entry
	if c.entry = c.client.findRange(c.key, c.Route); c.entry.RangeID == 0 {
		c.resolveGap()
		return
	}
	if previous != nil && c.entry.DescriptorVersion > previous.DescriptorVersion {
		// The earlier attempts named an outdated range, so the nearest replica is worth asking again.
		c.retry.Round, c.retry.IsEntryRejected = retrypolicy.Round{}, false
	}
	target := c.chooseTarget(now)
	if target == nil && c.IsServedWhenCutOff() && c.fetchFailureCount == 1 {
		// The cached replicas have failed too, so the directory is asked once more.
		c.hasReloadedRange = false
		c.fetchFailureCount++
	}
	if !c.hasReloadedRange && (c.isMisrouted(target) || c.mayBeCutOffFrom(target, isCutOff) || c.needsDirectory(target, now)) {
		c.reloadRange(now)
		return
	}
	if c.target = target; target == nil {
		c.endRound(now)
		return
	}
	if err := c.operation.prepareAttempt(); err != nil {
		c.operation.failCall(err)
		return
	}
	if c.countAttempt(); c.tryRejoinAttempt() {
		return
	}
	if c.target.IsInProcess {
		if frame, isAnswered := c.operation.runInline(c.client.gateway.Local); isAnswered {
			c.HandleReply(dataprotocol.ParseFrame(frame))
			return
		}
	}
	if c.acquireTicket(now) {
		c.sendAttempt(now)
	}
}

func (c *call) sendAttempt(now hlc.Instant) {
	conn := c.chooseConnection()
	if c.measurement.needsSample {
		conn.RequestPing()
	}
	if err := conn.SendRequest(c.newRequest(c, now)); err == connection.ErrNoClusterTime {
		c.WaitForClockSample(now)
	} else if err != nil {
		c.HandleFailure(err, false)
	}
}

// newRequest returns the request of an attempt that is sent now.
func (c *call) newRequest(pending connection.Attempt, now hlc.Instant) connection.Request {
	kind := connection.KindShortRead
	switch {
	case c.isStep:
		kind = connection.KindStep
	case c.IsWrite():
		kind = connection.KindWrite
	case c.read == nil || c.PrefersLeaseholder() || c.Route == RouteLocal || c.largeReplyBytes > 0:
		kind = connection.KindPinnedRead
	case !c.ExpectsClosed(&c.retry) || c.read.request.IsLarge():
		kind = connection.KindLongRead
	}
	request := connection.NewRequest(pending, kind, now, c.deadline, c.hasProgressTimeout)
	request.IsLargeRead = c.read != nil && c.ticket != nil
	return request
}

func (c *call) countAttempt() {
	c.attemptCount++
	c.retry.Round.AddNode(c.target.ID)
}

func (c *call) PrefetchState() { prefetch.LoadObject(c) }

func (c *call) CanRepeat() bool { return c.IsRepeatable() }

func (c *call) GetWeight() int { return 1 + c.extraWeight }

func (c *call) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	return c.operation.AppendRequest(buffer, callID)
}

// GetOperation implements connection.OperationAttempt. A small read ends sooner than a cancellation could reach it.
func (c *call) GetOperation() *connection.Operation {
	if c.read == nil || !c.read.request.IsLarge() {
		return nil
	}
	return c.read.userCall
}

// IsAbandoned reports whether nobody waits for the call's outcome any more.
func (c *call) IsAbandoned() bool {
	return isClosed(c.canceled) || c.isStep && isClosed(c.callerCanceled) || c.hedge.hasLost()
}

// isClosed returns false for a nil signal.
func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// retryAttempt dispatches again if the caller still waits.
func (c *call) retryAttempt() {
	switch now := c.client.time.ReadMonotonic(); {
	case c.client.lifetime.Err() != nil:
		c.operation.failCall(c.client.getStopError())
	case now < c.deadline && !c.IsAbandoned():
		c.dispatchAttempt(now)
	default:
		if c.PrefersLeaseholder() && now >= c.deadline {
			// A former leaseholder may be too slow to redirect any call in time.
			c.client.directory.RefreshRange(c.key, now)
		}
		c.failWithLastError(now)
	}
}

// failWithLastError ends the call with its last error, under a code that users see.
func (c *call) failWithLastError(now hlc.Instant) {
	cause := c.retry.LastError
	switch {
	case cause == nil && c.startedAt >= c.deadline:
		// A commit's query starts at the deadline if its prepare has timed out.
		cause = meta.NewError(meta.CodeUnavailable, "the range of key %.64q did not answer in time", c.key)
	case cause == nil:
		cause = meta.NewError(meta.CodeUnavailable, "no replica of the range of key %.64q is reachable", c.key)
	case cause.Code == meta.CodeNotClosed:
	case cause.Code == meta.CodeNoLocalReplica && c.IsRestricted():
	case cause.Code == meta.CodeNotLeaseholder && c.IsRestricted():
		cause = &Error{Code: meta.CodeNotClosed, Message: "a strong read needs the leaseholder: " + cause.Message, Timestamp: cause.Timestamp}
	default:
		reason := "is unreachable"
		if c.client.hasCutOffTimeout() {
			reason = "is unreachable, because " + cutOffReason
		} else if now >= c.deadline {
			reason = "did not answer before the timeout"
		}
		cause = meta.NewError(meta.CodeUnavailable, "the range of key %.64q %s: %s", c.key, reason, cause.Message)
	}
	c.operation.failCall(cause)
}

func (c *call) HandleReply(frame dataprotocol.Frame) {
	if frame.Kind != dataprotocol.KindError {
		c.releaseAfterSuccess()
	}
	if requestErr := c.measurement.checkClock(c.client); requestErr == errClockCorrected || requestErr == errDowntimeUnknown {
		c.ticket.Release(false)
		c.operation.failCall(requestErr)
		return
	} else if requestErr != nil && frame.Kind != dataprotocol.KindError {
		c.client.requestTimeFromPeer(c.client.time.ReadMonotonic())
		c.handleError(requestErr)
		return
	}
	var err error
	if frame.Kind != dataprotocol.KindError {
		if c.roundCount > 0 {
			c.client.nodes.Budget.RecordRecovery()
		}
		if err = c.operation.handleSuccess(frame); err == nil {
			return
		}
	} else {
		var requestErr *Error
		if requestErr, err = dataprotocol.DecodeError(frame.Body); err == nil {
			c.handleError(requestErr)
			return
		}
	}
	c.HandleFailure(meta.NewError(meta.CodeUnavailable, "reply of node %d: %v", c.target.ID, err), true)
}

func (c *call) handleError(requestErr *Error) {
	// A write that is sent again must name the range that a split has left it in.
	if c.client.ranges.Update(requestErr.Ranges...); c.releaseAfterError(requestErr) {
		return
	}
	if requestErr.Code == meta.CodeRateExceeded {
		c.operation.failCall(meta.NewOverloadedError(meta.ReasonRate, "%s", requestErr.Message))
		return
	}
	c.HandleFailure(requestErr, false)
}

// HandleFailure learns what it can from a failed attempt, and carries out the policy's decision.
func (c *call) HandleFailure(requestErr *Error, wasSent bool) {
	c.ticket.Release(false)
	var action retrypolicy.Action
	c.retry, action = c.DecideRetry(c.retry, retrypolicy.Failure{
		Cause:                    requestErr,
		IsUnanswered:             wasSent,
		IsFromLeaseholder:        c.target.ID == c.entry.Leaseholder,
		IsFromReplica:            slices.Contains(c.entry.GetReplicas(), c.target.ID),
		IsFromCurrentLeaseholder: c.target.ID == c.client.findRange(c.key, c.Route).Leaseholder,
		IsFromOtherRegion:        isRemote(c.target),
		IsRedirect:               requestErr.Code == meta.CodeOverloaded && c.isRedirectedWrite(requestErr),
		IsChargedToCaller:        c.isChargedToCaller && c.target.IsInProcess,
	})
	if action == retrypolicy.ActionFail || action == retrypolicy.ActionShed && !c.tryShed(requestErr) {
		c.operation.failCall(requestErr)
		return
	}
	c.retryAttempt()
}

// tryShed reports whether the budget lets a read that was refused as overloaded ask a further replica.
func (c *call) tryShed(requestErr *Error) bool {
	now := c.client.time.ReadMonotonic()
	// The window has recorded a refusal of a large read, which must not send the small ones away.
	if c.ticket == nil || !c.ticket.Class.IsLimitedBy(requestErr) {
		c.target.RecordOverload(now)
	}
	return requestErr == connection.ErrQueueFull || c.client.nodes.Budget.TryHedge(now)
}

// endRound ends the call if retries cannot succeed, and otherwise pauses.
func (c *call) endRound(now hlc.Instant) {
	if c.retry.Round.IsShedding && !c.retry.IsAwaitingFollower() {
		c.pauseOrRefuseRead(now)
		return
	}
	c.client.directory.RefreshRange(c.key, now)
	if c.isSingleRound || (c.IsRestricted() || !c.client.waitsWhenCutOff()) && c.shouldFailEarly(now) {
		c.failWithLastError(now)
		return
	}
	c.recordRefusedRound(now)
	c.pauseCall(now)
}

// pauseCall starts a new round after an eighth to a quarter of the call's age. The monitor's now can precede the call's start.
func (c *call) pauseCall(now hlc.Instant) {
	c.roundCount++
	// The call's turn at the directory may not have come in time.
	c.hasReloadedRange = c.hasReloadedRange && !c.retry.IsEntryRejected
	if backoff := min(max(now.Sub(c.startedAt), 0)/4, maxBackoff); c.beginWait() {
		c.client.waiting.pauseCall(c, min(now.Add(backoff/2+rand.N(backoff/2+1)), c.getPauseDeadline()), c.getPauseDeadline())
	}
}

// resolveGap fetches the descriptor of a key that the cache does not know.
func (c *call) resolveGap() {
	if err := c.client.checkLoadable(c.key, c.Route); err != nil {
		c.operation.failCall(err)
	} else if c.beginWait() {
		c.client.waiting.fetchRange(c, c.deadline)
	}
}

// reloadRange fetches the descriptor again from the nearest system member. On failure the call continues with the cached entry.
func (c *call) reloadRange(now hlc.Instant) {
	if c.hasReloadedRange = true; c.beginWait() {
		c.client.waiting.fetchRange(c, min(now.Add(probeTimeout), c.deadline))
	}
}

// beginWait ends the round. It returns false, and ends the call, if the client has no memory for a further waiting call.
func (c *call) beginWait() bool {
	c.retry.Round = retrypolicy.Round{}
	err := c.client.reserveMemory(callOverheadBytes)
	if err != nil {
		c.operation.failCall(err)
	}
	return err == nil
}

// resumeAfterWait follows beginWait. fetchError is that of a request to the directory, or nil.
func (c *call) resumeAfterWait(fetchError *Error) {
	c.client.memory.Release(callOverheadBytes)
	if fetchError != nil {
		c.fetchFailureCount++
	}
	switch {
	case c.followerDeadline != 0 && c.client.time.ReadMonotonic() >= c.followerDeadline:
		c.operation.failCall(c.newRefusedReadError())
	case fetchError == nil || c.entry.RangeID != 0:
		c.retryAttempt()
	case fetchError.Code != meta.CodeUnavailable:
		c.operation.failCall(fetchError)
	default:
		c.retry.LastError = meta.NewError(meta.CodeUnavailable, "its location is not known: %s", fetchError.Message)
		c.pauseCall(c.client.time.ReadMonotonic())
	}
}
