package dataservice

import (
	"bytes"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidemark-db/tidemark/internal/base/budget"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/dataprotocol"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

// stepItemBytes is what a decoded write, check, read or participant takes besides its encoding.
const stepItemBytes = int(unsafe.Sizeof(meta.Mutation{}))

// deferredStep is one step of a transaction, from its frame to its reply.
type deferredStep struct {
	deferredRequest
	request   meta.StepRequest
	startedAt hlc.Instant
	vote      meta.Vote
}

func (c *connection) startStep(frame dataprotocol.Frame) {
	step := &deferredStep{deferredRequest: deferredRequest{conn: c, callID: frame.CallID}}
	rangeID, requestErr := step.decodeRequest(frame.Body)
	if requestErr != nil {
		c.sendError(frame.CallID, requestErr)
		return
	}
	step.startedAt = c.service.config.Time.ReadMonotonic()
	c.lastStepAt.Store(int64(step.startedAt))
	step.request.Header.IsBelowFairShare, step.request.SenderActiveAt = c.memory.IsBelowFairShare(), &c.lastStepAt
	step.request.IsSenderDisconnected = &c.isDisconnected
	c.service.config.Store.ExecuteStep(rangeID, &step.request, step.completeRequest)
}

// decodeRequest admits and copies body. After an error, s holds no memory.
func (s *deferredStep) decodeRequest(body []byte) (rangeID meta.RangeID, _ *meta.Error) {
	if requestErr := s.conn.caller.CheckRole(security.RoleWriter, "commit"); requestErr != nil {
		return 0, requestErr
	}
	var err error
	if rangeID, s.request, err = dataprotocol.DecodeStep(bytes.Clone(body)); err != nil {
		return 0, meta.NewError(meta.CodeInvalidArgument, "transaction step: %v", err)
	}
	if requestErr := s.request.Validate(); requestErr != nil {
		return 0, requestErr
	}
	// A query or a decision releases the locks that writes wait for, so it may use the memory that they must leave.
	if s.memory = s.conn.memory.NewReservation(); s.request.HasPart() {
		s.memory = s.conn.memory.NewWaitingReservation()
	}
	if itemCount := s.request.Part.CountItems() + len(s.request.Participants); !s.memory.Reserve(requestOverheadBytes + len(body) + itemCount*stepItemBytes) {
		s.memory.Close()
		return 0, budget.ErrExhausted
	}
	return rangeID, nil
}

func (s *deferredStep) completeRequest(vote meta.Vote, requestErr *meta.Error) {
	s.vote, s.requestErr = vote, requestErr
	s.conn.queueCompletion(s)
}

func (s *deferredStep) appendReply(replies *responder) {
	service := replies.service
	if s.requestErr != nil {
		service.stepMetrics.steps.WithLabelValues(stepNames[s.request.Kind], string(s.requestErr.Code)).Inc()
		replies.buffer = dataprotocol.AppendError(replies.buffer, s.callID, service.addCurrentRange(s.requestErr, s.request.Header.Key))
		return
	}
	service.stepMetrics.countVote(s.request.Kind, &s.vote)
	replies.buffer = dataprotocol.AppendVote(replies.buffer, s.callID, &s.vote)
	if s.request.HasPart() {
		s.conn.recordWriteLatency(replies.takenAt.Sub(s.startedAt))
	}
}

var stepNames = [...]string{meta.StepCommit: "commit", meta.StepPrepare: "prepare", meta.StepQuery: "query", meta.StepDecide: "decide"}

// stepMetrics is tidemark_transaction_steps_total.
type stepMetrics struct {
	steps  *prometheus.CounterVec
	byKind [len(stepNames)]struct{ succeeded, failed, aborted prometheus.Counter }
}

func newStepMetrics(registerer prometheus.Registerer) *stepMetrics {
	m := &stepMetrics{steps: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "tidemark_transaction_steps_total",
		Help: "Per-range steps of commits, by outcome: ok, failed (as for a conflict), aborted, or an error code.",
	}, []string{"step", "outcome"})}
	for kind, name := range stepNames {
		counters := &m.byKind[kind]
		counters.succeeded = m.steps.WithLabelValues(name, outcomeOK)
		counters.failed, counters.aborted = m.steps.WithLabelValues(name, "failed"), m.steps.WithLabelValues(name, "aborted")
	}
	return m
}

func (m *stepMetrics) countVote(kind meta.StepKind, vote *meta.Vote) {
	switch counters := &m.byKind[kind]; {
	case vote.Failure != nil:
		counters.failed.Inc()
	case vote.Kind == meta.VoteAborted || vote.Kind == meta.VoteExpired:
		counters.aborted.Inc()
	default:
		counters.succeeded.Inc()
	}
}
