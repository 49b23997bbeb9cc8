package sim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/restartcheck"
	"github.com/tidemark-db/tidemark/internal/server/node"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

const (
	// CounterCopyRetired counts the copies that were set aside.
	CounterCopyRetired Counter = "copy retired"
	// CounterCopyRecovered counts the copies that were survivors of a recovery.
	CounterCopyRecovered Counter = "copy recovered"
	// CounterBlockedSoleVoter counts the recoveries that ended a sole voter's wait for a copy.
	CounterBlockedSoleVoter Counter = "sole voter blocked by a copy"
	// CounterSameBootRestart counts the processes that started with a current boot marker.
	CounterSameBootRestart Counter = "restart within a boot"
)

// openBootMarkers decides whether the machine has rebooted since its last process.
func (m *machine) openBootMarkers() node.BootMarkers {
	s := m.simulation
	if s.sameBootPercent == 0 {
		return node.BootMarkers{}
	}
	if !s.random.drawChance(s.sameBootPercent) {
		clear(m.markerStates[:])
	} else if m.markerStates[0].IsCurrent {
		s.tracef("%v: has the boot markers %+v", m, m.markerStates)
		s.counts[CounterSameBootRestart]++
	}
	openMarker := func(saved *restartcheck.MarkerState) *restartcheck.BootMarker {
		return restartcheck.NewBootMarker(*saved, func(state restartcheck.MarkerState) { *saved = state })
	}
	return node.BootMarkers{StoreLog: openMarker(&m.markerStates[0]), SystemLog: openMarker(&m.markerStates[1])}
}

// retireCopy does what a server on a copy does: it runs no node, and joins on an empty disk once the system group permits that.
func (m *machine) retireCopy() {
	s, copied := m.simulation, m.disk
	isWaiting := func() bool { return m.disk == copied && copied.isCopy && !m.isRetired && !s.isRestoring }
	s.tracef("%v: waits on a copy", m)
	var attempt func()
	attempt = func() {
		if !isWaiting() {
			return
		}
		s.scheduleEvent(joinRetryInterval, attempt)
		if contact := cmp.Or(s.findSystemLeader(), s.drawMachine().getRunningProcess()); contact != nil {
			contact.node.Member.RetireCopy(system.RetireRequest{NodeID: copied.nodeID, Address: m.getAddress()}, func(err error) {
				s.scheduleEvent(0, func() {
					if err == nil && isWaiting() {
						s.counts[CounterCopyRetired]++
						m.disk, m.hasOldDisk = newDisk(), false
						m.startProcess()
					}
				})
			})
		}
	}
	attempt()
}

// waitForRequiredCopy reports whether the copy of one of two voters has stopped the cluster.
func (s *simulation) waitForRequiredCopy() bool {
	if !s.growth.isSecondNodeRestored || s.parameters.machineCount >= oracle.VoterCount {
		return false
	}
	return !s.waitForRecovery() && s.hasWaitingCopy()
}

// waitForBlockedSoleVoter reports whether a cluster that grows from one or two nodes needs recover, because a restarted
// sole voter waits for a node on a copy. That copy is kept while a range has a sole voter. Any other stall fails the run.
func (s *simulation) waitForBlockedSoleVoter() bool {
	if s.growth.isComplete || s.growth.isSecondNodeRestored || s.parameters.machineCount >= oracle.VoterCount ||
		!slices.ContainsFunc(s.machines, func(m *machine) bool { return m.hasOldDisk }) || s.waitForRecovery() {
		return false
	}
	err := s.checkRecovery()
	if err == nil {
		return false
	}
	oracle.Require(slices.ContainsFunc(s.listRanges(), s.isSoleVoterAwaitingCopy), "no progress within %v: %v", progressTimeout, err)
	err = s.checkNodesWithoutCopies()
	oracle.Require(err == nil, "no progress within %v, and the wait for a copy does not explain it: %v", progressTimeout, err)
	s.requireWritable(availabilityTimeout, slices.DeleteFunc(s.listRanges(), s.dependsOnCopy))
	return true
}

// checkNodesWithoutCopies is the part of checkRecovery that no wait for a copy excuses.
func (s *simulation) checkNodesWithoutCopies() error {
	for _, m := range s.machines {
		if m.isRetired || m.disk.isCopy {
			continue
		}
		if m.process == nil {
			return fmt.Errorf("%v on %s does not run", m, m.getAddress())
		}
		awaited := m.process.listAwaitedNodes()
		if len(awaited) == 0 && !m.process.node.IsLive() {
			return fmt.Errorf("%v waits for no node, and is not live", m)
		}
		if others := slices.DeleteFunc(slices.Clone(awaited), s.isOnCopy); len(others) > 0 {
			return fmt.Errorf("%v is waiting for nodes %v, which are not on copies", m, others)
		}
		if err := m.process.checkClusterTime(); err != nil {
			return err
		}
	}
	if s.findSystemLeader() == nil {
		return errNoSystemLeader
	}
	return nil
}

func (s *simulation) isOnCopy(nodeID meta.NodeID) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.disk.isCopy && m.disk.nodeID == nodeID })
}

// dependsOnCopy reports whether r has no quorum without the nodes that are on a copy or wait for one.
func (s *simulation) dependsOnCopy(r rangeState) bool {
	return !r.Descriptor.HasQuorum(func(member meta.Replica) bool {
		p := s.findProcess(member.NodeID)
		return p != nil && len(p.listAwaitedNodes()) == 0
	})
}

func (s *simulation) isSoleVoterAwaitingCopy(r rangeState) bool {
	voters := r.Descriptor.GetVoterSet().ListNodes()
	p := s.findProcess(voters[0])
	return len(voters) == 1 && p != nil && slices.ContainsFunc(p.getStore().GetStatus().AwaitedNodes, s.isOnCopy)
}

// recoverBlockedSoleVoter requires that recover restores progress, and keeps every committed write.
func (s *simulation) recoverBlockedSoleVoter() {
	s.counts[CounterBlockedSoleVoter]++
	s.recoverFromCopies()
	s.requireWithin(progressTimeout, s.checkUpgrade)
	droppedCount, emptiedCount := s.counts[CounterDroppedWrite], s.counts[CounterEmptiedRange]
	oracle.Require(droppedCount == 0 && emptiedCount == 0, "the recovery has dropped %d writes and emptied %d ranges, expected 0", droppedCount, emptiedCount)
}

func (s *simulation) hasWaitingCopy() bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.disk.isCopy })
}

// recoverFromCopies runs recover with the waiting copies as survivors, and demands progress.
func (s *simulation) recoverFromCopies() {
	s.isRestoring = true
	s.recoverFromLoss(0)
}

// runRestore copies the disks at different times of a fault phase, and then restores the cluster from the copies.
func (s *simulation) runRestore() {
	backups := map[*machine]*disk{}
	for _, m := range s.machines {
		s.scheduleEvent(s.random.drawDuration(0, s.parameters.faultPhase), func() { backups[m] = m.copyDisk() })
	}
	s.injectFaults()
	s.isRestoring = true
	for _, m := range s.machines {
		if backup := backups[m]; backup != nil && m.process != nil && backup.nodeID == m.disk.nodeID {
			backup.isCopy = true
			m.restoreDisk(backup, 0)
		}
	}
	s.recoverFromCopies()
	s.finishFaultPhase()
}
