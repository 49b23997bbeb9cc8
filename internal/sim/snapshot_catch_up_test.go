package sim

import (
	"fmt"
	"testing"
	"time"
)

// A transfer outlasts several writes. If their entries are compacted, each snapshot is followed by another.
func TestFollowerCatchesUpFromTheLogAfterASnapshot(t *testing.T) {
	runCatchUpScenario(t, newCompactingParameters())
}

// Garbage collection keeps the range small, so its request records determine the length of a transfer.
func TestFollowerCatchesUpAfterASnapshotOfRequestRecords(t *testing.T) {
	p := newCompactingParameters()
	p.node.Store.Retention = 200 * time.Millisecond
	runCatchUpScenario(t, p)
}

func runCatchUpScenario(t *testing.T, p parameters) {
	t.Helper()
	p.node.Store.SnapshotChunkBytes = 200
	// The follower acknowledges the snapshot after its sync, so well after the last piece.
	p.syncLatency = 50 * time.Millisecond
	runScenario(t, p, func(s *scenario) {
		s.isolateMachine(s.follower, snapshotChannel, time.Minute)
		s.isolateMachine(s.follower, raftChannel, 5*time.Second)
		for range 200 {
			s.requirePut(s.holder)
		}
		s.requireWithin(progressTimeout, func() error {
			expectedIndex := s.holder.getReplicaStatus(0).AppliedIndex
			s.requirePut(s.holder)
			if index := s.follower.getReplicaStatus(0).AppliedIndex; index < expectedIndex {
				return fmt.Errorf("%v has applied index %d, expected at least %d", s.follower, index, expectedIndex)
			}
			return nil
		})
	})
}
