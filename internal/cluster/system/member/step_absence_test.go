package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// missTwoSteps returns the lasting holds after a non-member has missed two steps of 2 s toward the wall clocks. The retention is 20 s.
// All nodes report a row with a TTL of 720 h.
func missTwoSteps(t *testing.T) []collection.Hold {
	t.Helper()
	c := startTestCluster(t, 7, 1, func(config *system.Config) {
		config.Versions = newStepHoldVersions()
	})
	start, late, leader := c.nodes[0].ReadWall(), c.listNonMembers()[0], c.getLeaderNode()
	reportExpiry := func(ttl time.Duration, nodes ...*testNode) {
		for _, node := range nodes {
			node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 20 * time.Second, LastExpiry: start.Add(ttl)}
		}
		c.runFor(15 * time.Second)
	}
	// As in a real cluster, the retention is known before the first row.
	reportExpiry(-time.Hour, c.nodes...)
	reportExpiry(720*time.Hour, c.nodes...)
	late.killProcess()
	for range 2 {
		previous := c.getState().Restarts.GetLast().StepID
		for _, node := range c.nodes {
			if node != leader {
				node.clockOffset += 2 * time.Second
			}
		}
		c.waitUntil("a step", 2*time.Minute, func() bool { return c.getState().Restarts.GetLast().StepID > previous })
	}
	late.startProcess()
	reportExpiry(720*time.Hour, late)
	return slices.DeleteFunc(c.getState().Collection.ListTimeStepHolds(), func(hold collection.Hold) bool { return hold.TTL < 719*time.Hour })
}

func TestKnownIssueAbsenceOfANodeCountsAsAStep(t *testing.T) {
	var violation error
	if holds := missTwoSteps(t); len(holds) != 0 {
		violation = fmt.Errorf("the lasting holds are %+v, expected none", holds)
	}
	testkit.RequireKnownIssue(t, violation)
}
