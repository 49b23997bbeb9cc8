package sim

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

const (
	// CounterCertifiedCheck counts the restart checks that an exclusion certificate has ended.
	CounterCertifiedCheck Counter = "restart check passed with a certificate"
	// certificationTime is about how long after a failure the peers have issued their certificates.
	certificationTime = 5 * time.Second
	// failureDuringRebootPercent is the share of runs in which the other faults meet certificates.
	failureDuringRebootPercent = 6
)

// favorFailuresDuringReboots leaves the system group a majority without two nodes, and the peers time for their certificates.
func (p *parameters) favorFailuresDuringReboots(r random) {
	if p.missedSplitCount > 0 {
		return
	}
	p.hasFailuresDuringReboots = true
	p.machineCount = max(p.machineCount, min(drawElement(r, 5, 5, 6), maxMachineCount-1-p.readOnlyMachineCount))
	p.faultPhase, p.faultInterval = max(p.faultPhase, r.drawDuration(10*time.Second, 14*time.Second)), drawElement(r, 3*time.Second, 8*time.Second)
	p.changeFaultPercent, p.storageCrashPercent, p.syncWindowPercent = min(p.changeFaultPercent, 10), 0, min(p.syncWindowPercent, 5)
}

func (s *simulation) startFailuresDuringReboots() {
	if !s.parameters.hasFailuresDuringReboots {
		return
	}
	s.faults = append(s.faults, injectFailureDuringReboot, injectFailureDuringReboot)
	s.scheduleEvent(s.random.drawDuration(0, 2*time.Second), func() {
		if target := s.drawFaultTarget(); target != nil {
			injectFailureDuringReboot(s, target, s.drawFaultDuration())
		}
	})
}

// injectFailureDuringReboot ends a node's epoch, fails another voter of one of its ranges, and then restarts the first, mostly on an old disk.
// The first may run until then, without the system group, so that it takes part in Raft after some peers have excluded it.
func injectFailureDuringReboot(s *simulation, p *process, duration time.Duration) {
	m, r := p.machine, s.random
	voters := slices.DeleteFunc(slices.Clone(s.model.GetRange(s.drawKey()).Descriptor.Replicas), func(member meta.Replica) bool {
		return !member.IsVoter() || member.NodeID == p.nodeID
	})
	if len(voters) < 2 {
		return
	}
	issuer, lagging := s.machinesByNode[drawElement(r, voters...).NodeID], s.machinesByNode[drawElement(r, voters...).NodeID]
	if issuer == nil || issuer == m || lagging == nil {
		return
	}
	backup, absence := m.copyDisk(), certificationTime+r.drawDuration(-time.Second, 3*time.Second)
	s.tracef("%v: the disk is copied, and %v fails in %v", m, issuer, absence)
	if lagging != issuer {
		// Only the two that fail get the next entries. A peer's delayed messages can outlast its exclusion.
		s.isolateMachine(lagging, raftChannel|snapshotChannel, r.drawSkewedDuration(absence, 2))
	} else {
		s.holdOneWay(m, issuer, raftChannel, absence+r.drawSkewedDuration(duration, 2))
	}
	s.scheduleEvent(r.drawSkewedDuration(500*time.Millisecond, 2), func() {
		s.isolateMachine(m, drawElement(r, allChannels, systemChannels), absence)
		s.cutBothWays(m, issuer, updateChannel, absence)
	})
	s.recordFault(absence + duration + time.Second)
	s.scheduleEvent(absence, func() {
		if !s.isInjectingFaults || m.process != p || issuer.process == nil {
			return
		}
		if r.drawChance(50) {
			injectCrash(s, issuer.process, duration+certificationTime)
		} else {
			s.cutBothWays(m, issuer, storeChannels, duration+certificationTime)
		}
		s.recordFault(duration + certificationTime)
		if s.updateGrowth(); s.growth.isComplete && s.canLoseNode && s.isLossTolerated(m) && m.disk.nodeID == backup.nodeID && r.drawChance(80) {
			m.restoreDisk(backup, 0)
		} else {
			m.restartAfter(0)
		}
	})
}
