package sim

import (
	"fmt"
	"slices"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/sim/oracle"
)

// CounterNonVoter counts the non-voters that have caught up after a fault phase.
const CounterNonVoter Counter = "recovered non-voter"

const readOnlyRegion meta.Region = "read-only"

// drawTopology gives some clusters zones, and some a read-only region.
func (p *parameters) drawTopology(r random) {
	p.zoneCount = drawElement(r, 0, 0, 2, 3)
	if p.machineCount >= oracle.VoterCount {
		p.readOnlyMachineCount = drawElement(r, 0, 0, 0, 0, 0, 0, 1, 2)
		p.togglesReadOnly = p.readOnlyMachineCount > 0 && r.drawChance(30)
	}
}

// addReadOnlyRegion returns once its machines have joined.
func (s *simulation) addReadOnlyRegion(machineCount int) {
	err := errNoSystemLeader
	s.requireWithin(progressTimeout, func() error {
		if leader := s.findSystemLeader(); leader != nil && err != nil {
			leader.node.Member.SetReadOnlyRegion(readOnlyRegion, true, func(result error) { err = result })
		}
		return err
	})
	for range machineCount {
		m := s.addMachine()
		m.region = readOnlyRegion
		m.startProcess()
	}
	s.waitForJoins()
}

// toggleReadOnly turns voters into non-voters, or the reverse.
func (s *simulation) toggleReadOnly() {
	if leader := s.findSystemLeader(); leader != nil {
		isReadOnly := s.random.drawChance(50)
		leader.node.Member.SetReadOnlyRegion(readOnlyRegion, isReadOnly, func(err error) { s.tracef("region is read-only: %t: error %v", isReadOnly, err) })
	}
}

// mayVote is false for a machine that stays read-only until the next recovery.
func (m *machine) mayVote() bool {
	return m.region != readOnlyRegion || m.simulation.parameters.togglesReadOnly || m.process != nil && !m.process.isReadOnly()
}

func (p *process) isReadOnly() bool {
	record, _ := p.node.GetView().GetNode(p.nodeID)
	return record.IsReadOnly
}

func (s *simulation) countVotingProcesses() int {
	return len(slices.DeleteFunc(s.listProcesses(), (*process).isReadOnly))
}

// checkRoles checks that a range has its voters, the non-voters that each region needs, and no other replica.
func (s *simulation) checkRoles(descriptor *meta.Descriptor) error {
	voterCount := min(oracle.VoterCount, s.countVotingProcesses())
	if descriptor.CountVoters() != voterCount || len(descriptor.Replicas) != voterCount+len(descriptor.ListNonVoters()) {
		return fmt.Errorf("expected %d voters and no learner", voterCount)
	}
	voterCounts, replicaCounts, nodeCounts := map[meta.Region]int{}, map[meta.Region]int{}, map[meta.Region]int{}
	for _, p := range s.listProcesses() {
		nodeCounts[p.machine.region]++
	}
	for _, member := range descriptor.Replicas {
		p := s.findProcess(member.NodeID)
		if p == nil || p.isReadOnly() && member.IsVoter() {
			return fmt.Errorf("node %d has role %d, and is read-only or does not run", member.NodeID, member.Role)
		}
		if replicaCounts[p.machine.region]++; member.IsVoter() {
			voterCounts[p.machine.region]++
		}
	}
	for _, p := range s.listProcesses() {
		region := p.machine.region
		expectedCount := voterCounts[region]
		if expectedCount > 0 || p.isReadOnly() {
			expectedCount = max(expectedCount, min(nodeCounts[region], p.node.GetView().Settings.GetReplicasPerRegion()))
		}
		if replicaCounts[region] != expectedCount {
			return fmt.Errorf("region %s has %d replicas, expected %d", region, replicaCounts[region], expectedCount)
		}
	}
	return nil
}
