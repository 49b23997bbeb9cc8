package sim

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterLostMajorityWhileGrowing counts the small or new clusters that one lost disk has stopped.
const CounterLostMajorityWhileGrowing Counter = "majority lost while growing"

const (
	// growthPercent is the share of fault phases in which a cluster of one or two nodes grows to three.
	growthPercent      = 70
	growthPollInterval = 10 * time.Millisecond
)

// growth records what a cluster has promised on its way to surviving the loss of any disk.
type growth struct {
	// isComplete is true once a node has had the report on which its readiness rests. Every range must then survive.
	isComplete bool
	// probes are writes that began while the cluster had three nodes. The range of an acknowledged one must survive.
	probes []*writer
	// lostNodeID is the node that lost its disk before isComplete, or zero.
	lostNodeID meta.NodeID
	// isSecondNodeRestored is true if node 2 got an old disk before isComplete, when groups can have two voters.
	isSecondNodeRestored bool
}

// startGrowth runs at the start of a fault phase. It adds machines to a small cluster, and may aim
// the loss of a disk at the first acknowledgement, at the first readiness or at the time before them.
func (s *simulation) startGrowth() {
	r, g := s.random, &s.growth
	if s.updateGrowth(); g.isComplete || len(s.machines) < oracle.VoterCount && !r.drawChance(growthPercent) {
		return
	}
	for range oracle.VoterCount - len(s.machines) {
		s.scheduleEvent(r.drawSkewedDuration(s.parameters.faultPhase/2, 5), func() {
			if len(s.machines) < oracle.VoterCount {
				s.addMachine().startProcess()
				s.canLoseNode = len(s.machines) == oracle.VoterCount
			}
		})
	}
	isLossDue := drawElement(r,
		func() bool { return len(s.listPromisedRanges()) > 0 },
		func() bool { return g.isComplete },
		func() bool { return len(s.machinesByNode) >= oracle.VoterCount && r.drawChance(2) },
		func() bool { return false })
	var poll func()
	poll = func() {
		if !s.isInjectingFaults || g.lostNodeID != 0 {
			return
		}
		s.updateGrowth()
		if m := drawElement(r, s.machines[0], s.drawMachine()); s.canLoseNode && m.process != nil && isLossDue() {
			s.loseDisk(m, s.drawFaultDuration())
		} else if !g.isComplete {
			s.startProbe()
			s.scheduleEvent(growthPollInterval, poll)
		}
	}
	poll()
}

func (s *simulation) updateGrowth() {
	g := &s.growth
	g.isComplete = g.isComplete || slices.ContainsFunc(s.listProcesses(), func(p *process) bool { return p.node.GetRedundancy() == meta.RedundancyComplete })
}

func (s *simulation) startProbe() {
	if key := s.drawKey(); len(s.machinesByNode) >= oracle.VoterCount && s.random.drawChance(30) {
		s.growth.probes = append(s.growth.probes, s.startPut(s.getLeaseholder(key), key))
	}
}

// listPromisedRanges returns the ranges with an acknowledged probe.
func (s *simulation) listPromisedRanges() []rangeState {
	return slices.DeleteFunc(s.listRanges(), func(r rangeState) bool {
		return !slices.ContainsFunc(s.growth.probes, func(w *writer) bool {
			return w.acknowledgedAt != 0 && r.Descriptor.Span.ContainsKey(w.write.Key)
		})
	})
}

// isLossTolerated reports whether m is known not to be the sole voter of any group, which no other node could repair after a restore.
func (s *simulation) isLossTolerated(m *machine) bool {
	return s.growth.isComplete || m.index != 0
}

