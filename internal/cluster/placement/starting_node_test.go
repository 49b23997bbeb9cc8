package placement

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

func TestNodeThatTakesNoLeaseGetsAllItsReplicas(t *testing.T) {
	testkit.SkipIfShort(t)
	c := newTestCluster(t, 5000, 1, 1)
	c.addNodes(0, 0, 1)
	for range 500 {
		c.assignments = Plan(c.policy, c.index, c.nodes, c.assignments)
		c.checkAssignments()
		for _, assignment := range c.assignments {
			assignment.Leaseholder = c.ranges[assignment.RangeID-1].Leaseholder
			c.advanceAssignment(assignment)
		}
	}
	if replicaCounts, _ := countByNode(c.ranges); replicaCounts[3] != len(c.ranges) {
		t.Errorf("the third node has %d replicas, expected %d", replicaCounts[3], len(c.ranges))
	}
}
