package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// newStepHoldVersions returns a tracker of the last cluster version in which a step of the cluster time adds a hold.
func newStepHoldVersions() *clusterversion.Tracker {
	const version = clusterversion.ConfirmedClockSteps - 1
	return clusterversion.NewTracker(clusterversion.Range{Min: version, Max: version}, nil)
}

// rebootWithClocksAhead steps the cluster time by an hour, beside a row that has rowTTL left. It returns the step's hold and the highest earlier expiration.
func rebootWithClocksAhead(t *testing.T, rowTTL time.Duration) (collection.Hold, hlc.Timestamp) {
	t.Helper()
	c := startTestCluster(t, 3, 1, func(config *system.Config) {
		config.Versions = newStepHoldVersions()
	})
	report := meta.CollectionReport{FlagRetention: 10 * time.Minute}
	setReports := func() {
		for _, node := range c.nodes {
			node.process.store.collectionReport = report
		}
	}
	// As in a real cluster, the retention is known before the first row.
	setReports()
	c.runFor(2 * time.Second)
	report.LastExpiry = c.nodes[0].ReadWall().Add(rowTTL)
	setReports()
	c.runFor(10 * time.Second)
	expiration := c.getState().GetHighestExpiration()
	for _, node := range c.nodes {
		node.killProcess()
		node.clockOffset = time.Hour
	}
	// The first voter has waited long enough by the time that it is elected.
	c.nodes[0].startProcess()
	c.runFor(10 * time.Second)
	c.nodes[1].startProcess()
	c.nodes[2].startProcess()
	setReports()
	c.waitUntilHealthy()
	c.runFor(time.Second)
	holds := c.getState().Collection.ListTimeStepHolds()
	requireEqual(t, "the number of holds", len(holds), 1)
	return holds[0], expiration
}

func TestStepHoldIsAboveEveryEarlierWrite(t *testing.T) {
	if hold, expiration := rebootWithClocksAhead(t, 30*time.Minute); hold.Timestamp < expiration || hold.Timestamp > expiration.Add(time.Second) {
		t.Errorf("the hold is %v from the highest expiration, expected 0 to 1s", hold.Timestamp.Sub(expiration))
	}
}

func TestStepHoldLastsForLaterRows(t *testing.T) {
	hold, _ := rebootWithClocksAhead(t, 5*time.Hour)
	requireEqual(t, "the hold's TTL", hold.TTL.Round(time.Minute), 5*time.Hour)
}

func TestStepHoldCoversTheRowsOfANodeThatReturnsLate(t *testing.T) {
	c := startTestCluster(t, 7, 1, func(config *system.Config) {
		config.Versions = newStepHoldVersions()
	})
	start, late := c.nodes[0].ReadWall(), c.listNonMembers()[0]
	reportExpiry := func(node *testNode, ttl time.Duration) {
		node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(ttl)}
	}
	restartNode := func(node *testNode, ttl time.Duration) {
		node.killProcess()
		node.clockOffset = time.Hour
		node.startProcess()
		reportExpiry(node, ttl)
	}
	requireHoldTTL := func(expected time.Duration) {
		t.Helper()
		c.runFor(10 * time.Second)
		holds := c.getState().Collection.ListTimeStepHolds()
		requireEqual(t, "the number of holds", len(holds), 1)
		requireEqual(t, "the hold's TTL", holds[0].TTL.Round(5*time.Minute), expected)
	}
	// As in a real cluster, the retention is known before the first row.
	for _, ttl := range []time.Duration{-time.Hour, 5 * time.Minute} {
		for _, node := range c.nodes {
			reportExpiry(node, ttl)
		}
		c.runFor(10 * time.Second)
	}
	late.killProcess()
	for _, node := range c.nodes {
		if node != late {
			restartNode(node, 5*time.Minute)
		}
	}
	requireHoldTTL(5 * time.Minute)
	restartNode(late, 5*time.Hour)
	requireHoldTTL(5 * time.Hour)
	// This row is from after the step.
	restartNode(late, 9*time.Hour)
	requireHoldTTL(5 * time.Hour)
}

