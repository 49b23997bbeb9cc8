package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

const (
	// CounterOldDiskAccepted counts the copies that were too recent for the system group to refuse.
	CounterOldDiskAccepted Counter = "old disk accepted"
	// CounterOverride counts the decommissions of a lost node that a restarted one was waiting for.
	CounterOverride Counter = "wait overridden"
	// operatorDelay is the period at which the operator looks for waits that cannot end by themselves.
	operatorDelay = 5 * time.Second
)

// injectOldDisk copies the disk, and restores it, as new files or in place, after anything from one sync to several seconds.
// It may cut off a second node from the copy on, and stop or cut off a third at the restore, which is then the only verifier.
func injectOldDisk(s *simulation, p *process, duration time.Duration) {
	m, r := p.machine, s.random
	backup, age := m.copyDisk(), r.drawSkewedDuration(s.parameters.maxFaultDuration, 8)
	s.tracef("%v: the disk is copied", m)
	if lagging := s.drawMachine(); lagging != m && r.drawChance(70) {
		s.isolateMachine(lagging, drawElement(r, allChannels, storeChannels, systemChannels), age)
	}
	s.recordFault(age)
	var restore func()
	restore = func() {
		if !s.isInjectingFaults || m.process == nil || m.disk.nodeID != backup.nodeID {
			return
		}
		// Until then, the disk that the copy replaces may be a majority by itself.
		if s.updateGrowth(); !s.isLossTolerated(m) {
			s.scheduleEvent(pollInterval, restore)
			return
		}
		if !s.canLoseNode {
			return
		}
		backup.isCopy = r.drawChance(40)
		s.growth.isSecondNodeRestored = !s.growth.isComplete && backup.nodeID == 2
		m.restoreDisk(backup, r.drawSkewedDuration(duration, 4))
		if verifier := s.drawFaultTarget(); verifier != nil && r.drawChance(70) {
			verifierFaultDuration := 2 * s.drawFaultDuration()
			drawElement(r, injectCrash, injectIsolation, injectQuickRestart)(s, verifier, verifierFaultDuration)
			s.recordFault(verifierFaultDuration)
		}
	}
	s.scheduleEvent(age, restore)
}

// copyDisk returns what a snapshot of the block device would hold.
func (m *machine) copyDisk() *disk {
	backup, r := m.disk.cloneDisk(), m.simulation.random
	backup.storeLog.TruncateUnsynced(drawKeptCount(r, backup.storeLog))
	backup.systemLog.TruncateUnsynced(drawKeptCount(r, backup.systemLog))
	return backup
}

// restoreDisk restarts a running machine on a copy of its disk.
func (m *machine) restoreDisk(backup *disk, downtime time.Duration) {
	m.simulation.tracef("%v: gets an old disk", m)
	m.simulation.countShapes(CounterExpandedOldDisk, CounterStandbyOldDisk)
	// A server whose disk knows no other node first gets the view from its --join addresses.
	if len(backup.view.Nodes) == 1 {
		backup.view = m.disk.view
	}
	m.restartAfter(downtime)
	m.simulation.canLoseNode, m.hasOldDisk, m.disk = false, true, backup
}

// checkVerifierWaits checks that no node waits for another.
func (s *simulation) checkVerifierWaits() error {
	for _, p := range s.listProcesses() {
		if awaited := p.listAwaitedNodes(); len(awaited) > 0 {
			return fmt.Errorf("%v is waiting for nodes %v", p.machine, awaited)
		}
		if p.machine.hasOldDisk && p.node.IsLive() {
			p.machine.hasOldDisk = false
			s.counts[CounterOldDiskAccepted]++
		}
	}
	return nil
}

func (p *process) listAwaitedNodes() []meta.NodeID {
	status := p.getStore().GetStatus()
	return p.node.ListAwaitedNodes(&status)
}

// decommissionAwaitedNodes is the operator's answer to a wait for a node whose disk is gone.
// It repeats until every such node has been removed.
func (s *simulation) decommissionAwaitedNodes() {
	isPending := false
	for _, p := range s.listProcesses() {
		isLost := func(nodeID meta.NodeID) bool {
			m := s.machinesByNode[nodeID]
			return m != nil && m.disk.nodeID != nodeID
		}
		isPending = isPending || slices.ContainsFunc(p.node.GetView().Nodes, func(record meta.NodeRecord) bool {
			return isLost(record.ID) && record.Membership != meta.MembershipRemoved
		})
		for _, nodeID := range p.listAwaitedNodes() {
			if isLost(nodeID) {
				s.decommissionLostNode(p, nodeID)
			}
		}
	}
	if isPending || slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process == nil && !m.isRetired }) {
		s.scheduleEvent(operatorDelay, s.decommissionAwaitedNodes)
	}
}

// decommissionLostNode does what the admin service of p does.
func (s *simulation) decommissionLostNode(p *process, nodeID meta.NodeID) {
	s.tracef("%v: waits for the lost node n%d, which is decommissioned", p.machine, nodeID)
	s.counts[CounterOverride]++
	if len(s.listRegionMachines(s.getRegion(nodeID))) == 1 {
		s.model.PermitOneRegion() // The operator decommissions a region, unless the machine has joined again.
	}
	for _, member := range s.listProcesses() {
		member.node.Member.SetMembership(nodeID, meta.MembershipDecommissioning, func(_ system.NodeSummary, err error) {
			s.tracef("%v: decommission of n%d: error %v", member.machine, nodeID, err)
		})
	}
}
