package sim

import (
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/placement"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterHistoryHold counts the holds that were confirmed within the retention period of their timestamp.
const CounterHistoryHold Counter = "history hold"

const maxHoldTTL = 20 * time.Second

// operation is something that an operator or the placement planner may ask for, here at the range of key.
type operation func(s *simulation, key oracle.KeyIndex)

// listOperations repeats the operations that should be more frequent.
func listOperations() []operation {
	return []operation{requestSplit, requestTransfer, requestTransfer, requestMove, requestMove, requestMembershipChange, requestLeasePreference}
}

// listStorageOperations returns those that change no range.
func listStorageOperations() []operation {
	return []operation{requestHistoryHold, warmCache, warmCache, resizeCache}
}

// requestSplit never splits at the first key, because the checks find ranges by their keys.
func requestSplit(s *simulation, key oracle.KeyIndex) {
	if p := s.drawRoute(key).getRunningProcess(); p != nil && key > 0 {
		p.getStore().Split(key.GetKey(), func(requestErr *meta.Error) { s.tracef("%v: split at %s: error %v", p.machine, key, requestErr) })
	}
}

func requestTransfer(s *simulation, key oracle.KeyIndex) {
	if p := s.drawRoute(key).getRunningProcess(); p != nil {
		p.transferLease(key, drawElement(s.random, s.model.GetRange(key).Descriptor.Replicas...).NodeID)
	}
}

func (p *process) transferLease(key oracle.KeyIndex, target meta.NodeID) {
	p.getStore().TransferLease(key.GetKey(), target, func(requestErr *meta.Error) {
		p.machine.simulation.tracef("%v: transfer of key %s to n%d: error %v", p.machine, key, target, requestErr)
	})
}

// requestMove assigns a range to random nodes. The planner usually disagrees, and moves it back.
func requestMove(s *simulation, key oracle.KeyIndex) {
	var targets []meta.NodeID
	for _, index := range s.random.Perm(len(s.machines)) {
		if m := s.machines[index]; m.disk.nodeID != 0 && !m.isDecommissioning && m.mayVote() && len(targets) < oracle.VoterCount {
			targets = append(targets, m.disk.nodeID)
		}
	}
	if p := s.getLeaseholder(key).process; p != nil && len(targets) == oracle.VoterCount && s.admitMove(targets) {
		p.assignMove(key, targets...)
	}
}

func (p *process) assignMove(key oracle.KeyIndex, targets ...meta.NodeID) {
	s := p.machine.simulation
	assignment := meta.Assignment{RangeID: s.model.GetRange(key).Descriptor.RangeID, Replicas: targets}
	s.tracef("%v: assignment %+v", p.machine, assignment)
	p.storeThread.Post(func() { p.getStore().HandleAssignment(assignment) })
}

// requestLeasePreference names neither the first key nor the last, whose bounds would split off a range without a key.
func requestLeasePreference(s *simulation, key oracle.KeyIndex) {
	if leader := s.findSystemLeader(); leader != nil {
		preference := placement.LeasePreference{Prefix: drawElement(s.random, nil, key.GetKey()), Region: s.drawMachine().region}
		if key == 0 || int(key) == s.parameters.keyCount-1 {
			preference.Prefix = nil
		}
		s.tracef("lease preference %+v", preference)
		leader.node.Member.SetLeasePreference(preference, func(error) {})
	}
}

// requestHistoryHold holds the present, as an export does.
func requestHistoryHold(s *simulation, _ oracle.KeyIndex) {
	if leader := s.findSystemLeader(); leader != nil {
		leader.holdHistory(s.readClusterTime(), s.random.drawDuration(time.Second, maxHoldTTL))
	}
}

func (p *process) holdHistory(timestamp hlc.Timestamp, ttl time.Duration) {
	s := p.machine.simulation
	until := s.now + ttl*(million-maxRateErrorPPM)/million
	p.acquireHold(collection.CreateHold{Timestamp: timestamp}, ttl, func(_ collection.HoldStatus, err error) {
		s.tracef("%v: hold of %d for %v: error %v", p.machine, timestamp, ttl, err)
		if err == nil && s.timeline.ObserveHold(timestamp, s.now-s.parameters.node.Store.Retention, until) {
			s.counts[CounterHistoryHold]++
		}
	})
}

// acquireHold creates a hold and renews it for ttl.
func (p *process) acquireHold(request collection.CreateHold, ttl time.Duration, done func(collection.HoldStatus, error)) {
	p.node.Member.CreateHold(request, func(hold collection.HoldStatus, err error) {
		if err != nil {
			done(hold, err)
		} else {
			p.node.Member.RenewHold(hold.ID, ttl, done)
		}
	})
}

// requestMembershipChange adds a node, at most once in a run, or decommissions one.
func requestMembershipChange(s *simulation, _ oracle.KeyIndex) {
	m := s.drawMachine()
	others := slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m || other.isRetired || other.region == readOnlyRegion })
	isReplaceable := len(others) >= oracle.VoterCount &&
		(!m.mayVote() || slices.ContainsFunc(others, func(other *machine) bool { return other.region == m.region }))
	switch {
	case s.parameters.togglesReadOnly && s.random.drawChance(50):
		s.toggleReadOnly()
	case s.random.drawChance(70):
	case len(s.machines) == s.parameters.machineCount+s.parameters.readOnlyMachineCount && s.random.drawChance(50):
		s.addMachine().startProcess()
	case isReplaceable && m.process != nil && s.canLoseNode:
		s.tracef("%v: is to be decommissioned", m)
		s.canLoseNode, m.isDecommissioning = false, true
		s.decommissionMachine(m)
	}
}

// decommissionMachine repeats the request until the node has exited.
func (s *simulation) decommissionMachine(m *machine) {
	if m.isRetired {
		return
	}
	if leader := s.findSystemLeader(); leader != nil {
		leader.node.Member.SetMembership(m.disk.nodeID, meta.MembershipDecommissioning, func(system.NodeSummary, error) {})
	}
	s.scheduleEvent(time.Second, func() { s.decommissionMachine(m) })
}
