package sim

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/hlc"
	"github.com/tidemark-db/tidemark/internal/meta"
	"github.com/tidemark-db/tidemark/internal/sim/oracle"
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
	// isDecided is true once the client knows the outcome, and acknowledgedAt is not zero if that was success.
	isDecided      bool
	acknowledgedAt hlc.Timestamp
}

// makePut returns an unconditional put of a unique value, with a unique request ID.
func (s *simulation) makePut(key oracle.KeyIndex) meta.Write {
	s.writeCount++
	write := meta.Write{Key: key.GetKey(), Value: strconv.AppendUint([]byte("v"), s.writeCount, 10)}
	binary.BigEndian.PutUint64(write.RequestID[:], s.writeCount)
	return write
}

func (s *simulation) newWriter(key oracle.KeyIndex, write meta.Write) *writer {
	return &writer{simulation: s, key: key, write: write, call: s.model.BeginWrite(write)}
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
	switch r.IntN(12) {
	case 0:
		write.MinTimestamp = now.Add(drawElement(r, -time.Second, 200*time.Millisecond, 2*time.Second, time.Hour))
	case 1:
		write.MaxTimestamp = now.Add(r.drawDuration(-100*time.Millisecond, 500*time.Millisecond))
	}
	if r.drawChance(15) {
		write.RequestID = meta.RequestID{}
	} else {
		write.RetryDeadline = now.Add(r.drawDuration(time.Second, meta.RetryWindow-time.Second))
	}
	s.newWriter(key, write).retryWrite()
}

// retryWrite makes the next attempt. A write without a request ID is never repeated after an ambiguous attempt.
func (w *writer) retryWrite() {
	s := w.simulation
	isRepeatable := w.ambiguousCount == 0 || w.write.RequestID != meta.RequestID{}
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

// sendAttempt hands the write to a machine after delay, and calls onAnswer if the machine answers.
func (w *writer) sendAttempt(m *machine, delay time.Duration, onAnswer func()) {
	p, write := m.process, w.write
	if p == nil {
		onAnswer()
		return
	}
	w.ambiguousCount++
	p.scheduleTask(delay, func() {
		// The range is fixed now: by the time of the answer, a split may have moved the key to another.
		var rangeID meta.RangeID
		if info, isLocal := p.node.Store.FindRange(write.Key); isLocal {
			rangeID = info.Descriptor.RangeID
		}
		isAnswered := false
		p.node.Store.Write(rangeID, &write, func(timestamp hlc.Timestamp, refusal *meta.Error) {
			oracle.Require(!isAnswered, "node %d answers a write twice", p.nodeID)
			isAnswered = true
			w.simulation.tracef("%v: write of %q to key %s: timestamp %d, error %v", m, write.Value, w.key, timestamp, refusal)
			if refusal == nil {
				w.handleAcknowledgement(p, rangeID, timestamp)
			} else {
				w.handleRefusal(refusal)
			}
			onAnswer()
		})
	})
}

func (w *writer) handleAcknowledgement(p *process, rangeID meta.RangeID, timestamp hlc.Timestamp) {
	p.checkViews()
	p.node.Store.VisitViews(func(info meta.RangeInfo, _, _ hlc.Timestamp) {
		if info.Descriptor.RangeID == rangeID || rangeID == 0 && info.Descriptor.Span.ContainsKey(w.write.Key) {
			w.call.CheckAcknowledgement(timestamp, info.Descriptor)
		}
	})
	w.isDecided, w.acknowledgedAt = true, timestamp
	w.simulation.counts[CounterAcknowledgedWrite]++
	if w.ambiguousCount--; w.ambiguousCount > 0 {
		w.simulation.counts[CounterAmbiguousWrite]++
	}
}

func (w *writer) handleRefusal(refusal *meta.Error) {
	w.simulation.counts[getErrorCounter(refusal.Code)]++
	if refusal.Code == meta.CodeOutcomeUnknown {
		return
	}
	w.ambiguousCount--
	isCertain := w.ambiguousCount == 0 && !w.isDecided
	// A refusal that is recorded under the request ID is final even after an ambiguous attempt.
	isRecorded := refusal.Code == meta.CodeConditionFailed || refusal.Code == meta.CodeTimestampRefused && refusal.Timestamp != 0
	switch {
	case isRecorded, isCertain && (refusal.Code == meta.CodeTimestampRefused || w.attemptCount == maxWriteAttempts):
		w.call.CheckRefusal(refusal)
		w.isDecided = true
	case isCertain && refusal.Code == meta.CodeRetryDeadline:
		w.write.RetryDeadline = refusal.Timestamp.Add(meta.RetryWindow / 2)
	}
}
