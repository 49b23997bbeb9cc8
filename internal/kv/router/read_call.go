package router

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// readsPerRangeCheck is the mean number of ordinary reads of which one asks for a newer descriptor.
const readsPerRangeCheck = 1024

// maxHealthyLag is how far the closed timestamp of a healthy follower is behind at most.
const maxHealthyLag = time.Second

// errRangeSplit ends a read of several keys that turn out to be in more than one range.
var errRangeSplit = meta.NewError(meta.CodeRangeMismatch, "the keys are in several ranges")

// readReceiver takes the outcome of a readCall.
type readReceiver interface {
	// receiveRows ends the call, unless it returns an error because the rows are malformed.
	// The call's reply is valid only until it returns.
	receiveRows() error
	receiveError(cause *Error)
}

// readCall reads sorted keys, or a span, from one range. A span is cut at the end of the range of its start.
type readCall struct {
	call
	receiver readReceiver
	request  dataprotocol.ReadRequest
	// spanEnd is the end of the span before the cut.
	spanEnd []byte
	reply   dataprotocol.RowsReply
	// inlineBuffer holds the reply of a gateway's own node.
	inlineBuffer []byte
	// callerMemory is the reservation of a gateway's caller, or nil.
	callerMemory *budget.Reservation
	// userCall is the operation to which a part of a multiRead belongs, and otherwise nil.
	userCall *connection.Operation
	// admission is that of the multiRead, or nil.
	admission *admission
	// mayBeOutdated asks for the range's current descriptor with the first attempt.
	mayBeOutdated bool
}

// newCall returns a call that is routed by key.
func (p *readPlan) newCall(client *Client, read operation, key []byte, now hlc.Instant, canceled <-chan struct{}) call {
	present := client.getReading(now).Time
	policy := retrypolicy.Policy{
		Route: p.route, Kind: retrypolicy.KindRecentRead, IsBounded: p.mode == meta.ReadBounded,
		HasValidTimestamp: p.isFresh || p.timestamp <= present || p.measurement.isBound && p.measurement.floor <= present,
	}
	if p.needsLeaseholder() {
		policy.Kind = retrypolicy.KindLeaseholderRead
	} else if p.timestamp <= present.Add(-maxHealthyLag) {
		policy.Kind = retrypolicy.KindClosedRead
	}
	return call{
		client: client, operation: read, key: key,
		callPolicy: callPolicy{Policy: policy, hasProgressTimeout: p.hasProgressTimeout},
		startedAt:  now, deadline: p.deadline, canceled: canceled, measurement: p.measurement,
	}
}

func (r *readCall) initializeCall(client *Client, plan *readPlan, now hlc.Instant, canceled <-chan struct{}) {
	r.call = plan.newCall(client, r, r.request.GetFirstKey(), now, canceled)
	r.read = r
	r.request.Mode, r.request.Timestamp, r.request.TrustsLease = plan.mode, plan.timestamp, plan.trustsLease
	r.request.NeedsLeaseholder = plan.route == RouteLeaseholder
	r.spanEnd, r.extraWeight = r.request.Span.End, plan.computeExtraWeight(r.request.RowLimit)
}

func (r *readCall) prepareAttempt() *Error {
	request, entry := &r.request, r.entry
	if request.IsScan {
		if request.Span.End = r.spanEnd; !entry.Span.ContainsSpan(request.Span) {
			request.Span.End = entry.Span.End
		}
	} else if len(request.Keys) > 1 && !entry.Span.EndsAfter(request.Keys[len(request.Keys)-1]) {
		return errRangeSplit
	}
	request.RangeID, request.DefersLargeReply = entry.RangeID, (r.client.gateway != nil || r.isSpeculative) && r.largeReplyBytes == 0
	request.CanClose = r.PrefersLeaseholder() || r.Route != RouteLocal && !r.ExpectsClosed(&r.retry)
	// A read that leaves the region, or is repeated, may do so because of an outdated descriptor.
	// Others check at times, because nothing else tells the client of the non-voters that a hot range gets in its region.
	request.ChecksRange = r.mayBeOutdated || r.attemptCount > 0 || isRemote(r.target) || rand.Uint32()%readsPerRangeCheck == 0
	request.DescriptorVersion, request.LeaseSequence = entry.DescriptorVersion, entry.LeaseSequence
	return nil
}

func (r *readCall) runInline(local LocalNode) ([]byte, bool) {
	if r.request.Output == meta.OutputCount || r.request.Output == meta.OutputGroups {
		return nil, false // The caller's goroutine would count the ranges one after the other.
	}
	// An inline reply is charged as it is built, and shares no connection.
	var isAnswered bool
	defersLargeReply := r.request.DefersLargeReply
	r.request.DefersLargeReply = false
	if userCall := r.GetOperation(); userCall != nil {
		r.request.Operation = new(userCall.DescribeAt(r.client.time.ReadMonotonic()))
		// The node has admitted the read of a caller in beginReply.
		r.request.Operation.HasResults = r.request.Operation.HasResults || r.callerMemory != nil
	}
	r.inlineBuffer, isAnswered = local.ReadInline(&r.request, r.inlineBuffer[:0], r.callerMemory)
	r.request.DefersLargeReply = defersLargeReply
	r.isChargedToCaller = isAnswered && r.callerMemory != nil
	return r.inlineBuffer, isAnswered
}

func (r *readCall) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	return r.request.AppendTo(buffer, callID)
}

func (r *readCall) handleSuccess(frame dataprotocol.Frame) error {
	if frame.Kind == dataprotocol.KindReplySize && r.largeReplyBytes == 0 {
		return r.fetchLargeReply(frame)
	} else if frame.Kind != dataprotocol.KindRows {
		return wire.ErrMalformed
	}
	if err := r.reply.Decode(frame.Body); err != nil {
		return err
	}
	if len(r.reply.Ranges) > 0 {
		r.client.ranges.Update(r.reply.Ranges...)
	}
	r.releaseLargeReply()
	return r.receiver.receiveRows()
}

func (r *readCall) failCall(cause *Error) {
	r.releaseLargeReply()
	r.receiver.receiveError(cause)
}

// getResumeKey returns a copy of the key at which the span continues after a successful scan, or nil.
func (r *readCall) getResumeKey() []byte {
	if r.reply.ResumeKey != nil {
		return bytes.Clone(r.reply.ResumeKey)
	}
	if !bytes.Equal(r.request.Span.End, r.spanEnd) {
		return r.request.Span.End
	}
	return nil
}

func (r *readCall) getServedBy() ServedBy {
	servedBy := newServedBy(&r.reply, r.request.RangeID, r.target, r.attemptCount == 1)
	servedBy.IsHedged = r.isHedged
	return servedBy
}

func newServedBy(reply *dataprotocol.RowsReply, rangeID RangeID, target *connection.Node, isFirstAttempt bool) ServedBy {
	role := RoleFollower
	if reply.IsLeaseholder {
		role = RoleLeaseholder
	}
	return ServedBy{RangeID: rangeID, NodeID: target.ID, Region: target.GetLocation().Region, Role: role, IsFirstAttempt: isFirstAttempt}
}
