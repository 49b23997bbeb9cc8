package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// Counters of region outages. An expanded range has five voters.
const (
	CounterTwoRegionWrite      Counter = "write checked for two regions"
	CounterExpansion           Counter = "range expanded"
	CounterShrink              Counter = "expanded range shrunk"
	CounterExpandedSwap        Counter = "voter of an expanded range replaced"
	CounterExpandedSplit       Counter = "expanded range split"
	CounterExpandedMerge       Counter = "expanded range merged"
	CounterExpandedWrite       Counter = "write acknowledged by an expanded range"
	CounterExpandedMovedOutage Counter = "outage moved to another region with an expanded range"
	CounterExpandedPowerLoss   Counter = "power loss with an expanded range"
	CounterExpandedOldDisk     Counter = "old disk with an expanded range"
	CounterExpandedDisaster    Counter = "disaster with an expanded range"
)

const (
	regionOutagePercent = 10
	expandedVoterCount  = 5
)

// favorRegionOutages gives a run three regions with spare nodes, and time to reconfigure between the other faults.
func (p *parameters) favorRegionOutages(r random) {
	if p.missedSplitCount > 0 {
		return
	}
	p.hasRegionOutages, p.regionCount = true, 3
	p.machineCount = min(drawElement(r, 5, 6, 6, 7, 7, 8), maxMachineCount-1-p.readOnlyMachineCount)
	p.faultPhase = max(p.faultPhase, r.drawDuration(8*time.Second, 18*time.Second))
	p.faultInterval, p.changeFaultPercent = max(p.faultInterval, drawElement(r, time.Second, 4*time.Second)), min(p.changeFaultPercent, 10)
	p.storageCrashPercent, p.syncWindowPercent = min(p.storageCrashPercent, 2), min(p.syncWindowPercent, 5)
	p.node.System.DeadNodeTimeout = 3 * time.Second
}

// startRegionOutages runs before a fault phase. Other faults would often prevent an expansion, so most phases begin after one.
func (s *simulation) startRegionOutages() {
	if !s.parameters.hasRegionOutages {
		return
	}
	const maxExpansionTime = 8 * time.Second
	s.injectRegionOutages(s.drawMachine().region, maxExpansionTime+s.random.drawDuration(0, s.parameters.faultPhase*3/2))
	if s.random.drawChance(80) {
		s.waitUntil(maxExpansionTime-time.Second, s.hasExpandedRange)
	}
}

// injectRegionOutages repeats until the end of the fault phase. The next outage may follow at once, in another region.
func (s *simulation) injectRegionOutages(region meta.Region, duration time.Duration) {
	drawElement(s.random, s.cutRegion, s.crashRegion)(region, duration)
	s.scheduleEvent(duration+drawElement(s.random, 0, time.Second, 6*time.Second), func() {
		if !s.isInjectingFaults {
			return
		}
		next := s.drawMachine().region
		if next != region {
			s.countShapes(CounterExpandedMovedOutage, CounterStandbyMovedOutage)
		}
		s.injectRegionOutages(next, s.random.drawDuration(2*time.Second, 12*time.Second))
	})
}

func (s *simulation) listRegionMachines(region meta.Region) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.region != region })
}

func (s *simulation) cutRegion(region meta.Region, duration time.Duration) {
	for _, inside := range s.listRegionMachines(region) {
		for _, other := range s.machines {
			if other.region != region {
				s.cutBothWays(inside, other, allChannels, duration)
			}
		}
	}
	s.recordFault(duration)
}

func (s *simulation) crashRegion(region meta.Region, duration time.Duration) {
	for _, m := range s.listRegionMachines(region) {
		if m.process != nil {
			m.restartAfter(duration + s.random.drawDuration(0, time.Second))
		}
	}
}

func (s *simulation) getRegion(nodeID meta.NodeID) meta.Region {
	if m := s.machinesByNode[nodeID]; m != nil {
		return m.region
	}
	// The node has joined, and has lost its disk before it learned its ID. It has no replica.
	return meta.Region(fmt.Sprint("region of node ", nodeID))
}

// hasThreeRegions counts the regions that always vote.
func (s *simulation) hasThreeRegions() bool {
	regions := map[meta.Region]bool{}
	for _, p := range s.listProcesses() {
		regions[p.machine.region] = true
	}
	delete(regions, readOnlyRegion)
	return len(regions) >= oracle.VoterCount
}

