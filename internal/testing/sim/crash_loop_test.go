package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Each lease that the node retakes would accept writes only after its next crash.
func TestWritesResumeWhileTheLeaseholderIsInACrashLoop(t *testing.T) {
	t.Parallel()
	for _, uptime := range []time.Duration{900 * time.Millisecond, 1500 * time.Millisecond, 2300 * time.Millisecond} {
		t.Run(fmt.Sprint(uptime), func(t *testing.T) {
			t.Parallel()
			p := newParameters(3)
			p.rebootPercent = 0
			runScenario(t, p, func(s *scenario) {
				// The first crash looks like any other, so the outage lasts until a failover after the second.
				const crashCount, failoverDuration = 12, 4 * time.Second
				for i := range crashCount {
					s.scheduleEvent(time.Duration(i)*uptime, func() { s.holder.restartAfter(50 * time.Millisecond) })
				}
				var writers []*writer
				lastWriteAt := s.now
				for end := s.now + crashCount*uptime; s.now < end; s.runFor(100 * time.Millisecond) {
					if slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt != 0 }) {
						writers, lastWriteAt = nil, s.now
					}
					oracle.Require(s.now-lastWriteAt < uptime+failoverDuration, "no write has been acknowledged for %v", s.now-lastWriteAt)
					if m := s.getLeaseholder(0); m.getRunningProcess() != nil {
						writers = append(writers, s.startPut(m, 0))
					}
				}
				s.requireProgress()
			})
		})
	}
}

func TestLeaseReturnsToANodeAfterItsCrashLoop(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		for range 2 {
			s.holder.restartAfter(50 * time.Millisecond)
			s.runFor(2 * time.Second)
		}
		assignment := meta.Assignment{RangeID: s.model.GetRange(0).Descriptor.RangeID, Leaseholder: s.holder.disk.nodeID}
		s.runFor(3 * time.Second)
		successor := s.getLeaseholder(0).process
		successor.storeThread.Post(func() { successor.getStore().HandleAssignment(assignment) })
		s.runFor(3 * time.Second)
		oracle.Require(s.getLeaseholder(0) != s.holder, "%v has the lease during its probation", s.holder)
		s.requireEvent(5*time.Second, "the return of the lease", func() bool { return s.getLeaseholder(0) == s.holder })
	})
}
