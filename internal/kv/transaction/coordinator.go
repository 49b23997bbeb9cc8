package transaction

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

// minLargePartBytes is the size from which the upload of a part can take a significant fraction of meta.RecoveryDelay.
const minLargePartBytes = 32 << 10

// Status says what a Coordinator needs next.
type Status uint8

// The statuses.
const (
	// StatusNeedsAttempt asks for BeginAttempt, after a backoff if GetLastError is not nil, or for Abandon.
	StatusNeedsAttempt Status = iota
	// StatusWaiting means that the answer to a request is outstanding.
	StatusWaiting
	// StatusDone means that GetResult is final.
	StatusDone
)

// Coordinator is the state machine of one call that commits a transaction. It is not safe for concurrent use.
//
// Its methods return requests, which the driver sends in parallel, each to the leaseholder of its Header.Key.
// The driver ends each with HandleVote or HandleError. It need not deliver a meta.StepDecide, or wait for its answer.
// It may send a request again, and must set Header.IsRetry in it if an earlier send may have had an effect.
// It should not repeat a meta.StepPrepare for long, because the other parts hold their locks meanwhile.
type Coordinator struct {
	whole  *meta.Transaction
	header meta.Write
	// priority and conflictCount are those of meta.Step.
	priority      hlc.Timestamp
	conflictCount uint8
	// hasLatePart is true if a recovery has aborted the last attempt, or that has expired, while a part was in transit.
	hasLatePart bool
	// extraRecoveryDelay is that of meta.Step.
	extraRecoveryDelay time.Duration
	// startDelay is the time that an attempt leaves for the upload of its parts, before any takes a lock.
	startDelay time.Duration
	// hasShortAnchors is true if the current attempt has any. needsFullAnchors is true once such an attempt has been refused.
	hasShortAnchors, needsFullAnchors bool

	// sharing is that of meta.StepRequest. unconfirmedCount is the number of unanswered confirmations of sharingParts.
	sharing          meta.LockSharing
	sharingParts     []sharingPart
	unconfirmedCount int

	status Status
	// isAmbiguous is true once an attempt has ended that may have committed, or may yet.
	isAmbiguous bool
	// failure, if not nil, must be recorded in the home range before it is reported.
	failure *meta.Failure
	// refusal is the cause of RecordRefusal that failure records, or nil.
	refusal *meta.Error

	// requests holds the first request of each part of the current attempt.
	requests []meta.StepRequest
	// isUnprepared marks the parts that are known to need no meta.StepDecide.
	isUnprepared []bool
	tally        Tally
	startedAt    hlc.Timestamp
	// deferred holds the requests that are sent once all other parts are prepared.
	deferred []*meta.StepRequest

	timestamp hlc.Timestamp
	err       *meta.Error
}

// NewCoordinator returns the coordinator of a valid transaction, which must not change afterwards.
// header has the bounds of the commit timestamp, and a Nonce, or a RequestID for the key whole.FindAnchor().
// A priority of zero stands for the time of the first attempt.
func NewCoordinator(whole *meta.Transaction, header meta.Write, priority hlc.Timestamp, conflictCount uint8) *Coordinator {
	header.Key = whole.FindAnchor()
	return &Coordinator{whole: whole, header: header, priority: priority, conflictCount: conflictCount}
}

// GetStatus returns what the coordinator needs next.
func (c *Coordinator) GetStatus() Status { return c.status }

// GetLastError returns, at StatusNeedsAttempt, the error that has ended the last attempt.
// It is nil after an abort by a recovery or by a split, which needs no backoff.
func (c *Coordinator) GetLastError() *meta.Error { return c.err }

// HasLatePart reports, at StatusNeedsAttempt, whether the last attempt has ended because a part was still in transit.
func (c *Coordinator) HasLatePart() bool { return c.hasLatePart }

