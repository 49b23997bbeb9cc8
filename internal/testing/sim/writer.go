package sim

import (
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/retrypolicy"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	maxWriteAttempts = 6
	// maxAttemptTimeout bounds a client's wait for an answer. Shorter timeouts make attempts overlap.
	maxAttemptTimeout = 4 * time.Second
)

// writer is a client with one write to make.
type writer struct {
	simulation *simulation
	key        oracle.KeyIndex
	write      meta.Write
	call       *oracle.WriteCall
	// attemptCount counts all attempts, and ambiguousCount those that are unanswered or may still commit.
	attemptCount, ambiguousCount int
	// retry is what the router would conclude from the attempts. The counts above check it.
	retry retrypolicy.State
	// isDecided is true once the client knows the outcome, and acknowledgedAt is not zero if that was success.
	isDecided      bool
	acknowledgedAt hlc.Timestamp
	// isAbandoned is true if the client has ended the call without any attempt having been evaluated.
	isAbandoned bool
	// recoveryCount is that of the simulation when the call began.
	recoveryCount uint64
}

// makePut returns an unconditional put of a unique value, with a unique nonce.
func (s *simulation) makePut(key oracle.KeyIndex) meta.Write {
	s.writeCount++
	value := strconv.AppendUint([]byte("v"), s.writeCount, 10)
	if s.isCounter(key) {
		value = s.makeCounterValue()
	}
	return meta.Write{
		Key: key.GetKey(), Value: value,
		Nonce: meta.Nonce(s.writeCount), Expiration: s.readClusterTime().Add(meta.MaxNonceLifetime),
	}
}

// replaceNonce gives a write from makePut a caller's request ID instead, which is opaque if issuedAt is zero.
func replaceNonce(write *meta.Write, issuedAt hlc.Timestamp) {
	write.RequestID = meta.NewRequestID(write.Key, strconv.FormatUint(uint64(write.Nonce), 10))
	write.RequestID.IssuedAt, write.Nonce, write.Expiration = issuedAt, 0, 0
}

func (s *simulation) newWriter(key oracle.KeyIndex, write meta.Write) *writer {
	return &writer{simulation: s, key: key, write: write, call: s.model.BeginWrite(write), recoveryCount: s.counts[CounterRecovery]}
}

// startPut sends a single attempt to one machine.
func (s *simulation) startPut(m *machine, key oracle.KeyIndex) *writer {
	w := s.newWriter(key, s.makePut(key))
	w.sendAttempt(m, 0, func() {})
	return w
}

func (s *simulation) startRandomWrite() {
	r, key := s.random, s.drawKey()
	write, now := s.makePut(key), s.readClusterTime()
	if r.drawChance(25) && s.model.CanWriteWithoutValue(key) {
		write.Value, write.IsDelete = nil, r.drawChance(75)
	}
	if r.drawChance(25) {
		write.HasCondition = true
		write.IfTimestamp = drawElement(r, s.model.GetVersionTimestamp(key), s.model.GetVersionTimestamp(key), 0)
	}
	if s.parameters.transactionInterval > 0 && write.Value == nil && !write.HasCondition && r.drawChance(50) {
		write.IsDelete, write.IsIncrement, write.Delta = false, true, int64(r.IntN(20)-10)
	}
	switch r.IntN(12) {
	case 0:
		write.MinTimestamp = now.Add(drawElement(r, -time.Second, 200*time.Millisecond, 2*time.Second, time.Hour))
	case 1:
		write.MaxTimestamp = now.Add(r.drawDuration(-100*time.Millisecond, 500*time.Millisecond))
	}
	if r.drawChance(50) {
		write.PreviousCommit = s.model.GetLastCommit()
	}
	s.drawIdentity(&write, now)
	s.drawDeletion(key, &write)
	w := s.newWriter(key, write)
	w.retryWrite()
	if write.HasRequestID() || write.Nonce != 0 && r.drawChance(30) {
		s.scheduleEvent(r.drawDuration(0, s.parameters.faultPhase), w.repeatWrite)
	}
}

