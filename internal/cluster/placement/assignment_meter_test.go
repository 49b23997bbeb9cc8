package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
)

func TestRepairHasAsManyAssignmentsAsFinishInAFewSeconds(t *testing.T) {
	const planInterval = 200 * time.Millisecond
	for _, test := range []struct{ countPerSecond, minCount, maxCount int }{
		{5, minReplicaAssignmentsPerNode, minReplicaAssignmentsPerNode},
		{200, 600, 800},
		{600, maxReplicaAssignmentsPerNode, maxReplicaAssignmentsPerNode},
	} {
		c := newTestCluster(t, 10_000, 1, 1, 1)
		c.killNode(1)
		c.addNodes(1, 0, 0)
		var meter AssignmentMeter
		var inFlight []meta.Assignment
		for now := hlc.Instant(0); now < hlc.Instant(12*time.Second); now = now.Add(planInterval) {
			for i := range c.nodes {
				c.nodes[i].FinishedAssignmentCount = meter.GetCount(c.nodes[i].Record.ID)
			}
			unfinished := inFlight[min(test.countPerSecond/int(time.Second/planInterval), len(inFlight)):]
			meter.RecordPlan(inFlight, unfinished, now)
			inFlight = slices.DeleteFunc(Plan(c.policy, c.index, c.nodes, unfinished), func(a meta.Assignment) bool { return len(a.Replicas) == 0 })
		}
		if count := len(inFlight); count < test.minCount || count > test.maxCount {
			t.Errorf("at %d a second, %d assignments are in flight, expected %d to %d", test.countPerSecond, count, test.minCount, test.maxCount)
		}
	}
}