// GetResult returns the outcome at StatusDone. After any error but meta.CodeOutcomeUnknown, the call never takes effect.
func (c *Coordinator) GetResult() (hlc.Timestamp, *meta.Error) { return c.timestamp, c.err }

// BeginAttempt starts an attempt with a result of Partition and a random nonce. now estimates the cluster time,
// and expiration bounds the meta.Write.Expiration of the call. It is ignored once an attempt may have committed.
func (c *Coordinator) BeginAttempt(parts []Part, nonce meta.Nonce, now, expiration hlc.Timestamp) []*meta.StepRequest {
	if c.refusal != nil && c.failure == nil {
		c.failure = &meta.Failure{Kind: meta.FailureTimestampBound, Timestamp: max(now, 1)}
	}
	if c.failure != nil {
		// The delete never takes effect. It makes the request wait for an earlier attempt's lock on the home key.
		parts = []Part{{Transaction: meta.Transaction{Writes: []meta.Mutation{{Key: c.header.Key, IsDelete: true}}}}}
	}
	if duration := now.Sub(c.startedAt); c.hasLatePart && duration >= meta.RecoveryDelay {
		// A failover can also make a part late, but not twice.
		if c.extraRecoveryDelay > 0 && duration >= meta.RecoveryDelay+meta.MaxExtraRecoveryDelay {
			c.startDelay = min(2*duration, meta.MaxStartDelay)
		}
		c.extraRecoveryDelay = min(c.extraRecoveryDelay+duration, meta.MaxExtraRecoveryDelay)
	}
	startAt := now
	if len(parts) > 1 {
		startAt = now.Add(c.startDelay)
	}
	if c.header.IsRetry = c.isAmbiguous; !c.isAmbiguous {
		c.header.Expiration = min(expiration, startAt.Add(c.header.GetMaxLifetime()))
	}
	c.startedAt, c.hasLatePart, c.deferred = now, false, nil
	c.status, c.err, c.priority = StatusWaiting, nil, cmp.Or(c.priority, now)
	c.requests, c.isUnprepared, c.tally = make([]meta.StepRequest, len(parts)), make([]bool, len(parts)), NewTally(len(parts))
	step := meta.Step{Kind: meta.StepCommit, Priority: c.priority, ConflictCount: c.conflictCount, Failure: c.failure}
	step.ID.Attempt = meta.AttemptID{Nonce: nonce, Expiration: min(c.header.Expiration, startAt.Add(meta.MaxAttemptLifetime))}
	if len(parts) > 1 {
		step.Kind, step.Participants = meta.StepPrepare, make([]meta.Participant, len(parts))
		step.ExtraRecoveryDelay = c.extraRecoveryDelay
	}
	var anchors [][]byte
	anchors, c.hasShortAnchors = c.listAnchors(parts)
	requests := make([]*meta.StepRequest, len(parts))
	for i := range parts {
		header := c.header
		if header.Key = anchors[i]; !bytes.Equal(header.Key, c.header.Key) {
			header.Nonce, header.RequestID = 0, meta.RequestID{}
		}
		if step.ID.Index, step.Part = i, parts[i].Transaction; step.Kind == meta.StepPrepare {
			step.Participants[i] = meta.NewParticipant(header.Key, parts[i].Range)
		}
		c.requests[i] = meta.StepRequest{Header: header, Step: step, Sharing: c.sharing}
		requests[i] = &c.requests[i]
	}
	c.trackSharingParts()
	if step.ExtraRecoveryDelay > 0 && slices.ContainsFunc(requests, hasLargePart) {
		return c.deferSmallParts(requests)
	}
	return requests
}

func hasLargePart(request *meta.StepRequest) bool {
	return request.Part.GetSizeBytes() >= minLargePartBytes
}