// A row from between the steps has a later expiry, but the hold of the second step lacks the rows that the first has expired.
func TestStepHoldCoversTheRowsOfANodeThatMissesTwoRestarts(t *testing.T) {
	c := startTestCluster(t, 7, 1, func(config *system.Config) {
		config.Versions = newStepHoldVersions()
	})
	start, late := c.nodes[0].ReadWall(), c.listNonMembers()[0]
	restartNodes := func(nodes []*testNode, clockOffset, ttl time.Duration) {
		for _, node := range nodes {
			node.killProcess()
			node.clockOffset = clockOffset
			node.startProcess()
			node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(ttl)}
		}
		c.runFor(15 * time.Second)
	}
	late.killProcess()
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == late })
	restartNodes(others, time.Hour, 5*time.Minute)
	restartNodes(others, 2*time.Hour, 9*time.Hour)
	restartNodes([]*testNode{late}, 2*time.Hour, 45*time.Minute)
	holds := c.getState().Collection.ListTimeStepHolds()
	if !slices.ContainsFunc(holds, func(hold collection.Hold) bool {
		return hold.Timestamp < start.Add(time.Minute) && hold.TTL > 44*time.Minute
	}) {
		t.Errorf("the holds are %+v, expected one from before the first step with a TTL of 45m", holds)
	}
}

// stepTimeWithoutNode steps the cluster time by an hour, after stopNode has stopped the heartbeats of a non-member. It returns that node.
// The other nodes report a row with a TTL of 5 minutes from start.
func stepTimeWithoutNode(t *testing.T, stopNode func(*testCluster, *testNode)) (c *testCluster, late *testNode, start hlc.Timestamp) {
	t.Helper()
	c = startTestCluster(t, 7, 1, func(config *system.Config) {
		config.Versions = newStepHoldVersions()
	})
	start, late = c.nodes[0].ReadWall(), c.listNonMembers()[0]
	// As in a real cluster, the retention is known before the first row.
	for _, node := range c.nodes {
		node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute}
	}
	c.runFor(10 * time.Second)
	stopNode(c, late)
	for _, node := range c.nodes {
		if node != late {
			node.killProcess()
			node.clockOffset = time.Hour
			node.startProcess()
			node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(5 * time.Minute)}
		}
	}
	c.runFor(15 * time.Second)
	return c, late, start
}

func (c *testCluster) requireStepHoldTTL(expected time.Duration) {
	c.t.Helper()
	holds := c.getState().Collection.ListTimeStepHolds()
	requireEqual(c.t, "the number of holds", len(holds), 1)
	requireEqual(c.t, "the hold's TTL", holds[0].TTL.Round(5*time.Minute), expected)
}

func TestStepHoldCoversTheRowsOfAProcessThatSurvivesTheStep(t *testing.T) {
	for name, stopNode := range map[string]func(*testCluster, *testNode){
		"paused":   func(c *testCluster, node *testNode) { node.pausedUntil = c.now.Add(20 * time.Second) },
		"isolated": func(c *testCluster, node *testNode) { c.isolateNodes(node) },
	} {
		t.Run(name, func(t *testing.T) {
			c, late, start := stepTimeWithoutNode(t, stopNode)
			c.isolateNodes()
			// The second row is from after the node's first heartbeat, and so from after the step.
			for _, ttl := range []time.Duration{5 * time.Hour, 9 * time.Hour} {
				late.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(ttl)}
				c.runFor(15 * time.Second)
				c.requireStepHoldTTL(5 * time.Hour)
			}
		})
	}
}

func TestRemovedNodeExtendsNoStepHold(t *testing.T) {
	c, late, start := stepTimeWithoutNode(t, func(c *testCluster, node *testNode) {
		c.enableRanges()
		node.killProcess()
		_, err := c.setMembership(node, meta.MembershipDecommissioning)
		testkit.RequireNoError(t, err)
		c.waitUntilRemoved(node)
	})
	late.startProcess()
	late.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(5 * time.Hour)}
	c.runFor(10 * time.Second)
	c.requireStepHoldTTL(5 * time.Minute)
}

