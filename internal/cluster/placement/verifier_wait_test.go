package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// checkRepairBesideWaits returns an error unless all ranges of a dead node are repaired, but up to maxWaitingCount that wait for it.
func checkRepairBesideWaits(t *testing.T, maxWaitingCount int) error {
	t.Helper()
	c := newTestCluster(t, 2400, 2, 2, 2)
	first := c.ranges[0].Descriptor.GetVoterSet().ListNodes()
	restarted, dead := c.getNode(first[0]), first[1]
	isWaiting, waitingCounts := map[meta.RangeID]bool{}, map[meta.VoterSet]int{}
	for _, info := range c.ranges {
		voters := info.Descriptor.GetVoterSet()
		if slices.Contains(voters.ListNodes(), dead) && slices.Contains(voters.ListNodes(), restarted.Record.ID) && len(isWaiting) < maxWaitingCount {
			isWaiting[info.Descriptor.RangeID] = true
			waitingCounts[voters]++
		}
	}
	for voters, rangeCount := range waitingCounts {
		faulty := meta.FaultyRanges{Voters: voters, Fault: meta.FaultAwaitedVerifier, RangeCount: rangeCount}
		restarted.Load.AwaitedNodes, restarted.Load.Health.Faults = []meta.NodeID{dead}, append(restarted.Load.Health.Faults, faulty)
	}
	c.killNode(dead)
	for range 100 {
		var writable []meta.RangeID
		for _, info := range c.ranges {
			if waitingCounts[info.Descriptor.GetVoterSet()] > 0 && !isWaiting[info.Descriptor.RangeID] && len(writable) < 64 {
				writable = append(writable, info.Descriptor.RangeID)
			}
		}
		restarted.Load.Health.WritableRanges = writable
		c.assignments = Plan(c.policy, c.index, c.nodes, c.assignments)
		for _, assignment := range c.assignments {
			if !isWaiting[assignment.RangeID] {
				c.advanceAssignment(assignment)
			}
		}
	}
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[dead] != len(isWaiting) {
		return fmt.Errorf("the dead node has %d replicas, expected only those of the %d waiting ranges", replicaCounts[dead], len(isWaiting))
	}
	return nil
}

func TestRangesThatWaitForAVerifierDoNotStopTheRepairOfOthers(t *testing.T) {
	for name, maxWaitingCount := range map[string]int{"all shared ranges wait": 2400, "100 ranges wait": 100, "one range waits": 1} {
		t.Run(name, func(t *testing.T) {
			testkit.RequireNoError(t, checkRepairBesideWaits(t, maxWaitingCount))
		})
	}
}