// deferSmallParts returns the requests with large parts. The others then hold no lock, and start no recovery, during that upload.
func (c *Coordinator) deferSmallParts(requests []*meta.StepRequest) (large []*meta.StepRequest) {
	for _, request := range requests {
		if hasLargePart(request) {
			large = append(large, request)
		} else {
			c.deferred, c.isUnprepared[request.ID.Index] = append(c.deferred, request), true
		}
	}
	return large
}

// takeDeferredParts returns nil until all other parts are prepared.
func (c *Coordinator) takeDeferredParts() (requests []*meta.StepRequest) {
	if c.tally.preparedCount+len(c.deferred) == len(c.requests) {
		requests, c.deferred = c.deferred, nil
	}
	for _, request := range requests {
		c.isUnprepared[request.ID.Index] = false
	}
	return requests
}

// isAwaited reports whether the answer to request can still change anything.
func (c *Coordinator) isAwaited(request *meta.StepRequest) bool {
	return c.status == StatusWaiting && request.Kind != meta.StepDecide && request.ID.Attempt == c.requests[0].ID.Attempt
}

// HandleVote takes the answer to request.
func (c *Coordinator) HandleVote(request *meta.StepRequest, vote *meta.Vote) []*meta.StepRequest {
	if c.unconfirmedCount > 0 {
		c.handleConfirmation(request, nil)
		return nil
	}
	if !c.isAwaited(request) {
		return nil
	}
	c.recordStampedThrough(request.ID, vote)
	if request.Kind == meta.StepCommit {
		c.isAmbiguous = c.isAmbiguous || request.Header.IsRetry
	}
	index := request.ID.Index
	c.isUnprepared[index] = vote.Kind != meta.VotePrepared
	switch c.tally.AddVote(index, vote); {
	case c.tally.Decision == DecisionPending:
		return c.takeDeferredParts()
	case c.tally.Decision == DecisionCommit:
		return append(c.finishCommit(c.tally.GetCommitTimestamp()), c.listDecisions()...)
	case c.tally.Decision == DecisionExpired:
		c.status, c.hasLatePart = StatusNeedsAttempt, request.Kind == meta.StepPrepare && vote.Kind == meta.VoteExpired
		// If the only send of a part has found it expired, the part was never prepared, so no vote of a commit has been deleted.
		c.isAmbiguous = c.isAmbiguous || !c.hasLatePart || request.Header.IsRetry
		c.err = meta.NewError(meta.CodeUnavailable, "attempt %s expired before all its ranges had answered", request.ID.Attempt)
	case vote.Kind == meta.VoteFinal && vote.Failure == nil:
		return append(c.finishCommit(vote.Timestamp), c.listDecisions()...)
	case vote.Kind == meta.VoteFinal, vote.Failure != nil && !c.isAmbiguous && !c.header.HasRequestID():
		c.status, c.err = StatusDone, c.explainFailure(vote.Failure)
	default:
		c.status, c.failure = StatusNeedsAttempt, cmp.Or(c.failure, vote.Failure)
		c.hasLatePart = vote.Kind == meta.VoteAborted && vote.Failure == nil && len(vote.Ranges) == 0 && !vote.HasWaitedForLock
	}
	return c.listDecisions()
}