// The wall clocks step by an hour while a non-member is down. It then reports a row with a TTL of 45 minutes from before its absence.
func TestStepHoldCoversTheRowsOfANodeThatMissesAStepToTheWallClocks(t *testing.T) {
	for name, test := range map[string]struct {
		// restartOffset is the size of a restart of the cluster time that precedes the step, or zero without one.
		restartOffset time.Duration
		// otherTTL is that of the other nodes' last row before the step.
		otherTTL time.Duration
	}{
		"without a restart":               {0, 5 * time.Minute},
		"after a restart":                 {time.Hour, 65 * time.Minute},
		"after a restart and a later row": {time.Hour, 9 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 7, 1, func(config *system.Config) {
				config.Versions = newStepHoldVersions()
			})
			start, late := c.nodes[0].ReadWall(), c.listNonMembers()[0]
			others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == late })
			reportExpiry := func(nodes []*testNode, ttl time.Duration) {
				for _, node := range nodes {
					node.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(ttl)}
				}
				c.runFor(15 * time.Second)
			}
			reportExpiry(c.nodes, -time.Hour)
			late.killProcess()
			if test.restartOffset != 0 {
				for _, node := range others {
					node.killProcess()
					node.clockOffset = test.restartOffset
					node.startProcess()
				}
				reportExpiry(others, 5*time.Minute)
			}
			reportExpiry(others, test.otherTTL)
			// A jump of the leader's own wall clock would look like a pause.
			leader, previous := c.getLeaderNode(), c.getState().Restarts.GetLast()
			for _, node := range c.nodes {
				if node != leader {
					node.clockOffset = test.restartOffset + time.Hour
				}
			}
			c.runFor(90 * time.Second)
			if last := c.getState().Restarts.GetLast(); last.MinStalenessTimestamp != previous.MinStalenessTimestamp || last.StepID == previous.StepID {
				t.Fatalf("the last restart is %+v, expected a later step with the MinStalenessTimestamp of %+v", last, previous)
			}
			late.startProcess()
			reportExpiry([]*testNode{late}, 45*time.Minute)
			holds := c.getState().Collection.ListTimeStepHolds()
			if !slices.ContainsFunc(holds, func(hold collection.Hold) bool {
				return hold.Timestamp < start.Add(time.Minute) && hold.TTL > 42*time.Minute
			}) {
				t.Errorf("the holds are %+v, expected one from before the first step with a TTL of 45m", holds)
			}
		})
	}
}

// The leader takes the delayed heartbeat for the node's first one after the step, although a later one has the row.
func TestKnownIssueHeartbeatDelayedPastAStepHidesARowFromItsHold(t *testing.T) {
	var delayed []byte
	c, late, start := stepTimeWithoutNode(t, func(c *testCluster, node *testNode) {
		c.interceptMessage = func(from, _ meta.NodeID, channel meta.Channel, payload []byte) bool {
			if from == node.id && channel == meta.ChannelSystemRequest && delayed == nil {
				delayed = slices.Clone(payload)
			}
			return from == node.id
		}
		c.runFor(time.Second)
	})
	late.process.store.collectionReport = meta.CollectionReport{FlagRetention: 10 * time.Minute, LastExpiry: start.Add(5 * time.Hour)}
	c.interceptMessage = nil
	late.Send(c.getLeaderNode().id, meta.ChannelSystemRequest, delayed)
	c.runFor(15 * time.Second)
	var violation error
	if holds := c.getState().Collection.ListTimeStepHolds(); !slices.ContainsFunc(holds, func(hold collection.Hold) bool { return hold.TTL > 4*time.Hour }) {
		violation = fmt.Errorf("the holds are %+v, expected one with a TTL of 5h", holds)
	}
	testkit.RequireKnownIssue(t, violation)
}
