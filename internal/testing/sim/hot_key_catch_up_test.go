package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The leader retains only SplitBytes of log during a transfer, so a snapshot that repeated all request records would need another.
func TestFollowerOfAHotKeyCatchesUpWithRequestIDs(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyCatchUpParameters(), func(s *scenario) { testkit.RequireNoError(t, s.checkHotKeyCatchUp(true)) })
}

func TestFollowerOfAHotKeyCatchesUpWithoutRequestIDs(t *testing.T) {
	t.Parallel()
	runScenario(t, newHotKeyCatchUpParameters(), func(s *scenario) { testkit.RequireNoError(t, s.checkHotKeyCatchUp(false)) })
}

func newHotKeyCatchUpParameters() parameters {
	p := newParameters(3)
	p.node.Store.RetainedLogBytes, p.node.Store.SplitBytes, p.node.Store.SnapshotChunkBytes = 100, 200, 200
	return p
}

// checkHotKeyCatchUp overwrites key 0, and returns an error unless a follower that has missed some writes catches up meanwhile.
func (s *scenario) checkHotKeyCatchUp(usesRequestIDs bool) error {
	s.holder.process.engine.lacksScratchSpace = true
	overwriteKey := func() {
		write := s.makePut(0)
		if usesRequestIDs {
			replaceNonce(&write, 0)
		}
		w := s.newWriter(0, write)
		w.sendAttempt(s.holder, 0, func() {})
		s.requireEvent(progressTimeout, "the acknowledgement of a write", func() bool { return w.acknowledgedAt != 0 })
	}
	for range 100 {
		overwriteKey()
	}
	const isolationDuration, catchUpTimeout = 2 * time.Second, 8 * time.Second
	s.isolateMachine(s.follower, raftChannel|snapshotChannel, isolationDuration)
	for healedAt := s.now + isolationDuration; s.now < healedAt+catchUpTimeout; {
		expectedIndex := s.holder.getReplicaStatus(0).AppliedIndex
		overwriteKey()
		if s.now > healedAt && s.follower.getReplicaStatus(0).AppliedIndex >= expectedIndex {
			return nil
		}
	}
	return fmt.Errorf("%v has applied index %d of %d after %s",
		s.follower, s.follower.getReplicaStatus(0).AppliedIndex, s.holder.getReplicaStatus(0).AppliedIndex, catchUpTimeout)
}