// drawIdentity chooses how a write from makePut is recognized. Its sender's clock may be wrong by any amount.
func (s *simulation) drawIdentity(write *meta.Write, now hlc.Timestamp) {
	r := s.random
	senderClock := now.Add(drawElement(r, 0, 0, 0, 0, 0, -48*time.Hour, -3*time.Second, 3*time.Second, 48*time.Hour))
	switch kind := r.IntN(8); {
	case kind == 0:
		write.Nonce, write.Expiration = 0, 0
	case kind == 1 && s.parameters.node.Store.RequestRetention >= 24*time.Hour:
		// With a shorter retention, a late repeat would rightly be a new write.
		replaceNonce(write, 0)
	case kind <= 2:
		replaceNonce(write, senderClock)
	default:
		write.Expiration = senderClock.Add(drawElement(r, 300*time.Millisecond, 2*time.Second, 6*time.Second, meta.MaxNonceLifetime))
	}
}

// repeatWrite sends an attempt whatever the client knows, like a gateway that resumes after a pause.
// A recovery from a minority can give up a write together with its record, which makes a repeat a new write.
func (w *writer) repeatWrite() {
	s := w.simulation
	hasRecord := w.recoveryCount == s.counts[CounterRecovery] || w.call.IsInHistory()
	if s.isInjectingFaults && !w.isAbandoned && hasRecord {
		w.sendAttempt(s.drawRoute(w.key), time.Millisecond, func() {})
	}
}

// retryWrite makes the next attempt. A write without a nonce or request ID is never repeated after an ambiguous attempt.
func (w *writer) retryWrite() {
	s := w.simulation
	isRepeatable := w.ambiguousCount == 0 || w.isIdempotent()
	if w.isDecided || w.attemptCount == maxWriteAttempts || !isRepeatable || !s.isInjectingFaults {
		return
	}
	w.attemptCount++
	attempt := w.attemptCount
	retryOnce := func() {
		if w.attemptCount == attempt {
			w.retryWrite()
		}
	}
	delay := time.Millisecond
	if s.random.drawChance(3) {
		delay = s.drawFaultDuration()
	}
	w.sendAttempt(s.drawRoute(w.key), delay, func() { s.scheduleEvent(s.random.drawSkewedDuration(time.Second, 6), retryOnce) })
	s.scheduleEvent(s.random.drawSkewedDuration(maxAttemptTimeout, 4), retryOnce)
}

func (w *writer) isIdempotent() bool { return w.write.Nonce != 0 || w.write.HasRequestID() }

// decideRetry runs the router's decision on a failure, as a round of one attempt.
func (w *writer) decideRetry(failure retrypolicy.Failure) (action retrypolicy.Action) {
	policy := retrypolicy.Policy{Route: retrypolicy.RouteLeaseholder, Kind: retrypolicy.KindNonIdempotentWrite}
	if w.isIdempotent() {
		policy.Kind = retrypolicy.KindIdempotentWrite
	}
	w.retry.Round = retrypolicy.Round{}
	w.retry.Round.AddNode(1)
	w.retry, action = policy.DecideRetry(w.retry, failure)
	return action
}