// checkRegionSpread returns an error if a region has a range's majority, although the cluster has three.
func (s *simulation) checkRegionSpread() error {
	for _, r := range s.listRanges() {
		if s.hasThreeRegions() && oracle.HasRegionalMajority(r.Descriptor, s.getRegion) {
			return fmt.Errorf("one region has a majority of %s", describeRange(r.Descriptor))
		}
	}
	return nil
}

// checkAssignedSpread returns an error if a replica holds an assignment that gives a region a majority.
func (s *simulation) checkAssignedSpread() (err error) {
	for _, p := range s.listProcesses() {
		for key := range oracle.KeyIndex(s.parameters.keyCount) {
			if voters := p.machine.getReplicaStatus(key).AssignedVoters; s.hasRegionalMajority(voters) {
				err = fmt.Errorf("node %d holds an assignment of the range of key %s to %v", p.nodeID, key, voters)
			}
		}
	}
	return err
}

func (s *simulation) hasRegionalMajority(voters []meta.NodeID) bool {
	var descriptor meta.Descriptor
	for i, nodeID := range voters {
		descriptor.Replicas = append(descriptor.Replicas, meta.Replica{NodeID: nodeID, ID: meta.ReplicaID(i + 1)})
	}
	return oracle.HasRegionalMajority(&descriptor, s.getRegion)
}

// requireTwoRegions starts the oracle's checks of regions, if the cluster can meet them.
// It first waits for the end of earlier random moves, which a follower keeps and carries out if it gets the lease.
func (s *simulation) requireTwoRegions() {
	if s.hasThreeRegions() && !s.model.IsRequiringTwoRegions() {
		s.requireWithin(progressTimeout, s.checkAssignedSpread)
	}
	if s.hasThreeRegions() && s.checkRegionSpread() == nil {
		s.model.RequireTwoRegions(s.getRegion)
	}
}

// admitMove reports whether a random move to targets may be requested. One that gives a region a majority ends the
// oracle's checks of regions until the next fault phase, so a run with region outages makes none.
func (s *simulation) admitMove(targets []meta.NodeID) bool {
	if !s.hasRegionalMajority(targets) {
		return true
	}
	if !s.parameters.hasRegionOutages {
		s.model.PermitOneRegion()
	}
	return !s.parameters.hasRegionOutages
}

// isExpanded does not count the incoming voter of a swap.
func isExpanded(descriptor *meta.Descriptor) bool {
	return descriptor.CountOldVoters() == expandedVoterCount
}

func (s *simulation) hasExpandedRange() bool {
	return slices.ContainsFunc(s.listRanges(), func(r rangeState) bool { return isExpanded(r.Descriptor) })
}

// countShapes counts an event once for each of the two shapes that some range has.
func (s *simulation) countShapes(expandedCounter, standbyCounter Counter) {
	if s.hasExpandedRange() {
		s.counts[expandedCounter]++
	}
	if slices.ContainsFunc(s.listRanges(), func(r rangeState) bool { return s.hasStandby(r.Descriptor) }) {
		s.counts[standbyCounter]++
	}
}

func (s *simulation) countAcknowledgement(key oracle.KeyIndex) {
	s.counts[CounterAcknowledgedWrite]++
	if s.model.IsRequiringTwoRegions() {
		s.counts[CounterTwoRegionWrite]++
	}
	if isExpanded(s.model.GetRange(key).Descriptor) {
		s.counts[CounterExpandedWrite]++
	}
	if s.hasStandby(s.model.GetRange(key).Descriptor) {
		s.counts[CounterStandbyWrite]++
	}
}

// countShapeChange runs once for each key of the range.
func (s *simulation) countShapeChange(previous, next *meta.Descriptor) {
	s.countStandbyChange(previous, next)
	switch {
	case !isExpanded(previous) && isExpanded(next):
		s.counts[CounterExpansion]++
	case !isExpanded(previous):
	case !isExpanded(next):
		s.counts[CounterShrink]++
	case next.IsJoint():
		s.counts[CounterExpandedSwap]++
	case !next.Span.ContainsSpan(previous.Span):
		s.counts[CounterExpandedSplit]++
	case !previous.Span.ContainsSpan(next.Span):
		s.counts[CounterExpandedMerge]++
	}
}
