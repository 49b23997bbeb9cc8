package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The window holds one entry, and the followers report none for 3 s. So entries leave the window only by age.
func TestBurstEntersTheLogsInTurnsAndBeforeClientsTimeOut(t *testing.T) {
	t.Parallel()
	const rangeCount = 15
	p := newParameters(3)
	p.initialRangeCount, p.keyCount, p.node.System.PlanInterval, p.node.Store.MinWindowBytes = rangeCount, rangeCount, time.Hour, 1
	runScenario(t, p, func(s *scenario) {
		s.runFor(3 * time.Second) // The window shrinks to its minimum.
		for _, m := range []*machine{s.follower, s.otherFollower} {
			m.getStore().SetFaults(store.Faults{ApplyDelay: 3 * time.Second})
		}
		var writers []*writer
		indexesBefore := map[oracle.KeyIndex]meta.LogIndex{}
		for key := range oracle.KeyIndex(rangeCount) {
			if s.getLeaseholder(key) == s.holder {
				indexesBefore[key], writers = s.holder.getReplicaStatus(key).AppliedIndex, append(writers, s.startPut(s.holder, key))
				s.runFor(time.Millisecond)
			}
		}
		oracle.Require(len(writers) > 3, "the holder has %d leases, too few for a write to become overdue", len(writers))
		s.runFor(500 * time.Millisecond)
		for _, proposedCount := range []int{1, 2, len(writers)} {
			for i, w := range writers {
				isProposed := s.holder.getReplicaStatus(w.key).AppliedIndex > indexesBefore[w.key]
				oracle.Require(isProposed == (i < proposedCount), "write %d is proposed: %t, expected only the first %d", i, isProposed, proposedCount)
			}
			s.runFor(time.Second)
		}
		s.requireEvent(3*time.Second, "the acknowledgement of every write", func() bool {
			return !slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt == 0 })
		})
	})
}

func TestWritesWaitForAnOverloadedEngineOnlyAtFirst(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		storage := s.holder.disk.engine
		storage.SetOverloaded(true)
		w := s.startPut(s.holder, 0)
		s.runFor(500 * time.Millisecond)
		oracle.Require(!w.isDecided && w.acknowledgedAt == 0, "the write does not wait for the engine")
		storage.SetOverloaded(false)
		s.requireEvent(500*time.Millisecond, "the acknowledgement of the waiting write", func() bool { return w.acknowledgedAt != 0 })

		storage.SetOverloaded(true)
		s.runFor(1500 * time.Millisecond)
		w = s.startPut(s.holder, 0)
		s.runFor(10 * time.Millisecond)
		oracle.Require(w.ambiguousCount == 0 && w.acknowledgedAt == 0, "the write is not refused at once")
	})
}
