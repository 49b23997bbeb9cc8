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
