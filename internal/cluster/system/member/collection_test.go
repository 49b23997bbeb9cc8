package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/collection"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
)

// proposeHold starts a change of the view.
func proposeHold(m *Member) {
	m.CreateHold(collection.CreateHold{Timestamp: 7, AllowsPartial: true}, func(collection.HoldStatus, error) {})
}

func (c *testCluster) createHold(timestamp hlc.Timestamp) collection.HoldID {
	hold, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) {
		m.CreateHold(collection.CreateHold{Timestamp: timestamp}, done)
	})
	testkit.RequireNoError(c.t, err)
	return hold.ID
}

func (c *testCluster) renewHold(id collection.HoldID, ttl time.Duration) error {
	_, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) { m.RenewHold(id, ttl, done) })
	return err
}

func TestLeaderEstimatesTheBoundOfALogWithoutOne(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	for _, voter := range c.listVoters() {
		voter.getReplica().state.Collection = collection.RecoverState(0, nil, hlc.MaxTimestamp)
	}
	clear(c.checker.stateHashes)
	leader := c.getLeaderNode()
	stoppedAt := leader.ReadWall()
	leader.killProcess()
	_, err := callLeader(c, func(m *Member, done func(collection.HoldStatus, error)) {
		m.CreateHold(collection.CreateHold{Timestamp: stoppedAt.Add(-time.Minute)}, done)
	})
	requireCode(t, err, meta.CodeHistoryCollected)
	c.createHold(stoppedAt)
}

func TestHistoryHoldIsRenewedReleasedAndExpires(t *testing.T) {
	c := startTestCluster(t, 9, 10, nil)
	agent := c.listNonMembers()[0].process.agent
	first, second := c.createHold(100), c.createHold(200)
	requireCode(t, c.renewHold(first, 2*collection.MaxHoldTTL), meta.CodeInvalidArgument)
	testkit.RequireNoError(t, c.renewHold(first, time.Minute))
	testkit.RequireNoError(t, c.renewHold(first, time.Second))
	for range 5 {
		c.runFor(3 * time.Second)
		testkit.RequireNoError(t, c.renewHold(second, 5*time.Second))
	}
	requireEqual(t, "the lowest of two holds", agent.GetHistoryHold(), 100)
	testkit.RequireNoError(t, c.runCommand(func(m *Member, done func(error)) { m.ReleaseHold(first, done) }))
	requireCode(t, c.renewHold(first, time.Minute), meta.CodeConditionFailed)
	testkit.RequireNoError(t, c.renewHold(second, 5*time.Second))
	c.getLeaderNode().killProcess()
	c.runFor(4900 * time.Millisecond)
	requireEqual(t, "the hold after a failover", agent.GetHistoryHold(), 200)
	c.waitUntil("the hold expires", 3*time.Second, func() bool { return agent.GetHistoryHold() == hlc.MaxTimestamp })
}

func TestHoldWhoseReplyIsLostExpiresSoon(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	c.createHold(7)
	c.runFor(collection.InitialHoldTTL - 100*time.Millisecond)
	requireEqual(t, "the hold within its TTL", c.getState().Collection.GetLowestHold(), 7)
	c.runFor(time.Second)
	requireEqual(t, "the hold after its TTL", c.getState().Collection.GetLowestHold(), hlc.MaxTimestamp)
}

func TestFailoversDoNotRestartTheTTLOfAHold(t *testing.T) {
	c := startTestCluster(t, 3, 1, nil)
	testkit.RequireNoError(t, c.renewHold(c.createHold(7), time.Minute))
	for range 3 {
		requireEqual(t, "the hold within its TTL", c.getState().Collection.GetLowestHold(), 7)
		leader := c.getLeaderNode()
		leader.killProcess()
		c.runFor(3 * time.Second)
		leader.startProcess()
		c.runFor(19 * time.Second)
	}
	requireEqual(t, "the hold after 66 s", c.getState().Collection.GetLowestHold(), hlc.MaxTimestamp)
}

// A range without a majority closes no later timestamp, so its last one is the only snapshot of all keys.
func TestKnownIssueBoundPassesARangeWithoutAMajority(t *testing.T) {
	c := startTestCluster(t, 9, 30, nil)
	leader := c.getLeaderNode()
	var lost []*testNode
	ranges, _ := c.getState().Directory.ListPage(nil, 30)
	for _, info := range ranges {
		voters := info.Descriptor.GetVoterSet().ListNodes()
		if pair := []*testNode{c.getNode(voters[1]), c.getNode(voters[2])}; !slices.Contains(pair, leader) {
			lost = pair
		}
	}
	// requestThreshold returns the bound after the request.
	requestThreshold := func(threshold hlc.Timestamp) hlc.Timestamp {
		c.runFor(3 * leader.process.member.config.LivenessTTL)
		leader.process.store.collectionReport = meta.CollectionReport{RequestedThreshold: threshold, Retention: time.Hour, FlagRetention: time.Hour}
		c.runFor(5 * time.Second)
		return c.getState().Collection.GetBound()
	}
	for _, node := range c.nodes {
		node.process.store.collectionReport = meta.CollectionReport{FlagRetention: time.Hour}
	}
	lost[0].killProcess()
	requireEqual(t, "the bound with a majority", requestThreshold(1), 1)
	lost[1].killProcess()
	lossTimestamp := c.getState().GetHighestExpiration()
	var violation error
	if bound := requestThreshold(lossTimestamp + 1); bound > lossTimestamp {
		violation = fmt.Errorf("the bound is %d, although a range has had no majority since %d", bound, lossTimestamp)
	}
	testkit.RequireKnownIssue(t, violation)
}
