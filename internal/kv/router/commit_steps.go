package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/router/connection"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
)

// decisionTimeout bounds the delivery of a decision. After it, the leaseholders reach the decision by themselves.
const decisionTimeout = 500 * time.Millisecond

// commitState is what the commits of a client share. The zero value is ready. It is safe for concurrent use.
type commitState struct {
	// failedRanges has the RangeID of each range that has left a step unanswered, until it answers a probe.
	failedRanges sync.Map
	// overdueRanges has a channel by the RangeID of each range with an overdue vote. It is closed when any prepare of the range ends.
	overdueRanges sync.Map
	// probes has each running *rangeProbe by its RangeID.
	probes               sync.Map
	pendingDecisionCount atomic.Int64
	writers              writerCounts
}

// waitForDecisions keeps a process that commits and exits from leaving its locks behind.
func (s *commitState) waitForDecisions() {
	for deadline := time.Now().Add(decisionTimeout); s.pendingDecisionCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(connection.MinCheckInterval)
	}
}

// commitAttempt sends the steps of one attempt, and passes their answers to the coordinator, on the connections' goroutines.
type commitAttempt struct {
	template call
	// tickets are held until the attempt has finished. mutex guards their refusals until then.
	tickets []commitTicket
	// finished is closed once the coordinator has left StatusWaiting. It then belongs to the commitCall again.
	finished chan struct{}

	mutex       sync.Mutex
	coordinator *transaction.Coordinator
	isFinished  bool
}

func (a *commitAttempt) sendSteps(requests []*meta.StepRequest) {
	client := a.template.client
	steps, now := make([]stepCall, len(requests)), client.time.ReadMonotonic()
	for i, request := range requests {
		step := &steps[i]
		step.attempt, step.request = a, request
		step.call = call{
			client: client, operation: step, key: request.Header.Key, callPolicy: a.template.callPolicy,
			startedAt: now, deadline: a.template.deadline, canceled: a.finished,
		}
		step.isStep, step.isSingleRound = true, request.Kind == meta.StepPrepare
		if request.HasPart() {
			step.callerCanceled = a.template.canceled
		}
		if request.Kind == meta.StepDecide {
			step.deadline, step.canceled = now.Add(decisionTimeout), nil
			client.commits.pendingDecisionCount.Add(1)
		}
		if request.Kind == meta.StepPrepare {
			step.startVoteTimer()
		}
		step.retryAttempt()
	}
}

// cancelScheduledStart aborts the attempt if its parts still wait for their start.
func (a *commitAttempt) cancelScheduledStart() {
	a.mutex.Lock()
	requests := a.coordinator.CancelScheduledAttempt()
	a.mutex.Unlock()
	a.sendSteps(requests)
}

// handleAnswer takes the vote of step, or else its error.
func (a *commitAttempt) handleAnswer(step *stepCall, vote *meta.Vote, err *Error) {
	if step.request.Kind == meta.StepDecide {
		step.client.commits.pendingDecisionCount.Add(-1)
		return
	}
	if step.request.Kind == meta.StepPrepare {
		step.stopVoteTimer()
	}
	requests, isLast := a.advanceCoordinator(step.request, vote, err)
	if a.sendSteps(requests); isLast {
		step.client.releaseTickets(a.tickets, err == nil, a.coordinator.HasLatePart())
		close(a.finished)
	}
}

func (a *commitAttempt) advanceCoordinator(request *meta.StepRequest, vote *meta.Vote, err *Error) (next []*meta.StepRequest, isLast bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.isFinished:
		return nil, false
	case err != nil:
		next = a.coordinator.HandleError(request, err)
	default:
		next = a.coordinator.HandleVote(request, vote)
	}
	a.isFinished = a.coordinator.GetStatus() != transaction.StatusWaiting
	return next, a.isFinished
}

// stepCall routes one step to the leaseholder of its anchor.
type stepCall struct {
	call
	attempt *commitAttempt
	request *meta.StepRequest
	// voteTimer and hasEnded are those of a meta.StepPrepare.
	voteTimer *time.Timer
	hasEnded  atomic.Bool
}

// prepareAttempt leaves it to the coordinator to send a part again, or with another expiration.
func (s *stepCall) prepareAttempt() *Error {
	if last := s.retry.LastError; s.request.HasPart() && last != nil && (s.retry.IsAmbiguous || last.Code == meta.CodeWriteExpired) {
		return last
	}
	if s.request.Kind == meta.StepCommit && s.attemptCount > 0 && !s.request.Part.IsWithin(s.entry.Span) {
		return meta.NewError(meta.CodeRangeMismatch, "a split has divided the keys of the commit")
	}
	return nil
}

func (*stepCall) runInline(LocalNode) ([]byte, bool) { return nil, false }

func (s *stepCall) AppendRequest(buffer []byte, callID dataprotocol.CallID) []byte {
	return dataprotocol.AppendStep(buffer, callID, s.entry.RangeID, s.request)
}

func (s *stepCall) handleSuccess(frame dataprotocol.Frame) error {
	vote, err := dataprotocol.DecodeVote(frame.Body)
	if err != nil || frame.Kind != dataprotocol.KindVote || vote.Kind == meta.VoteNone && s.request.Kind != meta.StepDecide {
		return wire.ErrMalformed
	}
	s.client.ranges.Update(vote.Ranges...)
	s.attempt.handleAnswer(s, &vote, nil)
	return nil
}

func (s *stepCall) failCall(cause *Error) {
	// A decision also times out on a range that is merely slow.
	isUnanswered := s.request.Kind != meta.StepDecide && (cause.Code == meta.CodeUnavailable || s.retry.IsAmbiguous)
	// The caller's context also ends at its deadline, which is no cancellation.
	isCanceled := isClosed(s.canceled) || isClosed(s.callerCanceled) && s.client.time.ReadMonotonic() < s.deadline
	if isUnanswered && s.entry != nil && !isCanceled {
		s.client.commits.failedRanges.Store(s.entry.RangeID, nil)
	}
	if cause.IsCapacityError() {
		s.attempt.recordRefusal(s.target, cause)
	}
	if s.retry.IsAmbiguous {
		cause = meta.NewError(meta.CodeOutcomeUnknown, "%s", cause.Message)
	}
	s.attempt.handleAnswer(s, nil, cause)
}
