package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// requireRecoveryOfAllRanges requires that a copy waits, and that recover then finds a replica of every range.
func (s *scenario) requireRecoveryOfAllRanges() {
	s.runFor(20 * time.Second)
	oracle.Require(s.hasWaitingCopy(), "no copy waits for a recovery")
	s.parameters.node.System.PlanInterval = newParameters(1).node.System.PlanInterval
	s.recoverFromCopies()
	oracle.Require(s.counts[CounterEmptiedRange] == 0, "the recovery has emptied %d ranges", s.counts[CounterEmptiedRange])
}

func (s *scenario) requireLosslessRecovery() {
	s.requireRecoveryOfAllRanges()
	oracle.Require(s.counts[CounterDroppedWrite] == 0, "the recovery has dropped %d writes", s.counts[CounterDroppedWrite])
}

func TestRestoreOfAllNodesFromStaggeredCopies(t *testing.T) {
	t.Parallel()
	for _, machineCount := range []int{3, 7} {
		t.Run(fmt.Sprintf("%d nodes", machineCount), func(t *testing.T) {
			p := newParameters(machineCount)
			p.initialRangeCount = 4
			runScenario(t, p, func(s *scenario) {
				// The system group's leader is copied last, so that the oracle can require every committed entry.
				var backups []*disk
				for _, m := range s.machines[1:] {
					backups = append(backups, m.copyDisk())
					s.runFor(time.Second)
				}
				s.machines[0].restartAfter(time.Second)
				for i, m := range s.machines[1:] {
					m.restoreDisk(backups[i], time.Second)
				}
				s.requireLosslessRecovery()
			})
		})
	}
}

func TestOldDiskOfOneOfTwoVotersIsRecovered(t *testing.T) {
	t.Parallel()
	runScenario(t, newParameters(2), func(s *scenario) {
		second := s.machines[1]
		backup := second.copyDisk()
		s.requirePut(s.holder)
		s.runFor(2 * time.Second)
		second.restoreDisk(backup, 0)
		s.requireLosslessRecovery()
	})
}

// The sole voter cannot exclude that it has promoted the third node, whose copy may then have writes that its own disk lacks.
func TestRecoverEndsTheWaitOfARestartedSoleVoterForACopy(t *testing.T) {
	t.Parallel()
	p := newParameters(1)
	p.node.System.PlanInterval = time.Hour
	runScenario(t, p, func(s *scenario) {
		s.sameBootPercent = 100
		s.holder.restartAfter(time.Second)
		s.requireProgress()
		// A second node with a low disk gets no replica, and does not delay the third.
		second := s.addMachine()
		second.startProcess()
		s.requireEvent(progressTimeout, "the start of the second node", func() bool { return second.process != nil })
		second.getStore().SetDiskLow(true)
		s.runFor(time.Second)
		s.growToThreeNodes()
		s.isolateMachine(s.holder, snapshotChannel, 5*time.Second)
		second.getStore().SetDiskLow(false)
		third := s.machines[2]
		s.requireEvent(progressTimeout, "the first epoch of the third node", func() bool { return third.process.node.IsLive() })
		backup := third.copyDisk()
		backup.isCopy = true
		third.restoreDisk(backup, 0)
		s.holder.restartAfter(time.Second)
		// As after a failed sync of the store log. Without the system log's marker too, the system group would write off the third node.
		s.holder.markerStates[0].IsCurrent = false
		s.removeFaults()
		oracle.Require(s.waitForBlockedSoleVoter(), "the sole voter does not wait for the copy of node %d", backup.nodeID)
		s.parameters.node.System.PlanInterval = newParameters(1).node.System.PlanInterval
		s.recoverBlockedSoleVoter()
	})
}

// The first copies are those of a sole voter, in the ranges and in the system group.
func TestOldDiskOfTheFirstOfTwoNodesIsRecovered(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= 2*time.Second; delay += 200 * time.Millisecond {
		t.Run(fmt.Sprint("copied after ", delay), func(t *testing.T) {
			runScenario(t, newParameters(1), func(s *scenario) {
				first := s.holder
				s.addMachine().startProcess()
				s.runFor(delay)
				backup := first.copyDisk()
				s.runFor(5 * time.Second)
				s.requireProgress()
				s.getLeaseholder(splitKey).startSplit(splitKey)
				s.requireProgress()
				first.restoreDisk(backup, 0)
				s.requireLosslessRecovery()
			})
		})
	}
}

// recover asks no removed node unless another copy has answered, so it finds nothing to do.
func TestCopyOfARemovedNodeRejoinsAfterRecoverChangesNothing(t *testing.T) {
	t.Parallel()
	retiredCount := uint64(0)
	runScenario(t, newParameters(5), func(s *scenario) {
		restored := s.follower
		backup := restored.copyDisk()
		backup.isCopy, s.isRestoring = true, true
		restored.restoreDisk(backup, 0)
		s.runFor(availabilityTimeout)
		s.decommissionLostNode(s.holder.process, backup.nodeID)
		s.requireEvent(progressTimeout, "the removal", func() bool {
			record, _ := s.holder.process.node.GetView().GetNode(backup.nodeID)
			return record.Membership == meta.MembershipRemoved
		})
		s.recoverFromCopies()
		retiredCount += s.counts[CounterCopyRetired]
	})
	if retiredCount == 0 {
		t.Error("no seed has retired the copy")
	}
}