// HandleError ends a request that has no vote. requestErr must be meta.CodeOutcomeUnknown if any send may have an effect.
func (c *Coordinator) HandleError(request *meta.StepRequest, requestErr *meta.Error) []*meta.StepRequest {
	switch isUnknown := requestErr.Code == meta.CodeOutcomeUnknown; {
	case c.unconfirmedCount > 0:
		c.handleConfirmation(request, requestErr)
		return nil
	case !c.isAwaited(request):
		return nil
	case request.Kind == meta.StepPrepare && isUnknown:
		return []*meta.StepRequest{c.newResolution(meta.StepQuery, request.ID.Index)}
	case request.Kind == meta.StepQuery || isUnknown:
		// The leaseholders decide this attempt. The next one finds the result in the home range.
		c.status, c.err, c.isAmbiguous = StatusNeedsAttempt, requestErr, true
		return nil
	}
	// Only the coordinator sends this part, so it is never prepared.
	c.isUnprepared[request.ID.Index] = true
	if requestErr.Code == meta.CodeTimestampRefused && meta.IsRenewal(&c.header, int(c.conflictCount)) && slices.Contains(c.isUnprepared, false) {
		return nil // The end of the attempt would cancel the renewal of the other parts.
	}
	c.tally.Decision = DecisionAbort
	c.hasLatePart = request.Kind == meta.StepPrepare && requestErr.Code == meta.CodeWriteExpired && requestErr.Timestamp > request.ID.Attempt.Expiration
	switch c.status, c.err = StatusNeedsAttempt, requestErr; {
	case isTransient(requestErr.Code) && !requestErr.AwaitsClockDecision():
	case c.hasShortAnchors && mayRefuseShortAnchor(requestErr.Code):
		c.needsFullAnchors, c.err = true, nil
	case c.failure == nil && MustRecordRefusal(&c.header, requestErr):
		c.RecordRefusal(requestErr)
	default:
		c.Abandon(requestErr)
	}
	return c.listDecisions()
}

func isTransient(code meta.Code) bool {
	return slices.Contains([]meta.Code{
		meta.CodeUnavailable, meta.CodeOverloaded, meta.CodeNotLeaseholder, meta.CodeNoLocalReplica, meta.CodeRangeMismatch, meta.CodeWriteExpired,
	}, code)
}

// MustRecordRefusal reports whether cause, which may be nil, must not end a call before the home range has looked up
// the RequestID of header. An earlier call with that ID may have committed, or may yet.
func MustRecordRefusal(header *meta.Write, cause *meta.Error) bool {
	return cause != nil && header.HasRequestID() && (cause.Code == meta.CodeTimestampRefused || cause.Code == meta.CodeInvalidArgument)
}

// RecordRefusal makes the next attempt, which needs no parts, return the first result of the request ID, or record cause under it.
func (c *Coordinator) RecordRefusal(cause *meta.Error) {
	if c.err = nil; c.failure == nil {
		c.refusal = cause
	}
}

// Abandon ends the call with cause, or with meta.CodeOutcomeUnknown if it may take effect. It does nothing at StatusDone.
func (c *Coordinator) Abandon(cause *meta.Error) {
	if c.status == StatusDone {
		return
	}
	if c.isAmbiguous || c.status == StatusWaiting {
		cause = meta.NewError(meta.CodeOutcomeUnknown, "the commit may or may not take effect: %s", cause.Message)
		cause.Timestamp = c.header.Expiration
	}
	c.status, c.timestamp, c.err = StatusDone, 0, cause
}

// CancelScheduledAttempt returns a query of each part if the current attempt has a start delay, and otherwise nil.
// The first query that precedes the start aborts the attempt, which could else commit long after its caller's cancellation.
func (c *Coordinator) CancelScheduledAttempt() (requests []*meta.StepRequest) {
	if c.status != StatusWaiting || c.requests[0].GetStartDelay(c.startedAt) == 0 {
		return nil
	}
	for index := range c.requests {
		requests = append(requests, c.newResolution(meta.StepQuery, index))
	}
	return requests
}

func (c *Coordinator) listDecisions() (requests []*meta.StepRequest) {
	for index, isUnprepared := range c.isUnprepared {
		if !isUnprepared {
			requests = append(requests, c.newResolution(meta.StepDecide, index))
		}
	}
	return requests
}

func (c *Coordinator) newResolution(kind meta.StepKind, index int) *meta.StepRequest {
	prepare := &c.requests[index]
	return &meta.StepRequest{
		Header: meta.Write{Key: prepare.Header.Key},
		Step:   meta.Step{Kind: kind, ID: prepare.ID, CommitTimestamp: c.tally.GetCommitTimestamp()},
	}
}
