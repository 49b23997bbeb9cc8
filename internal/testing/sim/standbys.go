package sim

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
)

// Counters of standbys, which are the non-voters of the regions that vote.
const (
	CounterStandbySwap        Counter = "standby swapped for a voter"
	CounterStandbyExpansion   Counter = "standby promoted to expand a range"
	CounterStandbyDemotion    Counter = "voter demoted to a standby"
	CounterStandbySplit       Counter = "range with a standby split"
	CounterStandbyMerge       Counter = "range with a standby merged"
	CounterStandbyWrite       Counter = "write acknowledged by a range with a standby"
	CounterStandbyMovedOutage Counter = "outage moved to another region with a standby"
	CounterStandbyPowerLoss   Counter = "power loss with a standby"
	CounterStandbyOldDisk     Counter = "old disk with a standby"
	CounterStandbyDisaster    Counter = "disaster with a standby"
)

// standbyPercent of the runs have standbys, and outageStandbyPercent of those with region outages.
const standbyPercent, outageStandbyPercent = 8, 40

// drawStandbys also draws the timeouts of a failed voter, which apply to the system group of every run.
func (p *parameters) drawStandbys(r random, isForced bool) {
	config := &p.node.System
	config.VoterTimeout = drawElement(r, config.LivenessTTL, config.LivenessTTL, 5*time.Second, config.VoterTimeout)
	config.StablePeriod = drawElement(r, 2*time.Second, config.StablePeriod)
	percent := standbyPercent
	if p.hasRegionOutages {
		percent = outageStandbyPercent
	}
	if p.hasStandbys = (r.drawChance(percent) || isForced) && p.missedSplitCount == 0; !p.hasStandbys {
		return
	}
	p.togglesStandbys = r.drawChance(25)
	p.machineCount = max(p.machineCount, min(drawElement(r, 4, 5, 6, 6, 7), maxMachineCount-1-p.readOnlyMachineCount))
	p.maxFaultDuration = max(p.maxFaultDuration, 6*time.Second)
	if p.hasRegionOutages {
		config.DeadNodeTimeout = drawElement(r, config.DeadNodeTimeout, 5*time.Minute)
		config.VoterTimeout = config.LivenessTTL
	}
}

// startStandbys runs before a fault phase. Most phases begin once a range has a standby.
func (s *simulation) startStandbys() {
	if !s.parameters.hasStandbys {
		return
	}
	if s.setReplicasPerRegion(2); s.random.drawChance(85) {
		s.waitUntil(3*time.Second, func() bool { return s.hasStandby(s.model.GetRange(0).Descriptor) })
	}
}

// setReplicasPerRegion has no effect without a leader, or before the cluster version that it needs.
func (s *simulation) setReplicasPerRegion(count int) {
	if leader := s.findSystemLeader(); leader != nil {
		leader.node.Member.SetSetting(settings.ReplicasPerRegion, time.Duration(count), func(_ system.SettingsSummary, err error) {
			s.tracef("%d replicas per region: error %v", count, err)
		})
	}
}

func (s *simulation) isStandby(member meta.Replica) bool {
	return member.IsNonVoter() && s.getRegion(member.NodeID) != readOnlyRegion
}

func (s *simulation) hasStandby(descriptor *meta.Descriptor) bool {
	return slices.ContainsFunc(descriptor.Replicas, s.isStandby)
}

// countStandbyChange runs once for each key of the range.
func (s *simulation) countStandbyChange(previous, next *meta.Descriptor) {
	for _, member := range next.Replicas {
		switch former, isFound := previous.FindReplica(member.ID); {
		case !isFound || next.RangeID != previous.RangeID:
		case s.isStandby(former) && member.IsVoter() && next.IsJoint():
			s.counts[CounterStandbySwap]++
		case s.isStandby(former) && member.IsVoter():
			s.counts[CounterStandbyExpansion]++
		case former.IsVoter() && s.isStandby(member):
			s.counts[CounterStandbyDemotion]++
		}
	}
	switch {
	case !s.hasStandby(next):
	case !next.Span.ContainsSpan(previous.Span):
		s.counts[CounterStandbySplit]++
	case !previous.Span.ContainsSpan(next.Span):
		s.counts[CounterStandbyMerge]++
	}
}
