package sim

import (
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// A pass that installs hundreds of snapshots delays the node's heartbeats until its epoch ends.
func TestReturningNodeInstallsFewSnapshotsInOnePass(t *testing.T) {
	t.Parallel()
	const rangeCount, maxSnapshotsPerPass = 120, 32
	p := newCompactingParameters()
	p.keyCount, p.initialRangeCount, p.syncLatency = rangeCount, rangeCount, 100*time.Millisecond
	runScenario(t, p, func(s *scenario) {
		s.holder.crashProcess()
		s.requireFailover()
		for key := range oracle.KeyIndex(rangeCount) {
			s.startPut(s.getLeaseholder(key), key)
		}
		s.runFor(time.Second)
		s.holder.startProcess()
		var installedCount uint64
		hasCaughtUp := s.waitUntil(progressTimeout, func() bool {
			previousCount := installedCount
			installedCount = s.holder.getStore().GetStatus().SnapshotCount
			oracle.Require(installedCount-previousCount <= maxSnapshotsPerPass,
				"%v has installed %d snapshots in one pass, expected at most %d", s.holder, installedCount-previousCount, maxSnapshotsPerPass)
			return installedCount >= rangeCount
		})
		oracle.Require(hasCaughtUp, "%v has installed %d snapshots, expected %d", s.holder, installedCount, rangeCount)
	})
}

// Clients still know the node as the leaseholder, and so does its own applied state.
func TestReturningNodeRedirectsAtOnceWhileItIsBehind(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.crashProcess()
		s.requireFailover()
		s.isolateMachine(s.holder, raftChannel|snapshotChannel, lastingFaultDuration)
		s.holder.startProcess()
		s.runFor(3 * time.Second)
		var requestErr *meta.Error
		s.holder.process.startLeaseholderRead(meta.Read{Keys: [][]byte{oracle.KeyIndex(0).GetKey()}}, func(result *meta.Error) { requestErr = result })
		s.runFor(10 * time.Millisecond)
		oracle.Require(requestErr != nil && requestErr.Code == meta.CodeNotLeaseholder, "the error is %v, expected not_leaseholder", requestErr)
	})
}

func TestReturningNodeNeedsNoSnapshotOfAnIdleRange(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.requirePut(s.holder)
		s.runFor(time.Second)
		s.holder.crashProcess()
		s.requireFailover()
		s.runFor(2 * time.Minute)
		s.holder.startProcess()
		expectedIndex := s.follower.getReplicaStatus(0).AppliedIndex
		hasCaughtUp := s.waitUntil(progressTimeout, func() bool { return s.holder.getReplicaStatus(0).AppliedIndex >= expectedIndex })
		snapshotCount := s.holder.getStore().GetStatus().SnapshotCount
		oracle.Require(hasCaughtUp && snapshotCount == 0, "%v has caught up: %t, with %d snapshots, expected none", s.holder, hasCaughtUp, snapshotCount)
	})
}

func TestLeaseReturnsToARestartedNodeOnceItIsReady(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		s.holder.crashProcess()
		s.requireFailover()
		s.holder.startProcess()
		s.holder.getStore().SetStarting(true)
		successor := s.getLeaseholder(0).process
		assignment := meta.Assignment{RangeID: s.model.GetRange(0).Descriptor.RangeID, Leaseholder: s.holder.disk.nodeID}
		for range 20 {
			successor.storeThread.Post(func() { successor.getStore().HandleAssignment(assignment) })
			s.runFor(time.Second)
			oracle.Require(s.getLeaseholder(0) != s.holder, "%v has the lease while it is starting", s.holder)
		}
		s.holder.getStore().SetStarting(false)
		oracle.Require(s.waitUntil(2*time.Second, func() bool { return s.getLeaseholder(0) == s.holder }), "the lease does not return to %v", s.holder)
	})
}

// The holder returns while the others elect a leader. Giving it the leadership would stop closing until it has read its backlog.
func TestLeaderThatReplacesAPausedHolderTakesItsLease(t *testing.T) {
	t.Parallel()
	for pause := time.Second; pause < 2*time.Second; pause += 50 * time.Millisecond {
		runScenario(t, newParameters(3), func(s *scenario) {
			injectPause(s.simulation, s.holder.process, pause)
			hasOtherLeader := func() bool {
				return s.follower.getReplicaStatus(0).IsLeader || s.otherFollower.getReplicaStatus(0).IsLeader
			}
			if s.waitUntil(2*pause, hasOtherLeader) {
				s.requireTakeover()
			}
		})
	}
}
