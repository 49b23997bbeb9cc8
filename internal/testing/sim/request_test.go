package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store/requeststore"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const testRequestRetention = 2 * time.Minute

func newRequestParameters() parameters {
	p := newParameters(3)
	p.node.Store.RequestRetention, p.node.Store.ExpiryPageBytes = testRequestRetention, 100
	return p
}

// newNamedWriter returns a put with a request ID, which is opaque if issuedAt is zero.
func (s *scenario) newNamedWriter(key oracle.KeyIndex, issuedAt hlc.Timestamp) *writer {
	write := s.makePut(key)
	replaceNonce(&write, issuedAt)
	return s.newWriter(key, write)
}

// requireAcknowledgement sends one attempt to the leaseholder. The oracle checks that a repeat gets the first timestamp.
func (s *scenario) requireAcknowledgement(w *writer) {
	w.acknowledgedAt = 0
	w.sendAttempt(s.getLeaseholder(w.key), 0, func() {})
	s.requireEvent(time.Second, "an acknowledgement", func() bool { return w.acknowledgedAt != 0 })
}

func (s *scenario) requireWriteError(w *writer, code meta.Code) {
	before := s.counts[getErrorCounter(code)]
	w.sendAttempt(s.getLeaseholder(w.key), 0, func() {})
	s.requireEvent(time.Second, string(code), func() bool { return s.counts[getErrorCounter(code)] > before })
}

func (s *scenario) restartAllMachines(downtime time.Duration) {
	for _, m := range s.machines {
		m.restartAfter(downtime)
	}
	s.runFor(downtime + s.parameters.node.System.LivenessTTL)
	s.requireProgress()
}

func (m *machine) measureRequestRecords() int64 {
	sizeBytes, _, err := requeststore.New(m.getStore().GetHistory().GetUnversioned()).MeasureSpan(meta.Span{})
	oracle.Require(err == nil, "%v: %v", m, err)
	return sizeBytes
}

func TestRequestRetentionCountsElapsedTime(t *testing.T) {
	t.Parallel()
	runScenario(t, newRequestParameters(), func(s *scenario) {
		start, unnamed := s.now, s.newWriter(0, s.makePut(0))
		writers := []*writer{s.newNamedWriter(0, 0), s.newNamedWriter(0, s.readClusterTime())}
		for _, w := range append(writers, unnamed) {
			s.requireAcknowledgement(w)
		}
		s.clusterClockOffset += 48 * time.Hour
		for _, m := range s.machines {
			s.correctClock(m)
		}
		s.runFor(start + testRequestRetention - time.Second - s.now)
		oracle.Require(s.readClusterTime().Sub(unnamed.acknowledgedAt) > 48*time.Hour, "the cluster time has not followed the clocks")
		for _, w := range writers {
			s.requireAcknowledgement(w)
		}
		s.requireWriteError(unnamed, meta.CodeWriteExpired)
	})
}

func TestUUIDFromClocksThatWereAheadRejectsNoLaterOne(t *testing.T) {
	t.Parallel()
	runScenario(t, newRequestParameters(), func(s *scenario) {
		start := s.readClusterTime()
		s.stepAllClocks(48 * time.Hour)
		s.restartAllMachines(time.Second)
		oracle.Require(s.readClusterTime().Sub(start) > 48*time.Hour, "the cluster time has not followed the clocks")
		s.requireAcknowledgement(s.newNamedWriter(0, s.readClusterTime()))
		s.stepAllClocks(-48 * time.Hour)
		s.runFor(2 * testRequestRetention)
		s.requireAcknowledgement(s.newNamedWriter(0, s.holder.clock.ReadWall()))
	})
}

func TestExpiredUUIDIsRejectedAfterItsRecordIsDeleted(t *testing.T) {
	t.Parallel()
	// With frequent checkpoints the floor is restored from the engine, and otherwise from the log.
	for _, checkpointBytes := range []int64{200, 128 << 20} {
		p := newRequestParameters()
		p.node.Store.CheckpointBytes = checkpointBytes
		runExpiredUUIDScenario(t, p)
	}
}

