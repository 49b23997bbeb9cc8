package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// The stalled follower holds one entry in its sync and a second one in Raft, so it cannot answer as a verifier.
func TestRestartBesideAStalledDisk(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(3), func(s *scenario) {
		injectDiskStall(s.simulation, s.otherFollower.process, time.Hour)
		s.requirePut(s.holder)
		s.requirePut(s.holder)
		s.runFor(3 * s.parameters.node.System.LivenessTTL)
		s.holder.restartAfter(0)
		s.runFor(time.Second)
		s.requireWritable(availabilityTimeout, s.listRanges())
	})
}

// newTwoRangeParameters has five system voters and no planner.
func newTwoRangeParameters() parameters {
	p := newParameters(5)
	p.node.System.PlanInterval = time.Hour
	return p
}

// moveRightHalf splits the range, and replaces otherFollower by spare in the right half.
func (s *scenario) moveRightHalf() (spare *machine) {
	// The first machine leads the system group. Its successor would plan once, and move the replicas.
	spare = s.machines[1+slices.IndexFunc(s.machines[1:], func(m *machine) bool { return !m.hasReplica(0) })]
	s.holder.startSplit(splitKey)
	s.runFor(2 * time.Second)
	s.holder.process.assignMove(splitKey, s.holder.disk.nodeID, s.follower.disk.nodeID, spare.disk.nodeID)
	s.requireEvent(progressTimeout, "the move", func() bool { return !s.otherFollower.hasReplica(splitKey) })
	s.requireProgress()
	return spare
}

// The left half waits for otherFollower throughout. The right half loses spare long before the second restart.
func TestWaitOfOneRangeDoesNotSpreadAtTheNextRestart(t *testing.T) {
	t.Parallel()
	p := newTwoRangeParameters()
	p.node.Store.CheckpointBytes = 200
	runScenario(t, p, func(s *scenario) {
		spare := s.moveRightHalf()
		s.isolateMachine(s.otherFollower, storeChannels, time.Hour)
		s.follower.restartAfter(0)
		s.runFor(5 * time.Second)
		spare.crashProcess()
		s.runFor(3 * p.node.System.LivenessTTL)
		s.requireWritable(availabilityTimeout, s.listRanges()[1:])
		s.follower.restartAfter(0)
		s.runFor(time.Second)
		s.requireWritable(availabilityTimeout, s.listRanges()[1:])
	})
}

// The first process on the old disk logs the exclusion of the verifier that it waits for.
func TestExclusionDoesNotCoverAWaitingReplica(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		backup := s.follower.copyDisk()
		s.writeWithout(s.holder, s.otherFollower, 0)
		s.holder.restartAfter(2 * verifierOutage)
		s.follower.restoreUndetectably(backup)
		for range 2 {
			s.runFor(verifierOutage / 2)
			s.follower.restartAfter(0)
		}
		s.requireWait(s.follower, s.holder)
	})
}

// The spare node is a voter of the right half, and crashes just as it becomes one of the left half in place of the lost node.
func TestRestartDuringARepair(t *testing.T) {
	t.Parallel()
	for crashDelay := 10 * time.Millisecond; crashDelay < 100*time.Millisecond; crashDelay += 40 * time.Millisecond {
		runScenario(t, newTwoRangeParameters(), func(s *scenario) {
			spare := s.moveRightHalf()
			spare.restartAfter(0)
			s.requireProgress()
			s.follower.crashProcess()
			s.runFor(3 * s.parameters.node.System.LivenessTTL)
			s.holder.process.assignMove(0, s.holder.disk.nodeID, s.otherFollower.disk.nodeID, spare.disk.nodeID)
			var lastPutAt time.Duration
			s.requireEvent(progressTimeout, "the promotion", func() bool {
				// The writes keep the new replica behind its verifiers until it is promoted.
				if s.now-lastPutAt >= 5*time.Millisecond {
					lastPutAt = s.now
					s.startPut(s.holder, 0)
				}
				return spare.hasReplica(0) && slices.ContainsFunc(spare.getReplicaStatus(0).Range.Descriptor.Replicas, func(member meta.Replica) bool {
					return member.NodeID == spare.disk.nodeID && member.IsVoter()
				})
			})
			s.runFor(crashDelay)
			spare.restartAfter(0)
			s.runFor(time.Second)
			s.requireWritable(availabilityTimeout, s.listRanges())
		})
	}
}

func TestRangeThatWaitsForAVerifierRefusesWritesAndIsIdle(t *testing.T) {
	t.Parallel()
	runScenario(t, newTwoRangeParameters(), func(s *scenario) {
		s.otherFollower.restartAfter(verifierOutage)
		s.follower.restartAfter(0)
		s.runFor(verifierOutage / 2)

		w := s.startPut(s.holder, 0)
		s.runFor(verifierOutage / 4)
		status := s.holder.getStore().GetStatus()
		oracle.Require(w.ambiguousCount == 0 && w.acknowledgedAt == 0 && status.PendingBytes == 0,
			"%v has not refused the write, and has %d bytes of unanswered requests", s.holder, status.PendingBytes)
		oracle.Require(status.ActiveCount == 0, "%v keeps contacting the waiting replica", s.holder)
		s.requireProgress()
	})
}

// The verifier's disk is stalled at the restart, so it answers only for the ranges without new entries of the restarted node. Then it dies.
func TestRangesAreRepairedBesideWaitingRangesOfTheirCopyset(t *testing.T) {
	t.Parallel()
	const waitingCount = 10
	p := newParameters(4)
	p.keyCount, p.initialRangeCount, p.node.System.DeadNodeTimeout = 96, 96, 15*time.Second
	runScenario(t, p, func(s *scenario) {
		restarted, verifier := s.machines[1], s.machines[3]
		listSharedRanges := func() []rangeState {
			return slices.DeleteFunc(s.listRanges(), func(r rangeState) bool {
				_, isMember := r.Descriptor.FindNode(verifier.disk.nodeID)
				return !isMember
			})
		}
		leased := slices.DeleteFunc(listSharedRanges(), func(r rangeState) bool { return r.Leaseholder != restarted.disk.nodeID })
		injectDiskStall(s.simulation, verifier.process, time.Hour)
		for range 2 {
			for _, r := range leased[:waitingCount] {
				s.startPut(s.getLeaseholder(r.key), r.key)
			}
			s.runFor(200 * time.Millisecond)
		}
		restarted.restartAfter(0)
		s.runFor(2 * time.Second)
		verifier.crashProcess()
		s.requireEvent(progressTimeout, "the repair of all ranges that do not wait", func() bool { return len(listSharedRanges()) <= waitingCount })
		s.runFor(5 * time.Second)
		oracle.Require(len(listSharedRanges()) == waitingCount, "%d ranges wait, expected %d", len(listSharedRanges()), waitingCount)
	})
}
