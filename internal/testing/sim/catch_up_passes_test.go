package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

func TestCatchUpIsAppliedInSeveralPasses(t *testing.T) {
	checkCatchUpPasses(t, 3, func(*scenario) {})
}

func TestCatchUpWithAReplicaChangeIsAppliedInSeveralPasses(t *testing.T) {
	checkCatchUpPasses(t, 4, func(s *scenario) {
		// A new replica that could take the lease would lack the entries, and send a snapshot.
		s.isolateMachine(s.startReplicaMove(), snapshotChannel, time.Hour)
		s.requireEvent(progressTimeout, "the learner", func() bool { return len(s.holder.getReplicaStatus(0).Range.Descriptor.Replicas) == 4 })
	})
}

// checkCatchUpPasses calls afterWrites while the follower is still cut off.
func checkCatchUpPasses(t *testing.T, nodeCount int, afterWrites func(*scenario)) {
	t.Helper()
	t.Parallel()
	const missedCount, maxCountPerPass = 200, 20
	p := newParameters(nodeCount)
	p.node.Store.MaxWritesPerPass = 1
	runScenario(t, p, func(s *scenario) {
		isolationDuration := missedCount*s.parameters.regionLatency*4 + time.Second
		healedAt := s.now + isolationDuration
		s.isolateMachine(s.follower, raftChannel|snapshotChannel, isolationDuration)
		for range missedCount {
			write := s.makePut(0)
			replaceNonce(&write, 0)
			w := s.newWriter(0, write)
			w.sendAttempt(s.holder, 0, func() {})
			s.requireEvent(progressTimeout, "the acknowledgement of a write", func() bool { return w.acknowledgedAt != 0 })
		}
		afterWrites(s)
		index, lastIndex := s.follower.getReplicaStatus(0).AppliedIndex, s.holder.getReplicaStatus(0).AppliedIndex
		oracle.Require(lastIndex-index >= missedCount, "%v has missed %d entries, expected %d", s.follower, lastIndex-index, missedCount)
		s.requireEvent(healedAt-s.now+progressTimeout, "the catch-up", func() bool {
			previous := index
			index = s.follower.getReplicaStatus(0).AppliedIndex
			oracle.Require(index-previous <= maxCountPerPass, "one pass has applied %d entries, expected at most %d", index-previous, maxCountPerPass)
			return index >= lastIndex
		})
	})
}

// The followers' acknowledgements arrive together, so that one Ready of the leader commits all entries.
func TestLeaderAppliesAReplicaChangeAndItsBacklogInSeveralPasses(t *testing.T) {
	t.Parallel()
	const writeCount, maxCountPerPass = 200, 20
	measureLargestPass := func(hasReplicaChange bool) (maxCount int) {
		p := newManualMoveParameters()
		p.node.Store.MaxWritesPerPass = 1
		runScenario(t, p, func(s *scenario) {
			s.requirePut(s.holder)
			for _, m := range []*machine{s.follower, s.otherFollower} {
				s.holdOneWay(m, s.holder, raftChannel, 500*time.Millisecond)
			}
			index := s.holder.getReplicaStatus(0).AppliedIndex
			var last *writer
			for range writeCount {
				last = s.newNamedWriter(0, 0)
				last.sendAttempt(s.holder, 0, func() {})
				s.runFor(time.Millisecond)
			}
			if hasReplicaChange {
				s.startReplicaMove()
			}
			s.requireEvent(progressTimeout, "the writes", func() bool {
				previous := index
				index = s.holder.getReplicaStatus(0).AppliedIndex
				maxCount = max(maxCount, int(index-previous))
				return last.acknowledgedAt != 0
			})
		})
		return maxCount
	}
	if entryCount := measureLargestPass(false); entryCount > maxCountPerPass {
		t.Fatalf("one pass has applied %d entries without a replica change, expected at most %d", entryCount, maxCountPerPass)
	}
	if entryCount := measureLargestPass(true); entryCount > maxCountPerPass {
		t.Errorf("one pass has applied %d entries, expected at most %d", entryCount, maxCountPerPass)
	}
}
