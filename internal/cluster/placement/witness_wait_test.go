package placement

import (
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestRangesThatWaitForAWitnessDoNotStopTheRepairOfOthers(t *testing.T) {
	for name, maxWaitingCount := range map[string]int{"all shared ranges wait": 2400, "one range waits": 1} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2400, 2, 2, 2)
			first := c.ranges[0].Descriptor.GetVoterSet()
			restarted, dead := c.getNode(first[0]), first[1]
			isWaiting, waitingCounts := map[meta.RangeID]bool{}, map[meta.VoterSet]int{}
			for _, info := range c.ranges {
				voters := info.Descriptor.GetVoterSet()
				if slices.Contains(voters[:], dead) && slices.Contains(voters[:], restarted.Record.ID) && len(isWaiting) < maxWaitingCount {
					isWaiting[info.Descriptor.RangeID] = true
					waitingCounts[voters]++
				}
			}
			for voters, rangeCount := range waitingCounts {
				faulty := meta.FaultyRanges{Voters: voters, Fault: meta.FaultAwaitedWitness, RangeCount: rangeCount}
				restarted.Load.AwaitedNodes, restarted.Load.Health.Faults = []meta.NodeID{dead}, append(restarted.Load.Health.Faults, faulty)
			}
			c.killNode(dead)
			for range 100 {
				c.assignments = Plan(c.index, c.nodes, c.assignments)
				for _, assignment := range c.assignments {
					if !isWaiting[assignment.RangeID] {
						c.advanceAssignment(assignment)
					}
				}
			}
			if replicaCounts, _ := countByNode(c.ranges); replicaCounts[dead] != len(isWaiting) {
				t.Errorf("the dead node has %d replicas, expected only those of the %d waiting ranges", replicaCounts[dead], len(isWaiting))
			}
		})
	}
}