// sendAttempt hands the write to a machine after delay, and calls onAnswer if the machine answers.
func (w *writer) sendAttempt(m *machine, delay time.Duration, onAnswer func()) {
	p, write := m.process, w.write
	if p == nil {
		onAnswer()
		return
	}
	if w.ambiguousCount > 0 {
		w.decideRetry(retrypolicy.Failure{Cause: &meta.Error{Code: meta.CodeUnavailable}, IsUnanswered: true})
	}
	write.IsRetry = w.ambiguousCount > 0 || w.isDecided
	w.ambiguousCount++
	w.simulation.attemptCount++
	p.scheduleTask(delay, func() {
		var rangeID meta.RangeID
		if info, isLocal := p.getStore().FindRange(write.Key); isLocal {
			rangeID = info.Descriptor.RangeID
		}
		isAnswered, attempt := false, p.checker.BeginAttempt(w.call)
		w.callStore(p, rangeID, &write, func(timestamp hlc.Timestamp, requestErr *meta.Error) {
			oracle.Require(!isAnswered, "node %d answers a write twice", p.nodeID)
			isAnswered = true
			w.simulation.tracef("%v: write of %q to key %s: timestamp %d, error %v", m, write.Value, w.key, timestamp, requestErr)
			if requestErr == nil {
				p.checkViews()
				attempt.CheckAcknowledgement(timestamp)
				present := p.readClock().Time
				oracle.Require(timestamp <= present, "%v acknowledges a write that is %v ahead of its cluster time", m, timestamp.Sub(present))
				w.handleAcknowledgement(timestamp)
			} else {
				w.handleRequestError(requestErr)
			}
			attempt.End()
			onAnswer()
		})
	})
}

func (w *writer) callStore(p *process, rangeID meta.RangeID, write *meta.Write, done func(hlc.Timestamp, *meta.Error)) {
	if !write.IsIncrement {
		p.getStore().Write(rangeID, write, done)
		return
	}
	p.getStore().Increment(rangeID, write, func(timestamp hlc.Timestamp, sum int64, requestErr *meta.Error) {
		if done(timestamp, requestErr); requestErr == nil {
			w.call.CheckSum(sum)
			w.simulation.counts[CounterIncrement]++
		}
	})
}

func (w *writer) handleAcknowledgement(timestamp hlc.Timestamp) {
	w.isDecided, w.acknowledgedAt = true, timestamp
	w.simulation.countAcknowledgement(w.key)
	w.simulation.countDeletion(&w.write)
	if w.ambiguousCount--; w.ambiguousCount > 0 {
		w.simulation.counts[CounterAmbiguousWrite]++
	}
}

func (w *writer) handleRequestError(requestErr *meta.Error) {
	w.simulation.counts[getErrorCounter(requestErr.Code)]++
	if s := w.simulation; requestErr.Code == meta.CodeRequestIDExpired {
		issuedAt := w.write.RequestID.IssuedAt
		oracle.Require(issuedAt != 0 && issuedAt <= s.getClockLimit().Add(-s.parameters.node.Store.RequestRetention),
			"the request ID of %q, issued at %d, is rejected within the retention", w.write.Value, issuedAt)
	}
	action := w.decideRetry(retrypolicy.Failure{Cause: requestErr})
	if requestErr.Code == meta.CodeOutcomeUnknown {
		oracle.Require(action == retrypolicy.ActionFail || w.isIdempotent(), "the router would repeat the write of %q, which may commit twice", w.write.Value)
		return
	}
	w.ambiguousCount--
	isCertain := w.ambiguousCount == 0 && !w.isDecided
	// An error that is recorded under the nonce or request ID is final even after an ambiguous attempt.
	isRecorded := requestErr.Code == meta.CodeConditionFailed || requestErr.Code == meta.CodeTimestampRefused && requestErr.Timestamp != 0
	oracle.Require(w.retry.IsOutcomeUnknown(requestErr) || isRecorded || w.ambiguousCount == 0,
		"the router would report %v as definite, but %d attempts of %q may commit", requestErr, w.ambiguousCount, w.write.Value)
	switch {
	case isRecorded, isCertain && (requestErr.Code == meta.CodeTimestampRefused || w.attemptCount == maxWriteAttempts):
		w.call.CheckFinalError(requestErr)
		w.isDecided, w.isAbandoned = true, !isRecorded
	case isCertain && requestErr.Code == meta.CodeWriteExpired:
		w.write.Expiration = requestErr.Timestamp.Add(maxAttemptTimeout)
	}
}
