package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// requireClosedTimestamps checks every replica of m.
func (s *scenario) requireClosedTimestamps(m *machine, lowest hlc.Timestamp) {
	sample := m.process.sampleClosedTimestamps()
	oracle.Require(len(sample) == s.parameters.initialRangeCount, "%v has %d replicas, expected %d", m, len(sample), s.parameters.initialRangeCount)
	for identity, closed := range sample {
		oracle.Require(closed >= lowest, "%v has closed range %d only up to %v before the expected timestamp", m, identity.rangeID, lowest.Sub(closed))
	}
}

func TestLastSurvivorKeepsItsClosedTimestampsAcrossRestarts(t *testing.T) {
	t.Parallel()
	for _, checkpointBytes := range []int64{200, 1 << 20} {
		p := newParameters(3)
		p.initialRangeCount, p.node.Store.CheckpointBytes = 4, checkpointBytes
		runScenario(t, p, func(s *scenario) {
			// One range is written until the loss, and the others are idle.
			for range 30 {
				s.requirePut(s.holder)
				s.runFor(300 * time.Millisecond)
			}
			lostAt := s.readClusterTime()
			for _, m := range s.machines {
				m.crashProcess()
			}
			for range 3 {
				s.follower.startProcess()
				s.requireClosedTimestamps(s.follower, lostAt.Add(-time.Second))
				s.runFor(5 * time.Second)
				s.follower.crashProcess()
			}
		})
	}
}

func TestRestartDoesNotJoinALaterTimestampToALaggingReplica(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.initialRangeCount = 4
	runScenario(t, p, func(s *scenario) {
		s.cutBothWays(s.holder, s.follower, raftChannel|snapshotChannel, time.Minute)
		s.requirePut(s.holder)
		s.runFor(2 * time.Second)
		closed := s.follower.getReplicaStatus(0).ClosedTimestamp
		s.follower.crashProcess()
		s.follower.startProcess()
		restored := s.follower.getReplicaStatus(0).ClosedTimestamp
		oracle.Require(restored == closed, "the closed timestamp is %d after the restart, expected %d", restored, closed)
	})
}

func TestMovedReplicaOfAnIdleRangeHasSavedItsClosedTimestampOnceItVotes(t *testing.T) {
	t.Parallel()
	runScenario(t, newManualMoveParameters(), func(s *scenario) {
		s.runFor(10 * time.Second)
		s.cutOneWay(s.holder, s.findNonMember(), updateChannel, 800*time.Millisecond)
		movedAt, spare := s.readClusterTime(), s.startReplicaMove()
		s.requireEvent(progressTimeout, "the promotion", func() bool { return spare.hasReplica(0) && spare.hasJointConfiguration() })
		spare.crashProcess()
		spare.startProcess()
		s.requireClosedTimestamps(spare, movedAt.Add(-time.Second))
	})
}

func TestIdleRangesAddNothingToTheLogAndCheckpointsBoundIt(t *testing.T) {
	t.Parallel()
	const maxRecordBytes = 48
	p := newParameters(3)
	p.keyCount, p.initialRangeCount, p.node.Store.CheckpointBytes = 16, 16, 4000
	runScenario(t, p, func(s *scenario) {
		s.runFor(2 * time.Minute)
		log, logBytes := s.follower.disk.storeLog, 0
		err := log.Replay(log.GetOldestSegment(), func(record []byte) error {
			oracle.Require(len(record) <= maxRecordBytes, "an idle node logs a record of %d bytes, expected at most %d", len(record), maxRecordBytes)
			logBytes += len(record)
			return nil
		})
		oracle.Require(err == nil && logBytes > 0 && logBytes <= int(p.node.Store.CheckpointBytes)+2*maxRecordBytes, "an idle log has %d bytes: %v", logBytes, err)
	})
}

// The system group keeps its majority here, as it does if the surviving region has most of its voters.
func TestRangeWithoutAMajorityCollectsNothing(t *testing.T) {
	t.Parallel()
	p := newParameters(3)
	p.node.Store.Retention = 5 * time.Second
	runScenario(t, p, func(s *scenario) {
		s.requirePut(s.holder)
		s.requirePut(s.holder)
		s.runFor(time.Second)
		lostAt := s.readClusterTime()
		for _, m := range s.machines {
			s.isolateMachine(m, storeChannels, time.Minute)
		}
		s.runFor(30 * time.Second)
		oracle.Require(s.holder.process.node.IsLive(), "%v has lost its liveness", s.holder)
		s.holder.getStore().VisitReadableReplicas(func(_ meta.RangeInfo, _, threshold hlc.Timestamp) {
			oracle.Require(threshold < lostAt.Add(-time.Second), "%v collects up to %v after the loss", s.holder, threshold.Sub(lostAt))
		})
	})
}
