package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/sim/oracle"
)

// newNarrowWindowParameters lets a node have one entry in flight while a follower does not answer.
func newNarrowWindowParameters() parameters {
	p := newParameters(3)
	p.node.Store.MinWindowBytes = 1
	return p
}

// startPacedPuts sends the holder a write every 20 ms. Without flow control, each becomes an entry of its own.
func (s *scenario) startPacedPuts(duration time.Duration) (writers []*writer) {
	for end := s.now + duration; s.now < end; s.runFor(20 * time.Millisecond) {
		writers = append(writers, s.startPut(s.holder, 0))
	}
	return writers
}

// countEntriesDuring returns the number of entries that the holder applies for startPacedPuts, all of whose writes must succeed.
func (s *scenario) countEntriesDuring(duration time.Duration) int {
	before := s.holder.getReplicaStatus(0).AppliedIndex
	writers := s.startPacedPuts(duration)
	entryCount := int(s.holder.getReplicaStatus(0).AppliedIndex - before)
	s.requireEvent(2*time.Second, "the acknowledgement of every write", func() bool {
		return !slices.ContainsFunc(writers, func(w *writer) bool { return w.acknowledgedAt == 0 })
	})
	return entryCount
}

func TestFollowerThatIsBehindSlowsProposalsButDoesNotStopThem(t *testing.T) {
	runScenario(t, newNarrowWindowParameters(), func(s *scenario) {
		s.isolateMachine(s.follower, raftChannel, lastingFaultDuration)
		entryCount := s.countEntriesDuring(4500 * time.Millisecond)
		oracle.Require(entryCount == 5, "the holder has applied %d entries in 4.5 s, expected one a second", entryCount)
	})
}

func TestFailedFollowerSlowsProposalsOnlyAtFirst(t *testing.T) {
	runScenario(t, newNarrowWindowParameters(), func(s *scenario) {
		s.isolateMachine(s.follower, storeChannels, lastingFaultDuration)
		entryCount := s.countEntriesDuring(3500 * time.Millisecond)
		oracle.Require(entryCount == 4, "the holder has applied %d entries in the first 3.5 s, expected one a second", entryCount)
		s.runFor(time.Second)
		// One entry per round trip would be fewer, so the window has also grown.
		entryCount = s.countEntriesDuring(3 * time.Second)
		oracle.Require(entryCount > 100, "the holder has applied %d entries for 150 later writes, expected over 100", entryCount)
	})
}

func TestWritesWaitForAnOverloadedEngineOnlyAtFirst(t *testing.T) {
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
