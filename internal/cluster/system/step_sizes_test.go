package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/base/wire"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// missTwoSteps returns the lasting holds after a non-member has missed two steps of 2 s toward the wall clocks. The retention is 20 s.
// The other nodes report a row with knownTTL, and that node returns with one of 720 h.
func missTwoSteps(t *testing.T, knownTTL time.Duration, beforeReturn func(*testCluster)) []collection.Hold {
	t.Helper()
	c := startTestCluster(t, 7, 1, func(config *Config) {
		config.Versions = clusterversion.NewTracker(clusterversion.Range{Min: clusterversion.Latest, Max: clusterversion.Latest}, nil)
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
	reportExpiry(knownTTL, c.nodes...)
	late.killProcess()
	for range 2 {
		previous := c.getState().restarts.GetLast().StepID
		for _, node := range c.nodes {
			if node != leader {
				node.clockOffset += 2 * time.Second
			}
		}
		c.waitUntil("a step", 2*time.Minute, func() bool { return c.getState().restarts.GetLast().StepID > previous })
	}
	beforeReturn(c)
	late.startProcess()
	reportExpiry(720*time.Hour, late)
	return slices.DeleteFunc(c.getState().collection.ListTimeStepHolds(), func(hold collection.Hold) bool { return hold.TTL < 719*time.Hour })
}

func TestAbsenceOfANodeDoesNotCountAsAStep(t *testing.T) {
	for _, knownTTL := range []time.Duration{time.Hour, 720 * time.Hour} {
		if holds := missTwoSteps(t, knownTTL, func(*testCluster) {}); len(holds) != 0 {
			t.Errorf("with a known TTL of %v, the lasting holds are %+v, expected none", knownTTL, holds)
		}
	}
}

func TestKnownIssueAbsenceCountsAsAStepAfterASnapshot(t *testing.T) {
	holds := missTwoSteps(t, 720*time.Hour, func(c *testCluster) {
		s := c.getState()
		loaded := decodeCore(wire.NewDecoder(s.encodeCore()))
		s.previousStepID, s.stepSizes = loaded.previousStepID, loaded.stepSizes
	})
	var violation error
	if len(holds) != 0 {
		violation = fmt.Errorf("the lasting holds are %+v, expected none", holds)
	}
	testkit.RequireKnownIssue(t, violation)
}
