package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// The oracle compares the recovered replica, and all later reads, with the history.
func TestKnownIssueRecoveryFromAMinorityLosesAnAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		s.cutOneWay(s.holder, s.follower, raftChannel|snapshotChannel, time.Minute)
		put := s.startPut(s.holder, 0)
		s.requireEvent(5*time.Second, "an acknowledgement", func() bool { return put.acknowledgedAt != 0 })
		oracle.Require(put.call.IsInHistory(), "the history lacks the acknowledged put before the loss")
		for _, m := range []*machine{s.holder, s.otherFollower} {
			m.crashProcess()
			m.isRetired = true
		}
		oracle.Require(s.recoverFromLoss(0), "no node has survived")
		if !put.call.IsInHistory() {
			violation = fmt.Errorf("the recovered cluster lacks the put that was acknowledged at %d", put.acknowledgedAt)
		}
	})
	testkit.RequireKnownIssue(t, violation)
}

// The missing copy could have had the put, which would then have been acknowledged.
func TestKnownIssueRestoreFromCopiesCommitsARefusedWrite(t *testing.T) {
	t.Parallel()
	testkit.RequireKnownIssue(t, restoreCopiesWithARefusedWrite(t, 3, func(s *scenario) (*writer, diskCopies) {
		put, copies := s.copyBesideAnIsolatedPut()
		delete(copies, s.follower)
		return put, copies
	}))
}

// The follower loses the put in a power loss, and the leaseholder loses its disk. The oracle reports the restored put as a write below a closed timestamp.
func TestKnownIssueRestoreCommitsARefusedWriteThatMostCopiesHave(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newParameters(3), func(s *scenario) {
		s.cutOneWay(s.holder, s.otherFollower, raftChannel|snapshotChannel, time.Second)
		s.waitUntil(time.Second, func() bool { return s.follower.disk.storeLog.GetUnsyncedCount() == 0 })
		s.follower.diskStalledUntil = s.now + time.Second
		put, copies := s.startConditionalPut(), s.cloneAllDisks()
		s.follower.disk.storeLog.Crash(0)
		s.follower.restartAfter(0)
		s.loseDisk(s.holder, 0)
		s.requireProgress()
		s.requireRefusedRetry(put)
		violation = s.catchViolation("commits a write to key a ", func() { s.restoreCopies(copies) })
	})
	testkit.RequireKnownIssue(t, violation)
}

// The system group keeps its majority, and the right half has no replica on the failed node, so only the shared range waits.
func TestKnownIssueRebootBesideAFailedNodeStopsTheirSharedRange(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.moveRightHalf()
		s.otherFollower.crashProcess()
		s.follower.restartAfter(0)
		s.runFor(20 * time.Second)
		s.requireWritable(availabilityTimeout, s.listRanges()[1:])
		puts := []*writer{s.startPut(s.holder, 0), s.startPut(s.follower, 0)}
		if !s.waitUntil(5*time.Second, func() bool { return puts[0].acknowledgedAt != 0 || puts[1].acknowledgedAt != 0 }) {
			awaited := s.follower.process.listAwaitedNodes()
			oracle.Require(slices.Equal(awaited, []meta.NodeID{s.otherFollower.disk.nodeID}), "%v awaits nodes %v, expected %v", s.follower, awaited, s.otherFollower)
			violation = fmt.Errorf("a range with two running voters of three acknowledges no write 20 s after the reboot of %v", s.follower)
		}
		s.otherFollower.startProcess()
		s.requireProgress()
	})
	testkit.RequireKnownIssue(t, violation)
}

// Only the cut-off leaseholder logs the first part, but the missing copy could have had it too. The original cluster aborts that attempt, and commits another.
func TestKnownIssueRestoreFromCopiesCommitsAnAbortedAttempt(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, newTransactionParameters(6), func(s *scenario) {
		s.placeRange(firstKey, 0, 1, 2)
		s.placeRange(secondKey, 3, 4, 5)
		s.requireLease(firstKey, s.machines[0])
		s.isolateMachine(s.machines[0], raftChannel|snapshotChannel, time.Second)
		client := s.newPutTransactor(firstKey, secondKey)
		client.beginAttempt()
		s.runFor(300 * time.Millisecond)
		copies := s.cloneAllDisks()
		delete(copies, s.machines[1])
		s.machines[0].restartAfter(10 * time.Second)
		s.requireEvent(time.Minute, "the commit of a later attempt", func() bool { return client.committedAt != 0 })
		violation = s.catchViolation(oracle.RestoredRefusal, func() { s.restoreCopies(copies) })
	})
	testkit.RequireKnownIssue(t, violation)
}