func runExpiredUUIDScenario(t *testing.T, p parameters) {
	t.Helper()
	runScenario(t, p, func(s *scenario) {
		// Releasing the records of the setup's writes saves the state, which must not happen between the steps below.
		s.runFor(2 * meta.MaxNonceLifetime)
		now := s.readClusterTime()
		// Nothing has expired yet, so the age of an ID is no reason to reject it.
		old, future := s.newNamedWriter(0, now.Add(-48*time.Hour)), s.newNamedWriter(0, now.Add(48*time.Hour))
		recent := s.newNamedWriter(0, now)
		for _, w := range []*writer{old, future, recent, s.newNamedWriter(1, 0), s.newNamedWriter(2, 0)} {
			s.requireAcknowledgement(w)
		}
		recordBytes := s.holder.measureRequestRecords() / 5
		// The split saves the state, so a replay from there would meet this repeat without the first attempt.
		s.holder.startSplit(splitKey)
		s.runFor(2 * time.Second)
		s.requireAcknowledgement(recent)
		s.runFor(2 * testRequestRetention)
		for _, m := range s.machines {
			oracle.Require(m.measureRequestRecords() == recordBytes, "%v has %d bytes of records, expected %d", m, m.measureRequestRecords(), recordBytes)
		}
		s.restartAllMachines(time.Second)
		s.requireWriteError(old, meta.CodeRequestIDExpired)
		s.requireWriteError(recent, meta.CodeRequestIDExpired)
		s.requireAcknowledgement(future)
		s.requireAcknowledgement(s.newNamedWriter(0, now+1))
	})
}

func TestRetryGetsItsResultAfterAnOutage(t *testing.T) {
	t.Parallel()
	p := newRequestParameters()
	p.node.Store.CheckpointBytes = 1
	runScenario(t, p, func(s *scenario) {
		unnamed, named := s.newWriter(0, s.makePut(0)), s.newNamedWriter(0, 0)
		s.requireAcknowledgement(unnamed)
		s.requireAcknowledgement(named)
		s.runFor(time.Second)
		s.restartAllMachines(30 * time.Second)
		s.requireAcknowledgement(unnamed)
		s.restartAllMachines(48 * time.Hour)
		s.requireAcknowledgement(named)
	})
}

// The versions alone stay below SplitBytes.
func TestRangeSplitsForItsRequestRecords(t *testing.T) {
	t.Parallel()
	p := newRequestParameters()
	p.node.Store.SplitBytes = 300
	runScenario(t, p, func(s *scenario) {
		var writers []*writer
		for key := range oracle.KeyIndex(6) {
			writers = append(writers, s.newNamedWriter(key, 0))
			s.requireAcknowledgement(writers[key])
			s.runFor(2 * time.Second)
		}
		oracle.Require(len(s.listRanges()) > 1, "the range has not split")
		for _, w := range writers {
			s.requireAcknowledgement(w)
		}
	})
}

func TestWriteFollowsACommitBeyondTheClockBound(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		write := s.makePut(0)
		// The commit stands for one at a leaseholder whose clock is ahead by the bound.
		s.highestClusterOffset += s.parameters.node.Store.MaxClockOffset
		write.PreviousCommit = s.readClusterTime().Add(s.parameters.node.Store.MaxClockOffset * 19 / 10)
		w, lead := s.newWriter(0, write), write.PreviousCommit.Sub(s.holder.process.readClock().Time)
		w.sendAttempt(s.holder, 0, func() {})
		s.requireEvent(200*time.Millisecond, "the commit", func() bool { return s.model.GetVersionTimestamp(0) > write.PreviousCommit })
		s.requireEvent(lead, "the acknowledgement", func() bool { return w.acknowledgedAt != 0 })
	})
}