// waitForLostMajority reports whether the disk that was lost during the growth has turned out to be a majority. That is
// possible only in a cluster of one or two nodes, and before the first acknowledgement of a new cluster.
func (s *simulation) waitForLostMajority() bool {
	lostNodeID := s.growth.lostNodeID
	if lostNodeID == 0 || s.parameters.machineCount >= oracle.VoterCount && (lostNodeID != 1 || s.counts[CounterAcknowledgedWrite] > 0) {
		return false
	}
	// A promotion of the lost node may be in a log, or a newer configuration on its way.
	if s.waitForRecovery() {
		return false
	}
	// A later node becomes the second voter while node 2 is down.
	isSecondVoter := lostNodeID == 2 || slices.ContainsFunc(s.listProcesses(), func(p *process) bool {
		lost, _ := p.node.GetView().GetNode(lostNodeID)
		second, _ := p.node.GetView().GetNode(2)
		return lost.IsSystemMember && !second.IsSystemMember
	})
	isOneOfTwoVoters := isSecondVoter && !slices.ContainsFunc(s.listProcesses(), func(p *process) bool {
		return p.node.GetRedundancy() >= meta.RedundancyOfSystemGroup
	})
	isNeeded := (lostNodeID == 1 || isOneOfTwoVoters) && s.findSystemLeader() == nil ||
		slices.ContainsFunc(s.listRanges(), func(r rangeState) bool { return s.needsLostNode(r.Descriptor) })
	for _, p := range s.listProcesses() {
		p.getStore().VisitReadableReplicas(func(info meta.RangeInfo, _, _ hlc.Timestamp) { isNeeded = isNeeded || s.needsLostNode(info.Descriptor) })
	}
	return isNeeded
}

// waitForRecovery reports whether checkRecovery passes within progressTimeout.
func (s *simulation) waitForRecovery() bool {
	for deadline := s.now + progressTimeout; s.now < deadline; s.runFor(pollInterval) {
		if s.checkRecovery() == nil {
			return true
		}
	}
	return false
}

// recoverFromLostMajority demands that the ranges with a promise continue by themselves, and keep it through recover, which the others need.
func (s *simulation) recoverFromLostMajority() {
	s.counts[CounterLostMajorityWhileGrowing]++
	s.requireWritable(progressTimeout, slices.DeleteFunc(slices.DeleteFunc(s.listPromisedRanges(), s.dependsOnLostParent), s.awaitsLostParticipant))
	g := s.growth
	s.recoverFromLoss(0)
	for _, w := range g.probes {
		oracle.Require(w.acknowledgedAt == 0 || w.call.IsInHistory(), "the recovery has dropped the write at %d to key %s", w.acknowledgedAt, w.key)
	}
}

func (s *simulation) needsLostNode(descriptor *meta.Descriptor) bool {
	return !descriptor.HasQuorum(func(member meta.Replica) bool { return member.NodeID != s.growth.lostNodeID })
}

// hasLostMajority also holds if only the lost node had applied the promotion of a third voter, so that no survivor can campaign with it.
func (s *simulation) hasLostMajority(r rangeState) bool {
	return s.needsLostNode(r.Descriptor) || !slices.ContainsFunc(s.listProcesses(), func(p *process) bool {
		held, isHeld := p.getStore().FindRange(r.key.GetKey())
		return isHeld && !s.needsLostNode(held.Descriptor)
	})
}

// awaitsLostParticipant reports whether the status of r's leaseholder names a transaction that needs a range without a majority.
func (s *simulation) awaitsLostParticipant(r rangeState) bool {
	p := s.getLeaseholder(r.key).getRunningProcess()
	return p != nil && slices.ContainsFunc(p.getStore().GetStatus().StuckTransactions, func(stuck store.StuckTransaction) bool {
		return stuck.RangeID == r.Descriptor.RangeID && slices.ContainsFunc(s.listRanges(), func(other rangeState) bool {
			return slices.Contains(stuck.AwaitedRanges, other.Descriptor.RangeID) && (s.hasLostMajority(other) || s.dependsOnLostParent(other))
		})
	})
}

// dependsOnLostParent reports whether r needs a voter that still holds its keys in a range that has lost its majority.
// That voter can take a snapshot of r only after one of that range.
func (s *simulation) dependsOnLostParent(r rangeState) bool {
	isBlocked := func(member meta.Replica) bool {
		p := s.findProcess(member.NodeID)
		if p == nil {
			return false
		}
		held, isHeld := p.getStore().FindRange(r.key.GetKey())
		if !isHeld || held.Descriptor.RangeID == r.Descriptor.RangeID {
			return false
		}
		parentKey, _ := s.model.ListKeys(held.Descriptor.Span)
		return s.needsLostNode(s.model.GetRange(parentKey).Descriptor)
	}
	return slices.ContainsFunc(r.Descriptor.Replicas, isBlocked) &&
		!r.Descriptor.HasQuorum(func(member meta.Replica) bool { return member.NodeID != s.growth.lostNodeID && !isBlocked(member) })
}
