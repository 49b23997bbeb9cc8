package sim

import (
	"sync/atomic"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/kv/transaction"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of transactions.
const (
	CounterSingleRangeCommit Counter = "transaction committed in one range"
	CounterCrossRangeCommit  Counter = "transaction committed across ranges"
	CounterRepeatedAttempt   Counter = "transaction attempt repeated"
	CounterConflict          Counter = "transaction refused for a conflict"
	CounterCoordinatorCrash  Counter = "coordinator crashed"
	CounterPartRecovery      Counter = "part decided without its coordinator"
	CounterIncrement         Counter = "increment acknowledged"
)

const maxTransactionAttempts = 5

// transactor is a client with one transaction, which drives the coordinator as a router does.
type transactor struct {
	simulation  *simulation
	whole       *meta.Transaction
	header      meta.Write
	call        *oracle.TransactionCall
	coordinator *transaction.Coordinator
	// delay is the time that a request or its answer takes. getDelay returns that of a request, or false to lose it.
	delay    time.Duration
	getDelay func(*meta.StepRequest) (time.Duration, bool)
	// editRequests, if not nil, may change the first requests of each attempt.
	editRequests func([]*meta.StepRequest)
	// extraTimeout is added to the timeout of each request.
	extraTimeout time.Duration
	// senderActiveAt and isSenderDisconnected are those of meta.StepRequest.
	senderActiveAt       *atomic.Int64
	isSenderDisconnected *atomic.Bool
	// isFaulty enables wrong routes, outdated ranges, early timeouts, repeated requests and crashes.
	isFaulty bool
	// onResult, if not nil, follows the end of the call.
	onResult func()

	attemptCount, partCount int
	recoveryCount           uint64
	isStopped               bool
	committedAt             hlc.Timestamp
	err                     *meta.Error
}

// sentPart is a part that a transactor has sent, for the check of a recovery that decides it.
type sentPart struct {
	call   *oracle.TransactionCall
	writes []meta.Mutation
}

func (s *simulation) newTransactor(whole *meta.Transaction, header meta.Write, priority hlc.Timestamp, conflictCount uint8) *transactor {
	t := &transactor{
		simulation: s, whole: whole, header: header, call: s.model.BeginTransaction(whole, header), delay: time.Millisecond,
		recoveryCount: s.counts[CounterRecovery],
	}
	t.createCoordinator(priority, conflictCount)
	t.getDelay = func(*meta.StepRequest) (time.Duration, bool) { return t.delay, true }
	return t
}

func (t *transactor) createCoordinator(priority hlc.Timestamp, conflictCount uint8) {
	sharing := t.simulation.drawLockSharing(&t.header)
	t.coordinator = transaction.NewCoordinator(t.whole, t.header, priority, conflictCount)
	t.coordinator.SetSharing(sharing)
	t.call.AllowSharing(sharing)
}

func (p *parameters) favorTransactions(r random) {
	p.keyCount, p.initialRangeCount, p.missedSplitCount, p.roundCount = drawElement(r, 8, 16), drawElement(r, 2, 4), 0, 1
	p.faultPhase, p.faultInterval, p.maxFaultDuration = 10*time.Second, 3*time.Second, 2*time.Second
	p.transactionInterval, p.writeInterval = drawElement(r, 60*time.Millisecond, 150*time.Millisecond), 200*time.Millisecond
	p.realTimeCallInterval = 200 * time.Millisecond
	p.changeFaultPercent, p.storageCrashPercent, p.syncWindowPercent, p.backgroundLatency = 3, 0, 0, 10*time.Millisecond
}

func (s *simulation) drawNonce() meta.Nonce {
	s.writeCount++
	return meta.Nonce(s.writeCount)
}

// makeMutation returns a put of a unique value.
func (s *simulation) makeMutation(key oracle.KeyIndex) meta.Mutation {
	return meta.Mutation{Key: key.GetKey(), Value: s.makePut(key).Value}
}

func (s *simulation) drawTransaction() *meta.Transaction {
	r := s.random
	whole := &meta.Transaction{ReadTimestamp: s.readClusterTime().Add(-drawElement(r, 0, 0, 0, 200*time.Millisecond, 3*time.Second))}
	for _, index := range r.Perm(s.parameters.keyCount)[:min(drawElement(r, 1, 1, 2, 2, 4), s.parameters.keyCount)] {
		write := s.makeMutation(oracle.KeyIndex(index))
		if r.drawChance(25) && s.model.CanWriteWithoutValue(oracle.KeyIndex(index)) {
			write.Value, write.IsDelete = nil, true
		} else {
			write.TTL = s.drawTTL()
		}
		whole.Writes = append(whole.Writes, write)
	}
	for range drawElement(r, 0, 1, 1, 2) {
		switch key := s.drawKey(); r.IntN(3) {
		case 0:
			whole.Checks = append(whole.Checks, meta.Check{Key: key.GetKey(), IfTimestamp: s.model.GetVersionTimestamp(key)})
		case 1:
			whole.ReadKeys = append(whole.ReadKeys, key.GetKey())
		default:
			start, end := key.GetKey(), (key + 1 + oracle.KeyIndex(r.IntN(3))).GetKey()
			whole.ReadSpans = append(whole.ReadSpans, meta.Span{Start: drawElement(r, start, start, start, nil), End: drawElement(r, end, end, end, nil)})
		}
	}
	if s.parameters.hasHotKeys {
		s.addHotKeys(whole)
	}
	return whole
}

func (s *simulation) startRandomTransaction() {
	r, whole, now := s.random, s.drawTransaction(), s.readClusterTime()
	header := meta.Write{Key: whole.FindAnchor(), Nonce: s.drawNonce()}
	if r.drawChance(30) {
		replaceNonce(&header, now)
	}
	header.Expiration = now.Add(drawElement(r, 500*time.Millisecond, 2*time.Second, 6*time.Second, meta.MaxNonceLifetime))
	switch r.IntN(12) {
	case 0:
		header.MinTimestamp = now.Add(200 * time.Millisecond)
	case 1:
		header.MaxTimestamp = now.Add(r.drawDuration(-100*time.Millisecond, 500*time.Millisecond))
	case 2, 3, 4:
		header.PreviousCommit = s.model.GetLastCommit()
	}
	t := s.newTransactor(whole, header, 0, drawElement[uint8](r, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3))
	t.isFaulty = true
	t.getDelay = func(*meta.StepRequest) (time.Duration, bool) {
		if r.drawChance(4) {
			return s.drawFaultDuration(), r.drawChance(50)
		}
		return r.drawDuration(0, s.parameters.regionLatency), true
	}
	if repeat := *t; header.HasRequestID() {
		s.scheduleEvent(r.drawSkewedDuration(s.parameters.faultPhase, 8), repeat.repeatCall)
	}
	t.beginAttempt()
}

// repeatCall makes a second call with the same request ID.
func (t *transactor) repeatCall() {
	if s := t.simulation; s.isInjectingFaults && t.recoveryCount == s.counts[CounterRecovery] {
		t.header.Expiration = s.readClusterTime().Add(maxAttemptTimeout)
		t.createCoordinator(0, 0)
		t.beginAttempt()
	}
}

func (t *transactor) findRange(key []byte) (meta.RangeInfo, *meta.Error) {
	s := t.simulation
	if p := s.drawMachine().process; t.isFaulty && p != nil && s.random.drawChance(30) {
		if info, isLocal := p.getStore().FindRange(key); isLocal {
			return info, nil
		}
	}
	return s.model.FindRange(key), nil
}

func (t *transactor) beginAttempt() {
	s := t.simulation
	if t.attemptCount++; t.attemptCount > 1 {
		s.counts[CounterRepeatedAttempt]++
	}
	parts, requestErr := transaction.Partition(t.whole, t.findRange)
	switch {
	case t.isFaulty && (t.attemptCount > maxTransactionAttempts || !s.isInjectingFaults || t.recoveryCount != s.counts[CounterRecovery]):
		t.coordinator.Abandon(meta.NewError(meta.CodeUnavailable, "the call has timed out"))
		t.sendRequests(nil)
	case requestErr != nil:
		t.sendRequests(nil)
	default:
		t.partCount = len(parts)
		requests := t.coordinator.BeginAttempt(parts, s.drawNonce(), s.readClusterTime(), t.header.Expiration)
		if t.editRequests != nil {
			t.editRequests(requests)
		}
		t.sendRequests(requests)
	}
}

// sendRequests follows each call of the coordinator that can have changed its status.
func (t *transactor) sendRequests(requests []*meta.StepRequest) {
	s, status := t.simulation, t.coordinator.GetStatus()
	if status == transaction.StatusDone {
		t.checkResult()
	}
	for _, request := range requests {
		if t.isFaulty && s.random.drawChance(1) {
			s.counts[CounterCoordinatorCrash]++
			t.isStopped = true
			return
		}
		if request.IsConfirmation() {
			s.counts[CounterConfirmation]++
		}
		if request.HasPart() {
			s.sentParts[request.ID] = sentPart{t.call, request.Part.Writes}
		}
		t.sendRequest(request, false)
	}
	if status == transaction.StatusNeedsAttempt {
		backoff := time.Millisecond
		if t.coordinator.GetLastError() != nil {
			backoff = s.random.drawSkewedDuration(500*time.Millisecond, 4)
		}
		s.scheduleEvent(backoff, t.beginAttempt)
	}
}

// sendRequest passes one outcome of request to the coordinator. isResend means that an earlier send may have an effect.
func (t *transactor) sendRequest(request *meta.StepRequest, isResend bool) {
	s, isEnded := t.simulation, false
	endRequest := func(vote meta.Vote, requestErr *meta.Error) {
		if isEnded {
			return
		}
		isEnded = true
		if requestErr != nil && isResend {
			requestErr = meta.NewError(meta.CodeOutcomeUnknown, "%v", requestErr)
		}
		isUnknown := requestErr != nil && requestErr.Code == meta.CodeOutcomeUnknown
		if isUnknown && s.isInjectingFaults && t.recoveryCount == s.counts[CounterRecovery] && s.random.drawChance(50) {
			request.Header.IsRetry = true
			t.sendRequest(request, true)
		} else {
			t.handleAnswer(request, &vote, requestErr)
		}
	}
	m, timeout := s.machinesByNode[s.model.FindRange(request.Header.Key).Leaseholder], maxAttemptTimeout
	if t.isFaulty {
		if timeout = s.random.drawSkewedDuration(maxAttemptTimeout, 3); s.random.drawChance(5) {
			m = s.drawMachine()
		}
	}
	if m.process == nil {
		s.scheduleEvent(t.delay, func() { endRequest(meta.Vote{}, meta.NewError(meta.CodeUnavailable, "%v refuses the connection", m)) })
		return
	}
	s.scheduleEvent(timeout+t.extraTimeout+request.GetStartDelay(s.readClusterTime()), func() { endRequest(meta.Vote{}, meta.NewError(meta.CodeOutcomeUnknown, "%v does not answer", m)) })
	t.deliverRequest(m.process, request, endRequest)
}

// deliverRequest passes request and its vote through their encodings.
func (t *transactor) deliverRequest(p *process, request *meta.StepRequest, done func(meta.Vote, *meta.Error)) {
	s, received := t.simulation, meta.DecodeStepRequest(wire.NewDecoder(request.AppendTo(nil)))
	oracle.Require(received.Validate() == nil, "the coordinator sends an invalid request: %v", received.Validate())
	received.SenderActiveAt, received.IsSenderDisconnected = t.senderActiveAt, t.isSenderDisconnected
	delay, isDelivered := t.getDelay(request)
	if !isDelivered {
		return
	}
	p.scheduleTask(delay, func() {
		isAnswered := false
		p.getStore().ExecuteStep(0, &received, func(vote meta.Vote, requestErr *meta.Error) {
			oracle.Require(!isAnswered, "node %d answers a step twice", p.nodeID)
			oracle.Require(vote.Timestamp <= p.readClock().Time, "%v votes %d, ahead of its cluster time", p.machine, vote.Timestamp)
			if isAnswered = true; s.trace != nil {
				s.tracef("%v: step %d of %v at key %q, %v: vote %d at %d, error %v", p.machine, received.Kind, received.ID, received.Header.Key, t.call, vote.Kind, vote.Timestamp, requestErr)
			}
			if delay, isDelivered := t.getDelay(request); isDelivered {
				s.scheduleEvent(delay, func() { done(meta.DecodeVote(wire.NewDecoder(vote.AppendTo(nil))), requestErr) })
			}
		})
	})
}

func (t *transactor) handleAnswer(request *meta.StepRequest, vote *meta.Vote, requestErr *meta.Error) {
	switch {
	case t.isStopped || t.coordinator.GetStatus() != transaction.StatusWaiting:
	case requestErr != nil:
		t.sendRequests(t.coordinator.HandleError(request, requestErr))
	default:
		t.sendRequests(t.coordinator.HandleVote(request, vote))
	}
}

// checkResult skips a call that spans a recovery from a minority, which may have given up what the votes rest on.
func (t *transactor) checkResult() {
	s := t.simulation
	t.committedAt, t.err = t.coordinator.GetResult()
	s.tracef("transaction %v: timestamp %d, error %v", t.call, t.committedAt, t.err)
	switch {
	case t.recoveryCount != s.counts[CounterRecovery]:
	case t.err == nil && t.partCount > 1:
		t.call.CheckAcknowledgement(t.committedAt)
		t.countSharing()
		s.counts[CounterCrossRangeCommit]++
	case t.err == nil:
		t.call.CheckAcknowledgement(t.committedAt)
		t.countSharing()
		s.counts[CounterSingleRangeCommit]++
	case t.err.Code == meta.CodeConditionFailed:
		t.call.CheckFinalError(t.err)
		if s.counts[CounterConflict]++; !t.whole.NeedsValidation() {
			s.counts[CounterRefusedAddition]++
		}
	case t.err.Code == meta.CodeHistoryCollected, t.err.Code == meta.CodeTimestampRefused && t.err.Timestamp != 0:
		t.call.CheckFinalError(t.err)
	case t.err.Code != meta.CodeOutcomeUnknown && !t.header.HasRequestID():
		// With a request ID, only a recorded failure binds the other call.
		t.call.CheckFinalError(t.err)
	}
	if t.err == nil && t.isFaulty {
		key := drawElement(s.random, t.whole.Writes...).Key
		if p := s.machinesByNode[s.model.FindRange(key).Leaseholder].process; p != nil {
			p.startLeaseholderRead(meta.Read{Keys: [][]byte{key}, TrustsLease: s.random.drawChance(50)}, func(*meta.Error) {})
		}
	}
	if t.onResult != nil {
		t.onResult()
	}
}
