package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestStalenessReadSeesAWriteThatWasStampedAhead(t *testing.T) {
	t.Parallel()
	const lead, clockDifference = 1800 * time.Millisecond, 150 * time.Millisecond
	p := newParameters(3)
	p.node.Store.MaxClockOffset, p.node.System.MaxClockOffset = 2*time.Second, 2*time.Second
	p.node.Store.MaxRequestedLead = p.node.Store.MaxClockOffset
	for name, advanceClock := range map[string]func(s *scenario, write *meta.Write){
		"a read in the future": func(s *scenario, _ *meta.Write) {
			read := meta.Read{Mode: meta.ReadExact, Timestamp: s.readClusterTime().Add(lead), Keys: [][]byte{splitKey.GetKey()}}
			s.holder.process.startLeaseholderRead(read, func(*meta.Error) {})
			s.runFor(10 * time.Millisecond)
		},
		"a restart of the leaseholder": func(s *scenario, _ *meta.Write) {
			s.holder.restartAfter(0)
			s.requireWritable(availabilityTimeout, s.listRanges())
		},
		"min_timestamp": func(s *scenario, write *meta.Write) { write.MinTimestamp = s.readClusterTime().Add(lead) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, p, func(s *scenario) {
				write := s.makePut(0)
				advanceClock(s, &write)
				w := s.newWriter(0, write)
				w.sendAttempt(s.getLeaseholder(0), 0, func() {})
				s.requireEvent(availabilityTimeout, "an acknowledgement", func() bool { return w.acknowledgedAt != 0 })
				s.runFor(followerReadAge + clockDifference)
				for _, p := range s.listProcesses() {
					timestamp := p.readClock().Time.Add(-followerReadAge)
					oracle.Require(timestamp >= w.acknowledgedAt, "%v would read %v below the write", p.machine, w.acknowledgedAt.Sub(timestamp))
				}
			})
		})
	}
}

func TestRequestForAFutureTimestampDelaysNoOtherWrite(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		future := s.holder.process.readClock().Time.Add(450 * time.Millisecond)
		read, isServed := meta.Read{Mode: meta.ReadExact, Timestamp: future, Keys: [][]byte{splitKey.GetKey()}}, false
		s.holder.process.startLeaseholderRead(read, func(requestErr *meta.Error) { isServed = requestErr == nil })
		write := s.makePut(splitKey)
		write.MinTimestamp = future
		bounded := s.newWriter(splitKey, write)
		bounded.sendAttempt(s.holder, 0, func() {})
		// A gateway that has just restarted names a previous commit in the future.
		write = s.makePut(splitKey)
		write.PreviousCommit = future
		ordered := s.newWriter(splitKey, write)
		ordered.sendAttempt(s.holder, 0, func() {})
		s.runFor(10 * time.Millisecond)
		other := s.startPut(s.holder, 0)
		s.requireEvent(200*time.Millisecond, "the other write", func() bool { return other.acknowledgedAt != 0 })
		s.requireEvent(600*time.Millisecond, "the requests for the future", func() bool { return isServed && bounded.acknowledgedAt >= future && ordered.acknowledgedAt > future })
	})
}

// A client's clock runs on during a downtime that the cluster time omits, and so do the fences of its writes.
func TestPreviousCommitSecondsAheadMovesNoClock(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		write := s.makePut(0)
		write.PreviousCommit = s.readClusterTime().Add(2 * time.Second)
		s.newWriter(0, write).sendAttempt(s.holder, 0, func() {})
		s.runFor(100 * time.Millisecond)
		other := s.startPut(s.holder, 1)
		s.requireEvent(500*time.Millisecond, "the other write", func() bool { return other.acknowledgedAt != 0 })
	})
}
